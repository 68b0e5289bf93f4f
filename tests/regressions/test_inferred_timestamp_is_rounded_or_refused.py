"""On the PostgreSQL port, the inference of a timestamp's type keeps its value and its query."""

import psycopg
import pytest

from harness.query import QueryClient

TIME = "2026-01-01 10:00:00.123456789"


@pytest.fixture(scope="module")
def connection(shared_cluster):
    shared_cluster.execute(f"CREATE TABLE ticks AS SELECT 1 AS id, '{TIME}'::TIMESTAMP_NS AS time")
    shared_cluster.seal()
    uri = QueryClient(shared_cluster).get_postgres_uri()
    with psycopg.connect(uri, autocommit=True, cursor_factory=psycopg.RawCursor) as connection:
        yield connection


@pytest.mark.parametrize(
    "condition",
    [
        "(id, time) IN (($1, $2))",
        "(id, time) = ($1, $2)",
        pytest.param("id = $1 AND time = $2", id="control"),
    ],
)
def test_composite_key_keeps_its_nanoseconds(connection, condition):
    sql = f"SELECT id FROM ticks WHERE {condition}"
    assert connection.execute(sql, ["1", TIME]).fetchall() == [(1,)]


def test_composite_key_of_literals_keeps_its_nanoseconds(connection):
    sql = f"SELECT id FROM ticks WHERE (id, time) = (1, '{TIME}')"
    assert connection.execute(sql).fetchall() == [(1,)]


@pytest.mark.parametrize("fraction", [".123", pytest.param(".000", id="control")])
def test_values_list_of_timestamps_runs(connection, fraction):
    """node-postgres sends each Date like this, without a type."""
    row_count = 130
    rows = ", ".join(f"({index}, ${index + 1})" for index in range(row_count))
    sql = f"""SELECT count(*) FROM ticks JOIN (VALUES {rows}) AS bounds(id, time)
        ON ticks.id = bounds.id AND ticks.time > bounds.time::timestamp"""
    parameters = [f"2025-01-01T10:00:00{fraction}+00:00"] * row_count
    assert connection.execute(sql, parameters).fetchall() == [(1,)]


def test_cursor_excludes_its_own_row(connection):
    sql = "SELECT id FROM ticks WHERE (time, id) > ($1, $2)"
    assert connection.execute(sql, [TIME, "1"]).fetchall() == []


def test_case_of_timestamps_runs(connection):
    branches = " ".join(f"WHEN {index} THEN ${index + 1}" for index in range(130))
    sql = f"SELECT id FROM ticks WHERE time > (CASE id {branches} END)::timestamp"
    assert connection.execute(sql, ["2025-01-01T10:00:00.123+00:00"] * 130).fetchall() == [(1,)]
