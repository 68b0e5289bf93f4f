"""The PostgreSQL catalog shows the same constraints before and after `table partition`."""

import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    check_one_of,
)

SQL = """SELECT is_nullable, column_default, conname, col_description(conrelid, 1)
FROM information_schema.columns, pg_constraint JOIN pg_class ON pg_class.oid = conrelid
WHERE table_name = %s AND relname = table_name"""


@pytest.mark.parametrize(("schema", "name"), [("main", "events"), ("a.b", 'x FROM "y".z')])
def test_partitioned_table_keeps_not_null_default_and_check(cluster, schema, name):
    table = ".".join('"' + part.replace('"', '""') + '"' for part in (schema, name))
    cluster.execute(
        f'CREATE SCHEMA IF NOT EXISTS "{schema}"',
        f"CREATE TABLE {table} (weight INTEGER NOT NULL DEFAULT 1 CHECK (weight > 0))",
        f"COMMENT ON COLUMN {table}.weight IS 'kg'",
    )
    cluster.seal()
    with QueryClient(cluster).connect_postgres() as connection:
        expected = connection.execute(SQL, [name]).fetchall()
        assert [row[:2] for row in expected] == [("NO", "1")]
        cluster.run_cli("table", "partition", table)
        cluster.seal()
        check_one_of(connection.execute(SQL, [name]).fetchall(), expected)
