"""Generated jobs, and a signal at each point of a transaction's start and end."""

import contextlib
import itertools
from collections import Counter
from pathlib import Path

import duckdb
import pyarrow as pa
import pytest

from tests.clients.jobs.faults import WORKER, raise_sigint_at
from tests.clients.jobs.generator import JobGenerator
from tests.clients.jobs.runner import REFUSAL_REASONS, run_job
from tests.clients.support import connect


def test_generated_jobs_equal_duckdb(cluster):
    counts = sum((run_job(cluster, seed, 80) for seed in [1, 2, 3]), Counter())
    assert counts["signals"] > 0
    assert counts["lost_replies"] > 0
    assert counts["refusals"] + counts["errors_on_both_sides"] < counts["statements"] / 4


def test_inserts_of_unions_with_returning_equal_duckdb_or_are_refused(cluster, monkeypatch):
    """Few steps of an ordinary job have both. DuckDB can insert such rows twice."""

    def generate_step(generator):
        inserts = iter(generator.generate_insert, None)
        return next(sql for sql in inserts if "UNION ALL" in sql and "RETURNING" in sql)

    monkeypatch.setattr(JobGenerator, "generate_step", generate_step)
    counts = run_job(cluster, 1, 40)
    assert counts["refusals"] + counts["errors_on_both_sides"] < counts["statements"] / 2


def test_refusal_reasons_are_documented():
    guide = (Path(__file__).parents[2] / "docs/guide/python.md").read_text()
    assert [reason for reason in REFUSAL_REASONS if reason not in guide] == []


@pytest.mark.parametrize("statement", ["SELECT 1", "COMMIT", "ROLLBACK"])
@pytest.mark.parametrize("path_part", ["dbapi/session.py", "pagelayer/cancellation.py", WORKER])
def test_signal_loses_no_acknowledged_write(shared_cluster, table_name, statement, path_part):
    with connect(shared_cluster) as connection, connection.cursor() as observer:
        connection.execute(f"CREATE TABLE {table_name} (id INTEGER)")
        for event_index in itertools.count():
            connection.execute(f"TRUNCATE {table_name}; BEGIN")
            # The first statement is the one that begins the gateway's transaction.
            if statement != "SELECT 1":
                connection.execute(f"INSERT INTO {table_name} VALUES (1)")
            with contextlib.suppress(KeyboardInterrupt):
                with raise_sigint_at(event_index, path_part):
                    connection.execute(statement)
                break
            expected = [(2,)]
            with contextlib.suppress(duckdb.TransactionException):
                if statement == "COMMIT":
                    connection.commit()
                    expected = [(1,), (2,)]
                connection.rollback()
            connection.execute(f"INSERT INTO {table_name} VALUES (2)")
            rows = observer.execute(f"FROM {table_name} ORDER BY id").fetchall()
            assert rows == expected, event_index
        assert event_index > 1


def test_hidden_table_is_never_read_indirectly(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id")
        connection.execute(f"CREATE VIEW {table_name}_view AS FROM {table_name}")
        connection.execute(f"CREATE MACRO {table_name}_macro() AS (FROM {table_name}_view)")
        connection.register(table_name, pa.table({"id": [2]}))
        for query in ["FROM {}_view", "SELECT {}_macro()", "FROM query_table('{}')"]:
            with pytest.raises(duckdb.NotImplementedException, match="hides a stored table"):
                connection.execute(query.format(table_name))


def test_relation_with_parameters_creates_no_view(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        with pytest.raises(duckdb.NotImplementedException, match="cannot have parameters"):
            connection.sql("SELECT ? AS id", params=[1]).create_view(table_name)
        with pytest.raises(duckdb.CatalogException):
            connection.execute(f"FROM {table_name}")


def test_stored_macro_hides_a_function_in_a_query_of_local_data(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE SCHEMA {table_name}; CREATE MACRO {table_name}.cbrt(x) AS -x")
    with connect(shared_cluster) as connection:
        connection.register("frame", pa.table({"id": [8]})).execute(f"USE {table_name}")
        assert connection.execute("SELECT cbrt(id) FROM frame").fetchall() == [(-8,)]
