"""Queries that fit a service's memory do not fail because of its analysis, or of each other."""

from concurrent.futures import ThreadPoolExecutor

import psycopg

from harness.query import QueryClient
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_service_client,
)

PARTITION_ROW_COUNT = 200_000


def test_recurring_aggregation_of_a_table_with_a_large_enum(start_cluster):
    cluster = start_cluster(*create_arguments(service_memory="2GiB"))
    cluster.execute(
        "CREATE TYPE customer AS ENUM "
        "(SELECT 'customer-' || (10000000 + i) FROM range(100000) t(i))",
        "CREATE TABLE events (event_time TIMESTAMP, customer customer)",
        "ALTER TABLE events SET (partition_max_rows = 1000)",
    )
    cluster.seal()
    for start in range(0, 20 * PARTITION_ROW_COUNT, PARTITION_ROW_COUNT):
        cluster.execute(
            "INSERT INTO events SELECT TIMESTAMP '2027-01-01' + to_seconds(i), 'customer-10000001'"
            f" FROM range({start}, {start + PARTITION_ROW_COUNT}) t(i)"
        )
        cluster.seal()
    client = create_service_client(cluster)

    def refresh_panel(index):
        for minute in range(6):
            reply = client.send_sql(
                f"SELECT strftime(event_time, '%Y-%m-%d') AS day, count(*) AS panel_{index}"
                f" FROM events WHERE event_time >= TIMESTAMP '2027-01-01 00:0{minute}:00'"
                " GROUP BY day"
            )
            if reply.error:
                return reply.error
        return None

    with ThreadPoolExecutor(3) as executor:
        errors = list(executor.map(refresh_panel, range(3)))
    check_condition(not any(errors), errors)


def test_burst_of_joins(start_cluster):
    cluster = start_cluster(*create_arguments(service_memory="1GB"))
    cluster.execute(
        "CREATE TABLE events AS SELECT range AS id, md5(range::TEXT) AS note FROM range(1000000)"
    )
    cluster.seal()
    sql = "SELECT max(b.id) FROM events a JOIN events b USING (note) WHERE a.id BETWEEN {} AND {}"
    create_service_client(cluster).execute(sql.format(-1, 300_000))
    client = QueryClient(cluster)

    def run_join(index):
        try:
            with client.connect_postgres() as connection:
                connection.execute(sql.format(index, index + 300_000))
        except psycopg.Error as error:
            return str(error)[:60]
        return None

    with ThreadPoolExecutor(100) as executor:
        errors = [error for error in executor.map(run_join, range(100)) if error]
    check_condition(not errors, f"{len(errors)} errors: {set(errors)}")
