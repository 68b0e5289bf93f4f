"""Cells are filled once, and maintained before a snapshot's publication."""

import datetime
import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.query import QueryClient
from tests.conftest import create_cluster_factory
from tests.query.support import get_metric

ROW_COUNT = 2_000_000
ROW_GROUP_ROW_COUNT = 122_880
# 2,000 rows a second, of which some are a minute late and a few a day.
INSERT_EVENTS = """INSERT INTO {table} SELECT range, TIMESTAMP '{origin}' + to_microseconds(
    range * 500 - (hash(range) % CASE WHEN range % 9973 = 0 THEN 86400000000
        WHEN range % 50 = 0 THEN 60000000 ELSE 1 END)::BIGINT), range % 7
    FROM range({start}, {end})"""


@pytest.fixture(scope="module")
def cluster():
    with create_cluster_factory() as start:
        yield start(
            "--query-arg=--reuse-min-rows=0",
            "--query-arg=--engine-threads=2",
            "--query-arg=--warm-up-time=20s",
        )


def get_current_time():
    return datetime.datetime.now(datetime.UTC).replace(tzinfo=None)


def create_events(cluster, table):
    """Returns a function that appends rows. The last of the first rows has the current time."""
    origin = get_current_time() - datetime.timedelta(seconds=ROW_COUNT / 2000)
    starts = itertools.count(ROW_COUNT, 1000)

    def append_events():
        start = next(starts)
        cluster.execute(
            INSERT_EVENTS.format(table=table, origin=origin, start=start, end=start + 1000)
        )
        cluster.seal()

    cluster.execute(
        f"CREATE TABLE {table} (id BIGINT, time TIMESTAMP, kind INTEGER)",
        INSERT_EVENTS.format(table=table, origin=origin, start=0, end=ROW_COUNT),
    )
    cluster.seal()
    return append_events


def check_query(cluster, sql):
    """Returns how `sql` ran, after checking that plain DuckDB gives the same rows."""
    with QueryClient(cluster).connect_postgres() as connection:
        rows = connection.execute(sql).fetchall()
        execution = connection.execute("SHOW pagelayer.last_query").fetchone()[0]
        connection.execute("SET pagelayer.reuse = off")
        assert rows == connection.execute(sql).fetchall()
    return execution


def count_requests(cluster, source):
    name = f'pagelayer_query_cell_requests_total{{source="{source}"}}'
    return cluster.get_metrics("query-0").get(name, 0)


def test_concurrent_first_views_scan_each_row_group_once(cluster):
    create_events(cluster, "first_views")
    filled_row_count = get_metric(cluster, "filled_rows_total")
    queries = [
        f"SELECT kind, sum(id) FROM first_views WHERE time > '{year}-01-01' GROUP BY 1 ORDER BY 1"
        for year in range(2000, 2008)
    ]
    with ThreadPoolExecutor(len(queries)) as executor:
        assert set(executor.map(lambda sql: check_query(cluster, sql), queries)) == {"incremental"}
    assert get_metric(cluster, "filled_rows_total") - filled_row_count == ROW_COUNT


def test_moving_windows_need_no_scan_after_a_publication(cluster):
    append_events = create_events(cluster, "moving")

    def refresh_windows():
        now = get_current_time()
        for start_seconds, end_seconds in [(700, -60), (500, 300)]:
            start, end = (now - datetime.timedelta(seconds=n) for n in (start_seconds, end_seconds))
            sql = f"""SELECT kind, count(*), min(id), sum(id) FROM moving
                WHERE time >= '{start}' AND time < '{end}' GROUP BY 1 ORDER BY 1"""
            assert check_query(cluster, sql) == "incremental"

    refresh_windows()
    for statement in ["SELECT 1", "UPDATE moving SET kind = 9 WHERE id = 1200000"] * 2:
        cluster.execute(statement)
        append_events()
        request_count = count_requests(cluster, "interior")
        refresh_windows()
        assert count_requests(cluster, "interior") == request_count + 2


def test_seal_fills_only_the_changed_row_groups(cluster):
    append_events = create_events(cluster, "changed")
    sql = "SELECT max(id), sum(kind) FROM changed"
    for _ in range(2):
        append_events()
        assert check_query(cluster, sql) == "incremental"
    filled_row_count = get_metric(cluster, "filled_rows_total")
    cluster.execute("DELETE FROM changed WHERE id = 500000")
    append_events()
    new_row_count = get_metric(cluster, "filled_rows_total") - filled_row_count
    assert ROW_GROUP_ROW_COUNT < new_row_count <= 2 * ROW_GROUP_ROW_COUNT
    assert check_query(cluster, sql) == "incremental"
    assert get_metric(cluster, "filled_rows_total") == filled_row_count + new_row_count


def test_template_larger_than_the_cache_is_scanned_and_not_filled_again(start_cluster):
    cluster = start_cluster(
        "--query-arg=--reuse-min-rows=0", "--query-arg=--partial-cache-size=200KB"
    )
    create_events(cluster, "events")
    sql = """SELECT count(*), max(total) FROM
        (SELECT sum(id) AS total FROM events WHERE time > '{}-01-01' GROUP BY id % 9000)"""
    assert "do not fit" in check_query(cluster, sql.format(2000))
    filled_row_count = get_metric(cluster, "filled_rows_total")
    assert "do not fit" in check_query(cluster, sql.format(2001))
    assert get_metric(cluster, "filled_rows_total") == filled_row_count < ROW_COUNT
    assert check_query(cluster, "SELECT sum(kind) FROM events") == "incremental"
    wait_until(lambda: 0 < get_metric(cluster, "partial_cache_bytes") <= 200_000, "the cache fits")


def test_sparse_old_rows_do_not_reject_a_fine_series(cluster):
    """Each of the first 400,000 rows is a group of its own."""
    cluster.execute(
        """CREATE TABLE archived AS SELECT TIMESTAMP '2026-01-01' + to_milliseconds(
        if(range < 400000, (range - 400000) * 1000, range)) AS time FROM range(3000000)"""
    )
    cluster.seal()
    sql = """SELECT count(*), max(total) FROM (SELECT count(*) AS total FROM archived
        WHERE time > '2025-12-28 12:34:56' GROUP BY date_trunc('second', time))"""
    assert check_query(cluster, sql) == "incremental"
