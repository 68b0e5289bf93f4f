"""`pagelayer.connect` resolves each name as DuckDB does, or refuses the statement."""

import contextlib

import duckdb
import pandas
import pyarrow as pa
import pytest

from tests.clients.support import LOCAL_CONFIG, connect
from tests.regressions.outcome_support import (
    check_one_of,
)


def call_later_macro(connection, other, _):
    connection.register("frame", pa.table({"name": ["a"]}))
    connection.execute("SELECT upper(name) FROM frame").fetchall()
    other.execute("CREATE MACRO upper(text) AS 'macro'")
    connection.execute("CREATE TABLE names AS SELECT upper(name) FROM frame")
    return connection.execute("FROM names").fetchall()


def call_later_macro_in_transaction(connection, other, _):
    connection.register("frame", pa.table({"name": ["a"]}))
    connection.execute("BEGIN; CREATE TABLE names AS SELECT upper(name) FROM frame; COMMIT")
    other.execute("CREATE MACRO upper(text) AS 'macro'")
    connection.execute("BEGIN; INSERT INTO names SELECT upper(name) FROM frame; COMMIT")
    return connection.execute("FROM names").fetchall()


def read_view_of_later_table(connection, other, _):
    other.execute("CREATE TABLE events AS SELECT 1 AS id; CREATE VIEW event_view AS FROM events")
    connection.register("rates", pa.table({"source": ["frame"]}))
    connection.execute("FROM event_view").fetchall()
    connection.execute("FROM rates, event_view").fetchall()
    other.execute("CREATE TABLE rates AS SELECT 'stored' AS source")
    other.execute("CREATE VIEW report AS FROM rates")
    return connection.execute("FROM report").fetchall()


def create_enum_from_frame(connection, *_):
    connection.execute("CREATE TABLE carriers AS SELECT 'stored' AS name")
    connection.register("carriers", pandas.DataFrame({"name": ["dhl", "ups"]}))
    connection.execute("CREATE TYPE carrier AS ENUM (SELECT name FROM carriers ORDER BY name)")
    return connection.execute("SELECT enum_range(NULL::carrier)").fetchall()


def list_attached_tables(connection, _, path):
    connection.execute(f"ATTACH '{path}' AS depot (READ_ONLY)")
    sql = "SELECT table_name FROM information_schema.tables WHERE table_catalog = 'depot'"
    return connection.execute(sql).fetchall()


@pytest.mark.parametrize(
    "run_job",
    [
        call_later_macro,
        call_later_macro_in_transaction,
        read_view_of_later_table,
        create_enum_from_frame,
        list_attached_tables,
    ],
)
def test_job_has_the_result_of_duckdb_or_is_refused(cluster, tmp_path, run_job):
    path = tmp_path / "depot.duckdb"
    with duckdb.connect(path, config=LOCAL_CONFIG) as depot:
        depot.execute("CREATE TABLE scans AS FROM range(5)")
    with duckdb.connect(config=LOCAL_CONFIG) as reference:
        expected = run_job(reference.cursor(), reference.cursor(), path)
    with (
        connect(cluster) as connection,
        connect(cluster) as other,
        contextlib.suppress(duckdb.NotImplementedException),
    ):
        check_one_of(run_job(connection, other, path), expected)
