"""`table restore` brings one table back from a snapshot, and leaves the others as they are."""

import pagelayer
import pyarrow as pa
import pytest
from adbc_driver_manager import Error

DESCRIBE_SCHEMA = """
    SELECT sql, comment FROM duckdb_tables() WHERE schema_name = '{0}'
    UNION ALL SELECT sql, comment FROM duckdb_indexes() WHERE schema_name = '{0}'
    UNION ALL SELECT column_name, comment FROM duckdb_columns() WHERE schema_name = '{0}'
    ORDER BY ALL
"""


@pytest.fixture
def schema(shared_cluster, table_name):
    name = table_name.lower()
    shared_cluster.execute(f"CREATE SCHEMA {name}")
    return name


def restore_table(cluster, schema, table, snapshot, *arguments):
    return cluster.run_cli_json(
        "table", "restore", "--schema", schema, table, "--from", snapshot, *arguments
    )


def test_restore_keeps_the_definition_and_the_row_order(shared_cluster, schema):
    cluster, table = shared_cluster, f'{schema}."It\'s ("" A"'
    cluster.execute(f"""
        CREATE TYPE {schema}.state AS ENUM ('new', 'it''s'); CREATE SEQUENCE {schema}.ids;
        CREATE TABLE {schema}.parent (id INT PRIMARY KEY); INSERT INTO {schema}.parent VALUES (1);
        CREATE TABLE {table} (
            id BIGINT PRIMARY KEY DEFAULT nextval('{schema}.ids'), twice BIGINT AS (id * 2),
            parent INT REFERENCES {schema}.parent (id), state {schema}.state NOT NULL,
            "no;te" VARCHAR COLLATE nocase DEFAULT ');', weight DOUBLE CHECK (weight > 0) UNIQUE);
        CREATE UNIQUE INDEX "by (id" ON {table} ((id + 1));
        COMMENT ON TABLE {table} IS 'it''s'; COMMENT ON COLUMN {table}.id IS 'key';
        COMMENT ON INDEX {schema}."by (id" IS 'index';
        INSERT INTO {table} (parent, state, weight)
            SELECT 1, 'new', 3000 - range FROM range(3000)""")
    snapshot_id = cluster.seal()
    expected = [cluster.query(sql) for sql in [f"FROM {table}", DESCRIBE_SCHEMA.format(schema)]]
    cluster.execute(f"DELETE FROM {table} WHERE id > 5", f"INSERT INTO {schema}.parent VALUES (2)")

    report = restore_table(cluster, schema, '"it\'s ("" a"', snapshot_id)

    assert (report["row_count"], report["snapshot_id"]) == (3000, snapshot_id)
    cluster.seal()
    assert [cluster.query(sql) for sql in [f"FROM {table}", DESCRIBE_SCHEMA.format(schema)]] == (
        expected
    )
    assert cluster.query(f"FROM {schema}.parent") == [(1,), (2,)]
    assert cluster.execute(f"INSERT INTO {table} (state) VALUES ('new') RETURNING id") == [(3001,)]

    restore_table(cluster, schema, '"it\'s ("" a"', snapshot_id, "--as", "Old")
    assert cluster.execute(f"FROM {schema}.old") == expected[0]
    assert cluster.execute(f"SELECT count(*) FROM {table}") == [(3001,)]
    with pytest.raises(Error, match="Duplicate key"):
        cluster.execute(f"INSERT INTO {schema}.old (id, state) VALUES (1, 'new')")


def test_restore_keeps_values_of_every_type(shared_cluster, schema):
    cluster = shared_cluster
    cluster.execute(
        f"CREATE TABLE {schema}.t AS SELECT * EXCLUDE (large_enum) FROM test_all_types()"
    )
    snapshot_id = cluster.seal()
    cluster.execute(f"DROP TABLE {schema}.t")
    restore_table(cluster, schema, "t", snapshot_id)
    for sql in [f"SELECT columns(*)::VARCHAR FROM {schema}.t", f"DESCRIBE {schema}.t"]:
        assert cluster.query(sql, cluster.seal()) == cluster.query(sql, snapshot_id)


def test_restored_table_is_partitioned_as_in_the_snapshot(shared_cluster, schema):
    cluster = shared_cluster
    cluster.execute(
        f"CREATE TABLE {schema}.first (id INT NOT NULL DEFAULT 9)",
        f"ALTER TABLE {schema}.first SET (partition_max_rows = 2)",
        f"ALTER TABLE {schema}.first RENAME TO t",
    )
    for start in [0, 2, 4]:
        cluster.execute(f"INSERT INTO {schema}.t FROM range({start}, {start + 2})")
        snapshot_id = cluster.seal()
    cluster.execute(f"DELETE FROM {schema}.t", f"ALTER TABLE {schema}.t ADD COLUMN added INT")

    restore_table(cluster, schema, "t", snapshot_id)
    restore_table(cluster, schema, "t", snapshot_id, "--as", "old")

    cluster.execute(f"INSERT INTO {schema}.t DEFAULT VALUES")
    cluster.seal()
    assert cluster.query(f"FROM {schema}.t") == [(value,) for value in [*range(6), 9]]
    tables = [table for table in cluster.run_cli_json("table", "list") if table["schema"] == schema]
    assert {table["name"]: table["partition_max_rows"] for table in tables} == {"old": 2, "t": 2}


@pytest.mark.parametrize(
    ("before", "after", "arguments", "message"),
    [
        ("CREATE TABLE u (id INT)", "CREATE TABLE t (id INT)", [], "has no such table"),
        ("CREATE TABLE t (id INT)", "CREATE TABLE u (id INT)", ["--as", "u"], "already exists"),
        ("CREATE TABLE t AS SELECT ['a' COLLATE nocase] AS x", "FROM t", [], "collation"),
        (
            "CREATE TABLE t (id INT); CREATE TABLE u (id INT)",
            "CREATE TRIGGER g AFTER INSERT ON t FOR EACH STATEMENT INSERT INTO u VALUES (1)",
            [],
            "has a trigger",
        ),
        (
            "CREATE TABLE t (id INT PRIMARY KEY)",
            "CREATE TABLE u (id INT REFERENCES t (id))",
            [],
            "main key table",
        ),
        (
            "CREATE TABLE u (id INT PRIMARY KEY); INSERT INTO u VALUES (1);"
            "CREATE TABLE t (id INT REFERENCES u (id)); INSERT INTO t VALUES (1)",
            "DELETE FROM t; COMMIT; BEGIN; DELETE FROM u",
            [],
            "foreign key",
        ),
        (
            "CREATE TABLE t (id INT PRIMARY KEY, parent INT REFERENCES t (id))",
            "FROM t",
            ["--as", "u"],
            "foreign key to itself",
        ),
    ],
    ids=["missing", "exists", "collation", "trigger", "parent", "orphan", "self"],
)
def test_refused_restore_changes_nothing(shared_cluster, schema, before, after, arguments, message):
    cluster = shared_cluster
    cluster.execute(f"USE {schema}; {before.format(schema)}")
    snapshot_id = cluster.seal()
    cluster.execute(f"BEGIN; USE {schema}; {after}; COMMIT")
    queries = [DESCRIBE_SCHEMA.format(schema), f"FROM {schema}.t"]
    expected = [cluster.execute(sql) for sql in queries]
    arguments = ["table", "restore", "--schema", schema, "t", "--from", snapshot_id, *arguments]
    result = cluster.run_cli(*arguments, check=False)
    assert result.returncode == 1 and message in result.stderr, result.stderr
    assert [cluster.execute(sql) for sql in queries] == expected


@pytest.mark.parametrize(
    "crash_point", ["table_restore.after_export", "commit.before_acknowledgment"]
)
def test_restore_applies_once_across_a_failover(cluster, crash_point):
    cluster.execute("CREATE TABLE t (id BIGINT PRIMARY KEY); INSERT INTO t FROM range(1000)")
    snapshot_id = cluster.seal()
    cluster.execute("DELETE FROM t")
    gateway = cluster.get_active_gateway()
    cluster.arm_crash_point(gateway, crash_point, "kill")
    arguments = [cluster, "main", "t", snapshot_id, "--idempotency-key", "once"]

    report = restore_table(*arguments)

    assert cluster.get_process_state(gateway) == "exited"
    cluster.ingest("t", pa.table({"id": [1000]}), "append")
    assert restore_table(*arguments)["row_count"] == report["row_count"] == 1000
    assert cluster.execute("SELECT count(*) FROM t") == [(1001,)]


def test_retried_swap_is_refused_only_after_a_restore_of_its_own_table(cluster):
    cluster.execute("CREATE TABLE model AS SELECT 1 AS id", "CREATE TABLE other AS SELECT 1 AS id")
    snapshot_id = cluster.seal()
    swap = (
        "BEGIN; CREATE TABLE model_new AS SELECT id + 1 AS id FROM model; DROP TABLE model; "
        "ALTER TABLE model_new RENAME TO model; COMMIT"
    )
    uris = [gateway["flight_uri"] for gateway in cluster.description["gateways"]]
    with pagelayer.Writer(uris, cluster.endpoints.token) as writer:
        writer.execute(swap, idempotency_key="swap")
        cluster.run_cli("table", "restore", "other", "--from", snapshot_id)
        writer.execute(swap, idempotency_key="swap")
        assert cluster.execute("FROM model") == [(2,)]
        cluster.run_cli("table", "restore", "model", "--from", snapshot_id)
        with pytest.raises(Exception, match="may have discarded it"):
            writer.execute(swap, idempotency_key="swap")
