"""The workarounds for the 25th hour leave a join in WHERE a hash join."""

import duckdb
import pytest
from pagelayer import Reader

from harness.query import QueryClient
from tests.conftest import create_cluster_factory
from tests.regressions.guard_support import execute
from tests.regressions.planner_support import open_reader

# A cross product has 20 billion rows.
TIMEOUT_SECONDS = 30
JOIN = "FROM scans, depots WHERE scans.depot = depots.id"
# No value in it is a TIMESTAMPTZ.
PIVOT = f"""SELECT day, a FROM (PIVOT (SELECT day, kind {JOIN} AND day = {{}} '2025-10-25')
    ON kind USING count(*) GROUP BY day)"""


@pytest.fixture(scope="module")
def cluster():
    with create_cluster_factory() as start:
        cluster = start(f"--query-arg=--statement-timeout={TIMEOUT_SECONDS}s")
        cluster.execute(
            """CREATE TABLE scans AS SELECT i % 50000 AS depot, ['a', 'b'][i % 2 + 1] AS kind,
                TIMESTAMPTZ '2025-10-20 00:00:00+00' + to_seconds(i * 5) AS time,
                DATE '2025-10-20' + (i % 21)::INTEGER AS day FROM range(400000) rows(i)""",
            "CREATE TABLE depots AS SELECT i AS id, i % 7 AS region FROM range(50000) rows(i)",
        )
        cluster.seal()
        yield cluster


@pytest.mark.parametrize(
    ("zone", "keyword"),
    [("Europe/Berlin", "DATE"), ("Etc/UTC", "DATE"), ("UTC", "DATE"), ("Europe/Berlin", "")],
    ids=["berlin", "etc_utc", "control_utc", "control_without_keyword"],
)
def test_pivot_with_a_date_literal_finishes(cluster, zone, keyword):
    client = QueryClient(cluster, has_session=True)
    client.send(f"SET TimeZone = '{zone}'")
    assert client.send(PIVOT.format(keyword))["rows"] == [{"day": "2025-10-25", "a": 9524}]


def test_pivot_keeps_the_25th_hour(cluster):
    client = QueryClient(cluster, has_session=True)
    client.send("SET TimeZone = 'America/New_York'")
    sql = """SELECT a + b AS row_count FROM (PIVOT (SELECT time::DATE AS day, kind FROM scans)
        ON kind USING count(*) GROUP BY day) WHERE day = '2025-11-02'"""
    assert client.send(sql)["rows"] == [{"row_count": 25 * 3600 // 5}]


SUBQUERY = "id IN (SELECT id FROM depots WHERE region = 1)"
HAS_CROSS_PRODUCT = pytest.mark.xfail(
    strict=True, raises=duckdb.InvalidInputException, reason="filter_pushdown is disabled"
)


@pytest.mark.parametrize(
    ("day", "condition"),
    [
        ("2025-11-02", "region IN (1, 2, 3, 4, 5, 6, 9)"),
        ("2025-11-02", SUBQUERY),
        ("2025-11-02", f"time::DATE BETWEEN '2025-11-01' AND '2025-11-02' AND {SUBQUERY}"),
        ("2025-10-28", SUBQUERY),
    ],
)
def test_reader_joins_beside_a_mark_join(cluster, day, condition):
    with open_reader(cluster, "reader") as query:
        query("SET TimeZone = 'America/New_York'; SET debug_force_no_cross_product = true")
        assert query(f"SELECT count(*) > 0 {JOIN} AND time::DATE = '{day}' AND {condition}") == [
            (True,)
        ]


@HAS_CROSS_PRODUCT
def test_reader_joins_a_filtered_view_beside_a_mark_join(cluster):
    with open_reader(cluster, "reader") as query:
        query("SET TimeZone = 'America/New_York'; SET debug_force_no_cross_product = true")
        query("CREATE TEMP VIEW long_day AS FROM scans WHERE time::DATE = '2025-11-02'")
        sql = f"SELECT count(*) > 0 FROM long_day, depots WHERE depot = id AND {SUBQUERY}"
        assert query(sql) == [(True,)]


def test_reader_keeps_rows_and_column_names(cluster):
    condition = "time::DATE = '2025-11-02'"
    arguments = cluster.endpoints.mounts[0], cluster.endpoints.database
    with Reader(*arguments, config={"threads": 2}) as reader:
        reader.execute("SET TimeZone = 'America/New_York'")
        for column in ["1", condition]:
            sql = f"SELECT {column}, count(*) FROM scans WHERE {condition} GROUP BY 1"
            expected_description = reader.connection.execute(sql).description
            result = reader.execute(sql)
            assert result.description == expected_description
            assert result.fetchall() == [(1, 25 * 3600 // 5)]


@pytest.mark.parametrize("day", ["2025-11-02", pytest.param("2025-10-28", id="control")])
@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT id, time::DATE = ? AS is_on_day {JOIN} ORDER BY id LIMIT 1",
        f"SELECT id, count(*) OVER w {JOIN} AND time::DATE = ? WINDOW w AS (ORDER BY id) LIMIT 1",
    ],
    ids=["aliased_column", "window_clause"],
)
def test_comparison_in_the_statement_is_hidden(cluster, day, sql):
    with QueryClient(cluster).connect_flight() as connection:
        execute(connection, "SET TimeZone = 'America/New_York'")
        assert len(execute(connection, sql, [day])) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the optimizer is disabled")
@pytest.mark.parametrize(
    "sql",
    [
        f"SELECT count(*) {JOIN} AND nullif(time::DATE, '2025-11-02') IS NULL",
        f"SELECT count(*) FILTER (time::DATE = split_part('2025-06-01 x', ' ', 1)::DATE) {JOIN}",
    ],
    ids=["nullif", "column_without_alias"],
)
def test_other_comparison_leaves_a_hash_join(cluster, sql):
    with cluster.connect_writer() as connection:
        execute(connection, "SET TimeZone = 'America/New_York'")
        assert "HASH_JOIN" in str(execute(connection, f"EXPLAIN (FORMAT JSON) {sql}"))
