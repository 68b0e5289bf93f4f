"""A key that is reused after another `USE` is refused, although it writes the same table."""

import pytest

from tests.regressions.outcome_support import check_one_of, create_schema
from tests.regressions.search_path_support import retry_write, write_with_key


def test_write_from_the_other_schema_is_refused(shared_cluster, table_name):
    with create_schema(shared_cluster) as first, create_schema(shared_cluster) as second:
        for index, schema in enumerate([first, second]):
            shared_cluster.execute(
                f"CREATE TABLE {schema}.orders AS SELECT {index} AS id",
                f"CREATE TABLE {schema}.rates AS SELECT 1 AS rate",
            )
        shared_cluster.execute(f"CREATE TABLE {first}.totals (id INT)")
        sql = f"INSERT INTO {first}.totals SELECT id FROM orders, {first}.rates a, {second}.rates b"
        write_with_key(shared_cluster, table_name, f"USE {first}", sql, True)
        check_one_of(retry_write(shared_cluster, table_name, f"USE {second}", sql, True), False)


SOURCES = """
    CREATE TABLE {schema}.orders AS SELECT {value} AS id;
    CREATE MACRO {schema}.get_rate() AS {value};
    CREATE SEQUENCE {schema}.ids START {value};
    CREATE TYPE {schema}.amount AS DECIMAL(9, {value})"""
# Each has the same sets of tables after either `USE`.
DEPENDENT_WRITES = [
    "INSERT INTO {0}.totals SELECT o.id FROM orders o, {0}.orders a, {1}.orders b",
    "INSERT INTO {0}.totals SELECT get_rate()",
    "INSERT INTO {0}.totals SELECT nextval('ids')",
    "INSERT INTO {0}.totals SELECT 1.234::amount",
    "INSERT INTO {0}.totals SELECT current_schema()",
    "ALTER TABLE {0}.totals ALTER id TYPE VARCHAR USING get_rate()",
    "INSERT INTO {0}.totals VALUES (0); INSERT INTO {0}.totals SELECT get_rate()",
]
QUALIFIED_WRITES = [
    "INSERT INTO {0}.totals SELECT {1}.get_rate() + nextval('{1}.ids') FROM {1}.orders",
    "INSERT INTO {0}.totals SELECT now()::VARCHAR",
    "UPDATE {0}.orders SET id = id + 1 WHERE id IN (FROM {1}.orders)",
    "DELETE FROM {0}.totals; INSERT INTO {0}.totals FROM {1}.orders",
]


@pytest.fixture
def schemas(shared_cluster):
    with create_schema(shared_cluster) as first, create_schema(shared_cluster) as second:
        for value, schema in enumerate([first, second], start=1):
            shared_cluster.execute(SOURCES.format(schema=schema, value=value))
        shared_cluster.execute(f"CREATE TABLE {first}.totals (id VARCHAR)")
        yield first, second


@pytest.mark.parametrize("is_transaction", [False, True])
def test_only_an_equivalent_attempt_is_a_duplicate(shared_cluster, schemas, is_transaction):
    session_statements = [f"USE {schema}" for schema in schemas]
    actual, expected = {}, {}
    for sql in DEPENDENT_WRITES + QUALIFIED_WRITES:
        key, write = f"{schemas[0]} {sql}", (sql.format(*schemas), is_transaction)
        write_with_key(shared_cluster, key, session_statements[0], *write)
        actual[sql] = [retry_write(shared_cluster, key, use, *write) for use in session_statements]
        expected[sql] = [True, sql in QUALIFIED_WRITES]
    assert actual == expected


def test_script_that_reads_through_a_view_in_main_is_refused(shared_cluster, schemas, table_name):
    first, second = schemas
    shared_cluster.execute(
        f"CREATE VIEW main.{table_name} AS FROM {second}.orders",
        f"CREATE VIEW {first}.{table_name} AS FROM {first}.orders",
    )
    sql = f"DELETE FROM {first}.totals; INSERT INTO {first}.totals FROM {table_name}"
    write_with_key(shared_cluster, table_name, f"USE {first}", sql, False)
    is_accepted = retry_write(shared_cluster, table_name, None, sql, False)
    shared_cluster.execute(f"DROP VIEW main.{table_name}")
    assert not is_accepted
