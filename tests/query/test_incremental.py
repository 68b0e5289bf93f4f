"""Each documented query shape is refreshed incrementally, or runs in full for the stated reason."""

import datetime
import itertools

import pytest

from harness import wait_until
from harness.query import QueryClient
from tests.conftest import create_cluster_factory
from tests.query.support import get_metric

INSERT_EVENTS = """INSERT INTO {table} SELECT id, time, time AT TIME ZONE 'UTC',
    nullif(hash(id) % 7, 0), hash(id, 1) % 9973 / 100, ['low', 'high'][1 + id % 2], id % 4 / 8
    FROM (SELECT range AS id, TIMESTAMP '2026-03-28 12:00' + to_milliseconds(
        range * 100 - if(range % 5000 = 0, hash(range) % 90000000, 0)::BIGINT) AS time
    FROM range({start}, {end}))"""
COLUMNS = """(id BIGINT, time TIMESTAMP, instant TIMESTAMPTZ, carrier_id INTEGER,
    charge DECIMAL(10, 2), priority ENUM('low', 'high'), weight DOUBLE)"""
WINDOW = "time >= '2026-03-28 14:01:02.5' AND time < '2026-03-30 00:00:01'"
INCREMENTAL_QUERIES = [
    "SELECT count(*) FROM events WHERE id % 3 = 1",
    f"SELECT count(carrier_id), sum(charge), avg(charge), min(time) FROM events WHERE {WINDOW}",
    f"SELECT count(*), sum(id), max(priority) FROM events WHERE {WINDOW} AND id < 0",
    f"SELECT priority, avg(charge), avg(weight) FROM events WHERE {WINDOW} GROUP BY 1 ORDER BY 1",
    "SELECT carrier_id, avg(charge) FROM events GROUP BY ALL ORDER BY ALL",
    """SELECT floor(extract(epoch FROM instant) / 600) * 600 AS time, sum(charge * 1.19 + 1)
        FROM events WHERE instant BETWEEN '2026-03-28T13:00:00.1Z' AND now()
        GROUP BY 1 ORDER BY 1""",
    """SELECT date_trunc('hour', instant), instant::DATE, count(*) FILTER (priority = 'high')
        FROM events WHERE time > TIMESTAMPTZ '2026-03-29 01:30:00Z' GROUP BY ALL ORDER BY ALL""",
    """SELECT time_bucket(INTERVAL 90 MINUTE, instant), count_if(charge > 3), bool_or(id = 9)
        FROM events WHERE instant::DATE = '2026-03-29' GROUP BY ALL ORDER BY ALL""",
    f"""SELECT region, sum(charge), count(region), count(DISTINCT carrier_id) FROM events
        LEFT JOIN carriers USING (carrier_id) WHERE {WINDOW} GROUP BY 1
        HAVING count(*) > 5 ORDER BY 2 DESC LIMIT 3""",
    f"SELECT region, sum(doubled) FROM joined WHERE {WINDOW} GROUP BY ALL ORDER BY ALL",
    f"""WITH totals AS (SELECT carrier_id, sum(id) AS total FROM events WHERE {WINDOW} GROUP BY 1)
        SELECT carrier_id, total / (SELECT max(total) FROM totals),
        lag(total) OVER (ORDER BY total), sum(total) OVER () FROM totals ORDER BY 1""",
    f"""SELECT region, country, sum(size), count(*) FROM joined LEFT JOIN hubs ON hub = id % 30000
        WHERE {WINDOW} GROUP BY ALL ORDER BY ALL""",
    "SELECT DISTINCT id % 5 FROM events WHERE carrier_id IN (SELECT 1 FROM carriers) ORDER BY 1",
    f"SELECT carrier_id, sum(weight) FROM partitioned WHERE {WINDOW} GROUP BY 1 ORDER BY 1",
]
FULL_QUERIES = {
    "SELECT median(id) FROM events": "the aggregate median()",
    "SELECT max(rowid) FROM events": "rowid",
    "SELECT max(region COLLATE nocase) FROM carriers": "a collation",
    "SELECT id FROM events ORDER BY id DESC LIMIT 1": "no aggregation",
    "SELECT count(*) FROM events WHERE random() < 2": "not deterministic",
    "SELECT sum(length(region)) FROM joined": "of a joined table's column",
    "SELECT count(*) FROM events FULL JOIN carriers USING (carrier_id)": "one by one",
}
next_ids = itertools.count(1_500_000, 10)


@pytest.fixture(scope="module")
def events_cluster():
    with create_cluster_factory() as start:
        cluster = start(
            "--query-arg=--reuse-min-rows=0",
            "--query-arg=--engine-threads=2",
            "--query-arg=--warm-up-time=0s",
        )
        cluster.execute(
            f"CREATE TABLE events {COLUMNS}",
            INSERT_EVENTS.format(table="events", start=0, end=1_500_000),
            f"CREATE TABLE partitioned {COLUMNS}",
            "ALTER TABLE partitioned SET (partition_max_rows = 150000)",
            "CREATE TABLE carriers AS SELECT range::INT AS carrier_id, 'r' || range % 2 AS region "
            "FROM range(5)",
            "CREATE TABLE hubs AS SELECT range AS hub, range % 3 AS country, range % 5 AS size "
            "FROM range(20000)",
            "CREATE MACRO twice(x) AS 2 * x",
            "CREATE VIEW joined AS SELECT *, twice(charge) AS doubled "
            "FROM carriers JOIN events USING (carrier_id)",
        )
        for start_id in (0, 200_000):
            end_id = start_id + 200_000
            cluster.execute(INSERT_EVENTS.format(table="partitioned", start=start_id, end=end_id))
            cluster.seal()
        yield cluster


@pytest.fixture
def connection(events_cluster):
    with QueryClient(events_cluster).connect_postgres() as connection:
        connection.execute("SET TimeZone = 'Europe/Berlin'")
        yield connection


def append_events(cluster):
    start = next(next_ids)
    for table in ("events", "partitioned"):
        cluster.execute(INSERT_EVENTS.format(table=table, start=start, end=start + 10))
    cluster.seal()


def run_and_compare(connection, sql, parameters=None):
    """Returns how `sql` ran, after checking that plain DuckDB gives the same result."""
    results = []
    for value in ("off", "on"):
        connection.execute(f"SET pagelayer.reuse = {value}")
        cursor = connection.execute(sql, parameters)
        columns = [(column.name, column.type_display) for column in cursor.description]
        results.append((columns, cursor.fetchall()))
    assert results[0] == results[1]
    return connection.execute("SHOW pagelayer.last_query").fetchone()[0]


def test_supported_shapes_are_refreshed_incrementally(events_cluster, connection):
    def list_other_executions():
        append_events(events_cluster)
        executions = {sql: run_and_compare(connection, sql) for sql in INCREMENTAL_QUERIES}
        return {sql: kind for sql, kind in executions.items() if kind != "incremental"}

    assert list_other_executions() == {}
    assert list_other_executions() == {}
    wait_until(lambda: not get_metric(events_cluster, "fill_pending_templates"), "filling ends")
    events_cluster.execute(
        "UPDATE events SET charge = charge + 1 WHERE id = 700001",
        "DELETE FROM events WHERE id < 130000",
        "UPDATE carriers SET region = 'other' WHERE carrier_id = 1",
    )
    assert list_other_executions() == {}


def test_other_shapes_run_in_full_and_say_why(connection):
    for sql, reason in FULL_QUERIES.items():
        execution = run_and_compare(connection, sql)
        assert execution.startswith("full: ")
        assert reason in execution


def test_parameters_can_be_bounds_and_filters(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute(
        f"CREATE TABLE events {COLUMNS}", INSERT_EVENTS.format(table="events", start=0, end=400_000)
    )
    cluster.seal()
    sql = "SELECT count(*) FROM events WHERE time >= %s AND priority = %s AND id > %s"
    start = datetime.datetime(2026, 3, 28, 20, tzinfo=datetime.UTC)
    with QueryClient(cluster).connect_postgres() as connection:
        for minute_count, priority, is_filled in [
            (0, "low", True),
            (1, "high", True),
            (2, "low", False),
        ]:
            filled_row_count = get_metric(cluster, "filled_rows_total")
            bound = start + datetime.timedelta(minutes=minute_count)
            assert run_and_compare(connection, sql, [bound, priority, 7]) == "incremental"
            assert (get_metric(cluster, "filled_rows_total") > filled_row_count) == is_filled


def test_result_survives_seals_that_change_only_other_columns(events_cluster, connection):
    sql = "SELECT median(carrier_id) FROM carriers"
    assert run_and_compare(connection, sql).startswith("full")
    events_cluster.execute("UPDATE carriers SET region = 'new' WHERE carrier_id = 2")
    append_events(events_cluster)
    assert run_and_compare(connection, sql) == "cached"
    events_cluster.execute("INSERT INTO carriers VALUES (99, 'r0')")
    events_cluster.seal()
    assert run_and_compare(connection, sql).startswith("full")


def test_unused_left_join_is_removed_only_while_its_key_is_unique(events_cluster, connection):
    """With the join's key, the partial result would have a group for each row."""
    events_cluster.execute(
        "CREATE TABLE labels AS SELECT range::INT AS id, 'x' AS label FROM range(0, 900, 3)",
        "INSERT INTO labels VALUES (NULL, 'x'), (NULL, 'y')",
    )
    sql = """SELECT priority, count(*), sum(charge) FROM events LEFT JOIN labels USING (id)
        WHERE time < '2026-03-30 00:00:01' GROUP BY 1 ORDER BY 1"""
    for statement, is_unique in [
        ("UPDATE labels SET label = 'z'", True),
        ("INSERT INTO labels VALUES (6, 'duplicate')", False),
        ("DELETE FROM labels WHERE label = 'duplicate'", True),
        ("UPDATE labels SET id = 3 WHERE id = 9", False),
    ]:
        events_cluster.execute(statement)
        for _ in range(3):
            append_events(events_cluster)
            explanation = run_and_compare(connection, sql)
        assert (explanation == "incremental") == is_unique
