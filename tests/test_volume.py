"""The DuckDB behavior that the writable volume depends on."""

import duckdb
import pyarrow as pa
import pytest

ROW_GROUP_ROW_COUNT = 122_880


def restart_gateways(cluster):
    """Kills both gateways, so that the next term has only Raft and the storage nodes."""
    names = cluster.get_process_names("gateway")
    for name in names:
        cluster.wipe_process(name)
    for name in names:
        cluster.restart_process(name)
    cluster.run_cli("sql", "SELECT 1")


def sum_gateway_metric(cluster, series):
    return cluster.get_metrics(cluster.get_active_gateway()).get(series, 0)


def test_large_commit_survives_although_the_wal_holds_only_pointers(cluster):
    row_count = 5 * ROW_GROUP_ROW_COUNT
    select = f"SELECT range AS id, hash(range) AS value FROM range({row_count})"
    cluster.execute("CREATE TABLE bulk (id BIGINT PRIMARY KEY, value UBIGINT)")
    cluster.seal()
    cluster.execute(f"INSERT INTO bulk {select}", f"CREATE TABLE copy AS {select}")
    uploaded = 'pagelayer_gateway_uploaded_bytes_total{file="database"}'
    assert sum_gateway_metric(cluster, uploaded) > 8 * row_count

    restart_gateways(cluster)
    expected = duckdb.sql(f"SELECT count(*), bit_xor(value) FROM ({select})").fetchall()
    cluster.seal()
    for table_name in ("bulk", "copy"):
        assert cluster.query(f"SELECT count(*), bit_xor(value) FROM {table_name}") == expected


@pytest.mark.parametrize("crash_point", ["seal.before_layer", "seal.before_commit"])
def test_checkpoint_that_overwrote_metadata_survives_without_its_snapshot(cluster, crash_point):
    cluster.execute("CREATE TABLE counters AS SELECT range AS id, 0 AS value FROM range(300000)")
    first_snapshot_id = cluster.seal()
    cluster.execute("UPDATE counters SET value = 1", "DELETE FROM counters WHERE id >= 200000")
    active = cluster.get_active_gateway()
    cluster.arm_crash_point(active, crash_point, "kill")
    cluster.seal()
    assert cluster.get_process_state(active) == "exited"
    statement = "SELECT count(*), sum(value) FROM counters"
    assert cluster.query(statement) == [(200000, 200000)]
    assert cluster.query(statement, first_snapshot_id) == [(300000, 0)]


def test_wal_of_applied_appends_never_leaves_the_gateway(cluster):
    cluster.execute("CREATE TABLE events (id BIGINT, value UBIGINT)")
    cluster.seal()
    series = [
        'pagelayer_gateway_uploaded_bytes_total{file="wal"}',
        'pagelayer_gateway_logged_bytes_total{kind="files"}',
    ]
    before = sum(sum_gateway_metric(cluster, name) for name in series)
    batch = pa.table(duckdb.sql("SELECT range AS id, hash(range) AS value FROM range(10000)"))
    for _ in range(10):
        cluster.ingest("events", batch, "append")
    cluster.seal()
    assert cluster.query("SELECT count(*) FROM events") == [(100000,)]
    assert sum(sum_gateway_metric(cluster, name) for name in series) - before < 10_000


def test_idle_database_makes_no_snapshot_also_after_a_restart(cluster):
    cluster.execute("CREATE TABLE idle AS SELECT 1 AS id")
    snapshot_id = cluster.seal()
    assert cluster.seal() == snapshot_id
    restart_gateways(cluster)
    assert cluster.seal() == snapshot_id


def test_engine_sees_the_database_under_its_own_name(shared_cluster, table_name):
    database = shared_cluster.description["database"]
    shared_cluster.execute(
        f"CREATE TABLE {table_name} AS SELECT 42 AS answer",
        f"CREATE VIEW {table_name}_view AS SELECT * FROM {database}.main.{table_name}",
    )
    shared_cluster.seal()
    assert shared_cluster.query(f"SELECT * FROM {table_name}_view") == [(42,)]
