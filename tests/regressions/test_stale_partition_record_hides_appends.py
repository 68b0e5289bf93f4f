"""The record of a partitioned table that DROP SCHEMA has removed affects no later table."""

import duckdb

from tests.regressions.guard_support import EMBEDDED_CONFIG

CREATE_TABLE = """CREATE SCHEMA sales; CREATE TABLE sales.events_new (id INTEGER);
    ALTER TABLE sales.events_new SET (partition_max_rows = 1000)"""
# The stale row comes first, as a migration that ran twice has left it.
FILE_WITH_STALE_RECORD = """
    CREATE SCHEMA sales; CREATE TABLE sales.events_new__pagelayer_partition_1 (id INTEGER);
    CREATE VIEW sales.events_new AS FROM sales.events_new__pagelayer_partition_1;
    CREATE SCHEMA __pagelayer;
    CREATE TABLE __pagelayer.partitioned_tables AS SELECT 1 AS format_version,
        '"sales"."' || name || '"' AS key, 'sales' AS schema_name, name AS table_name,
        'events_new' AS stem, 1000::UBIGINT AS max_rows, [1]::UBIGINT[] AS partition_numbers
    FROM (VALUES ('events'), ('events_new')) t(name)
"""


def check_appends_are_applied(cluster):
    cluster.execute("INSERT INTO sales.events_new VALUES (1)")
    assert cluster.execute("FROM sales.events_new") == [(1,)]
    cluster.execute("INSERT INTO sales.events_new VALUES (2)", "DELETE FROM sales.events_new")
    cluster.seal()
    assert cluster.query("FROM sales.events_new") == []
    cluster.execute("INSERT INTO sales.events_new VALUES (3)", "DROP TABLE sales.events_new")
    cluster.seal()
    assert cluster.query("FROM information_schema.tables WHERE table_schema = 'sales'") == []


def test_migration_that_runs_twice(cluster):
    cluster.execute(CREATE_TABLE, "ALTER TABLE sales.events_new RENAME TO events")
    cluster.execute("DROP SCHEMA sales CASCADE", CREATE_TABLE)
    check_appends_are_applied(cluster)


def test_database_that_already_has_both_records(cluster, tmp_path):
    with duckdb.connect(tmp_path / "source.duckdb", config=EMBEDDED_CONFIG) as connection:
        connection.execute(FILE_WITH_STALE_RECORD)
    cluster.run_cli("import", tmp_path / "source.duckdb")
    check_appends_are_applied(cluster)
