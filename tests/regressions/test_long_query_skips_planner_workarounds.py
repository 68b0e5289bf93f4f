"""A write stores the right rows also if its query moves to a second engine, or calls `nextval`."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.regressions.outcome_support import check_one_of

LONG_QUERY_METRIC = "pagelayer_gateway_long_queries_total"
SETUP = [
    """CREATE TABLE events AS SELECT CAST(
        DATE '2020-01-01' + range::INTEGER || ' 12:00:00' AS TIMESTAMP_NS) AS time
        FROM range(500)""",
    """CREATE TABLE shipments AS SELECT range AS id, nullif(id % 4, 0) AS note,
        id % 5 AS weight, id % 7 AS distance FROM range(1200)""",
    """CREATE TABLE tariffs AS SELECT range AS tariff, range % 6 AS max_weight,
        range % 4 AS min_distance FROM range(1100)""",
    "CREATE SEQUENCE ids",
    "CREATE TABLE heartbeats (id INTEGER)",
]
# The query, and the counts of its rows and of its values.
CASES = {
    "extract": ("SELECT time AS value FROM events WHERE extract(year FROM time) = 2020", 366, 366),
    "semi_join": (
        """SELECT note AS value FROM shipments SEMI JOIN tariffs
            ON weight < max_weight AND distance > min_distance AND (id + tariff) % 2 = 0""",
        839,
        634,
    ),
}


@pytest.mark.parametrize("trigger", ["long", "nextval", "control"])
@pytest.mark.parametrize("case", CASES)
def test_stored_rows_equal_the_query(start_cluster, case, trigger):
    cluster = start_cluster("--query-services=0", mounts=0, seal_interval="1s")
    cluster.execute(*SETUP)
    query, *expected_counts = CASES[case]
    # `sleep_ms` stands for any query that is older than 750 ms at a seal.
    column = {"long": "(SELECT sleep_ms(3000)) IS NULL", "nextval": "nextval('ids')"}
    sql = f"CREATE TABLE copy AS SELECT *, {column.get(trigger, 1)} AS other FROM ({query})"
    with ThreadPoolExecutor(1) as executor:
        statement = executor.submit(cluster.execute, sql)
        # A seal is only due, and moves the query, while there is an unsealed write.
        while not wait([statement], timeout=0.2).done:
            cluster.execute("INSERT INTO heartbeats VALUES (1)")
        statement.result()
    moved_count = cluster.sum_metric(LONG_QUERY_METRIC, cluster.get_active_gateway())
    assert moved_count == (trigger == "long")
    check_one_of(
        cluster.execute("SELECT count(*), count(value) FROM copy"), [tuple(expected_counts)]
    )
