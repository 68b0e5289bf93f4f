"""A key that is reused for another schema's table is refused, and a true retry is a duplicate."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error
from pagelayer import OutcomeUnknownError

from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import create_schema
from tests.regressions.python_package_support import create_writer

ROWS = pa.table({"id": [1]})


WRITES = {
    "ingest": lambda writer, table, key: writer.ingest(table, ROWS, idempotency_key=key),
    "insert": lambda writer, table, key: writer.execute(
        f"INSERT INTO {table} VALUES (1)", idempotency_key=key
    ),
    "script": lambda writer, table, key: writer.execute(
        f"SET TimeZone = 'UTC'; INSERT INTO {table} VALUES (1)", idempotency_key=key
    ),
}


@pytest.fixture
def schemas(shared_cluster, table_name):
    with create_schema(shared_cluster) as first, create_schema(shared_cluster) as second:
        for schema in ("main", first, second):
            shared_cluster.execute(f"CREATE TABLE {schema}.{table_name} (id BIGINT)")
        yield "main", first, second


KINDS = [*WRITES, "transaction"]


def commit_insert(cluster, schema, table, key):
    with cluster.connect_writer() as connection:
        if schema != "main":
            execute(connection, f"USE {schema}")
        connection.adbc_connection.set_autocommit(False)
        execute(connection, f"INSERT INTO {table} VALUES (1)")
        options = {"adbc.flight.sql.rpc.call_header.idempotency-key": key}
        connection.adbc_connection.set_options(**options)
        connection.adbc_connection.commit()


def write_in_schema(cluster, schema, kind, table, key):
    if kind == "transaction":
        commit_insert(cluster, schema, table, key)
        return
    with create_writer(cluster) as writer:
        if schema != "main":
            writer.execute(f"USE {schema}")
        WRITES[kind](writer, table, key)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(("first_index", "second_index"), [(1, 2), (0, 1), (1, 0)])
def test_write_to_another_table_is_refused(
    shared_cluster, table_name, schemas, kind, first_index, second_index
):
    first, second = schemas[first_index], schemas[second_index]
    for _ in range(2):
        write_in_schema(shared_cluster, first, kind, table_name, table_name)
    with pytest.raises((Error, OutcomeUnknownError), match="different request"):
        write_in_schema(shared_cluster, second, kind, table_name, table_name)
    assert shared_cluster.execute(f"FROM {first}.{table_name}") == [(1,)]
    assert shared_cluster.execute(f"FROM {second}.{table_name}") == []


@pytest.mark.parametrize("kind", KINDS)
def test_qualified_write_is_a_duplicate_in_any_schema(shared_cluster, table_name, schemas, kind):
    table = f"{schemas[1]}.{table_name}"
    for schema in (schemas[1], schemas[2], "main"):
        write_in_schema(shared_cluster, schema, kind, table, table_name)
    assert shared_cluster.execute(f"FROM {table}") == [(1,)]


@pytest.mark.parametrize(
    "sql",
    [
        "DROP TABLE {table}",
        "DROP TABLE {schema}.{table}",
        "ALTER TABLE {table} RENAME TO renamed",
        "CREATE TABLE created AS SELECT 1 AS id; INSERT INTO created VALUES (2)",
        "USE {other}; INSERT INTO {table} VALUES (1)",
        "CREATE SCHEMA {other}_new; USE {other}_new; CREATE TABLE created (id BIGINT)",
    ],
)
def test_retry_that_binds_differently_is_a_duplicate(shared_cluster, table_name, schemas, sql):
    sql = sql.format(table=table_name, schema=schemas[1], other=schemas[2])
    with create_writer(shared_cluster) as writer:
        writer.execute(f"USE {schemas[1]}")
        for _ in range(2):
            writer.execute(sql, idempotency_key=table_name)
    shared_cluster.execute(f"DROP SCHEMA IF EXISTS {schemas[2]}_new CASCADE")
    rows = shared_cluster.execute(f"FROM {schemas[2]}.{table_name}")
    assert rows == ([(1,)] if sql.startswith("USE") else [])
