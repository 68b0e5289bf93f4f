"""Read-ahead must find DuckDB's columns in every storage version, and fetch little else."""

import pytest

from harness import run_python, wait_until

from .support import get_counter, hash_export, hash_path, wait_until_serving

ROWS = "SELECT hash(i) a, hash(i, 1) b, i % 7 c, md5(i::VARCHAR) d FROM range({}) t(i)"
CREATE_FILE = f"""
import sys, duckdb
with duckdb.connect(sys.argv[1]) as connection:
    connection.execute("CREATE TABLE t AS {ROWS.format(1_500_000)}")
    connection.execute("CREATE TABLE nested AS SELECT {{'x': [hash(i)]}} s, i FROM range(9) t(i)")
"""
BLOCKS = "SELECT DISTINCT row_group_id, column_id, block_id FROM pragma_storage_info('{}')"


def count_blocks(cluster, table_name, condition="true"):
    source = f"({BLOCKS.format(table_name)}) WHERE block_id >= 0 AND {condition}"
    return cluster.query(f"SELECT count(*) FROM {source}")[0][0]


def wait_for_map(cluster):
    """Empties the mount's caches first, because it may have prefetched the snapshot."""
    cluster.terminate_process("mount-0")
    cluster.wipe_process("mount-0")
    cluster.restart_process("mount-0")
    wait_until_serving(cluster)
    cluster.query("SELECT 1")
    return wait_until(lambda: get_counter(cluster, "mount_mapped_blocks"), "the map is built")


@pytest.mark.parametrize("duckdb_version", [None, "1.5.6", "1.4.5"])
def test_scan_of_one_column_fetches_that_column_ahead(cluster, tmp_path, duckdb_version):
    run_python(CREATE_FILE, tmp_path / "source.duckdb", duckdb_version=duckdb_version)
    cluster.run_cli("import", tmp_path / "source.duckdb")
    assert wait_for_map(cluster) == count_blocks(cluster, "t") + count_blocks(cluster, "nested")
    column_block_count = count_blocks(cluster, "t", "column_id = 1")
    with cluster.connect_reader() as connection:
        connection.execute("SET threads = 1; SELECT sum(b) FROM t")
    read_ahead_count = get_counter(cluster, "mount_read_ahead_pages_total")
    assert column_block_count / 2 <= read_ahead_count <= 1.2 * column_block_count


def test_map_follows_a_table_that_several_checkpoints_wrote(cluster):
    cluster.execute(f"CREATE TABLE t AS {ROWS.format(200_000)}")
    for statement in [f"INSERT INTO t {ROWS.format(70_000)}", "UPDATE t SET b = a"] * 2:
        cluster.seal()
        cluster.execute(statement)
    snapshot_id = cluster.seal()
    mapped_block_count = wait_for_map(cluster)
    # The map also covers the gateway's internal tables.
    tables = cluster.query("SELECT schema_name || '.' || table_name FROM duckdb_tables()")
    assert mapped_block_count == sum(count_blocks(cluster, name) for (name,) in tables)
    assert hash_path(cluster.endpoints.get_database_path()) == hash_export(cluster, snapshot_id)
