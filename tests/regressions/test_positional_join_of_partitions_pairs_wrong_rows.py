"""POSITIONAL JOIN reads a partitioned table in the order of its writes, or is refused."""

import duckdb
import pytest

from harness.query import QueryClient, QueryError
from tests.conftest import create_cluster_factory
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, try_sql
from tests.regressions.planner_support import open_reader

POSITIONS = "range(800000) t(position)"
SQL = "SELECT count(*) AS mismatch_count FROM {} POSITIONAL JOIN {} WHERE id <> position"


@pytest.fixture(scope="module")
def cluster():
    with create_cluster_factory() as start:
        cluster = start("--gateway-arg=--engine-threads=2", "--query-arg=--engine-threads=2")
        cluster.execute("CREATE TABLE events AS FROM range(200000) t(id)")
        cluster.run_cli("table", "partition", "events", "--max-rows", 1000)
        for start_id in range(200_000, 800_000, 200_000):
            cluster.execute(f"INSERT INTO events FROM range({start_id}, {start_id + 200_000})")
            cluster.seal()
            cluster.seal()
        yield cluster


@pytest.mark.parametrize(
    "source", ["events", "(FROM events WHERE id >= 0)", "(WITH e AS (FROM events) FROM e)"]
)
def test_unordered_left_input_is_refused(cluster, source):
    sql = SQL.format(source, POSITIONS)
    assert "is partitioned" in try_sql(cluster, sql).get("error", "")
    with pytest.raises(QueryError, match="is partitioned"):
        QueryClient(cluster).send(sql)
    with open_reader(cluster, "reader") as query:
        for suffix, parameters in [("", None), (" + ? * ?", [0, 1])]:
            with pytest.raises(duckdb.InvalidInputException, match="is partitioned"):
                query(sql + suffix, parameters)


@pytest.mark.parametrize(
    "sources", [(POSITIONS, "events"), ("(FROM events ORDER BY id)", POSITIONS)]
)
def test_rows_are_paired_in_order(cluster, sources):
    sql = SQL.format(*sources)
    assert cluster.execute(sql) == [(0,)]
    assert QueryClient(cluster).query_value(sql) == 0
    with open_reader(cluster, "reader") as query:
        assert query(sql) == [(0,)]


@pytest.mark.xfail(
    strict=False, raises=WrongOutcomeError, reason="DuckDB scans a mount's partitions in any order"
)
def test_rows_are_paired_in_order_on_a_mount(cluster):
    for _ in range(5):
        check_one_of(cluster.query(SQL.format("events", POSITIONS)), [(0,)])
