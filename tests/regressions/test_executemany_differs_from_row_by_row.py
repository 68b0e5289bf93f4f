"""`executemany` of an upsert has the result of running it row by row."""

import pytest

from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    create_schema,
)

ROWS = [(index, 0) for index in range(16)]
CREATE_TABLE = "CREATE TABLE {0}.shipments (id INTEGER PRIMARY KEY, version INTEGER)"


def execute_rows(cluster, sql):
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        cursor.executemany(sql, ROWS)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the rows pass through a hash join"
)
def test_new_keys_are_stored_in_order(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(CREATE_TABLE.format(schema))
        execute_rows(shared_cluster, f"INSERT OR REPLACE INTO {schema}.shipments VALUES (?, ?)")
        check_one_of(shared_cluster.execute(f"FROM {schema}.shipments ORDER BY rowid"), ROWS)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="a macro hides a read of the table"
)
def test_macro_in_the_conflict_clause_sees_earlier_rows(shared_cluster):
    with create_schema(shared_cluster) as schema:
        table, macro = f"{schema}.shipments", f"{schema}.next_version()"
        shared_cluster.execute(
            CREATE_TABLE.format(schema),
            f"INSERT INTO {table} SELECT range, 0 FROM range(16)",
            f"CREATE MACRO {macro} AS (SELECT max(version) + 1 FROM {table})",
        )
        execute_rows(
            shared_cluster,
            f"INSERT INTO {table} VALUES (?, ?) ON CONFLICT DO UPDATE SET version = {macro}",
        )
        expected = [(index, index + 1) for index in range(16)]
        check_one_of(shared_cluster.execute(f"FROM {table} ORDER BY id"), expected)
