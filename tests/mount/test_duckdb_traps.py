"""The DuckDB behavior that could give a reader wrong results."""

import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psutil
import pyarrow as pa
import pytest

from harness import run_python, wait_until
from harness.endpoints import parse_snapshot_id

from .support import (
    BLOCK_BYTES,
    create_random_table,
    get_counter,
    get_database_directory,
    publish_version,
    wait_until_serving,
)

SPILLING_READER = """
import json, sys, duckdb
from concurrent.futures import ThreadPoolExecutor

def run_query(arguments):
    path, offset = arguments
    connection = duckdb.connect(path, read_only=True)
    connection.execute("SET memory_limit = '40MB'; SET threads = 1")
    connection.execute("SET enable_progress_bar = false")
    rows = f"SELECT hash(i) h, i + {offset} v FROM range(5000000) t(i)"
    connection.execute(f"CREATE TEMP TABLE t AS {rows}")
    assert connection.execute("SELECT count(*) FROM duckdb_temporary_files()").fetchone()[0] > 0
    return connection.execute("SELECT sum(v), max(h) > 0 FROM t").fetchone()[0]

with ThreadPoolExecutor() as executor:
    print(json.dumps(list(executor.map(run_query, json.loads(sys.argv[1])))))
"""


def run_in_new_thread(function):
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(function).result()


def has_exited(process) -> bool:
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() <= 1
    except psutil.NoSuchProcess:
        return True


def test_held_connection_is_unchanged_by_30_seals(start_cluster):
    cluster = start_cluster(retention="0s", publication_delay="10ms")

    def rewrite_table(version):
        cluster.execute(
            f"CREATE OR REPLACE TABLE t AS SELECT {version} v, hash(i, {version}) h "
            "FROM range(200000) t(i)"
        )
        cluster.seal()

    rewrite_table(0)
    expected = duckdb.sql("SELECT sum(hash(i, 0)) FROM range(200000) t(i)").fetchall()
    # It reads no row before the last seal, so DuckDB's own cache cannot hide a wrong page.
    with cluster.connect_reader() as held:
        for version in range(1, 31):
            rewrite_table(version)
            assert cluster.query("SELECT min(v), max(v) FROM t") == [(version, version)]
        assert held.execute("SELECT sum(h) FROM t WHERE v = 0").fetchall() == expected


def test_changed_link_gives_an_alias_until_the_thread_opens_a_file(shared_cluster, table_name):
    link = get_database_directory(shared_cluster) / "latest"

    def resolve_across_a_seal():
        first_id = publish_version(shared_cluster, table_name, 1)
        assert os.readlink(link) == f"snapshots/{first_id}"
        second_id = publish_version(shared_cluster, table_name, 2)
        alias = os.readlink(link)
        assert alias.startswith(f"snapshots/{second_id}~")
        assert os.readlink(link) == alias
        assert run_in_new_thread(lambda: os.readlink(link)) == f"snapshots/{second_id}"
        assert not (link.parent / alias).is_symlink()
        assert shared_cluster.query(f"FROM {table_name}") == [(2,)]
        assert os.readlink(link) == f"snapshots/{second_id}"

    run_in_new_thread(resolve_across_a_seal)


def test_connections_are_never_stale_while_latest_changes(start_cluster):
    cluster = start_cluster(publication_delay="0s")
    publish_version(cluster, "t", 0)
    published_version, is_finished = 0, threading.Event()

    def connect_repeatedly():
        connections = []
        while not is_finished.is_set():
            minimum_version = published_version
            connections = [*connections[-3:], cluster.connect_reader()]
            assert connections[-1].execute("FROM t").fetchone()[0] >= minimum_version

    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(connect_repeatedly) for _ in range(3)]
        try:
            for version in range(1, 21):
                publish_version(cluster, "t", version)
                published_version = version
        finally:
            is_finished.set()
        for reader in readers:
            reader.result()


@pytest.mark.parametrize("duckdb_version", [None, "1.5.6"])
def test_concurrent_processes_spill_with_default_settings(start_cluster, tmp_path, duckdb_version):
    cluster = start_cluster()
    source = "import sys, duckdb; duckdb.connect(sys.argv[1]).execute('CREATE TABLE t (i INT)')"
    run_python(source, tmp_path / "source.duckdb", duckdb_version=duckdb_version)
    cluster.run_cli("import", tmp_path / "source.duckdb")
    path = str(cluster.endpoints.get_database_path())

    def run_reader(offset):
        arguments = json.dumps([[path, offset]])
        return json.loads(run_python(SPILLING_READER, arguments, duckdb_version=duckdb_version))

    with ThreadPoolExecutor() as executor:
        sums = list(executor.map(run_reader, range(3)))
    assert sums == [[sum(range(offset, 5_000_000 + offset))] for offset in range(3)]
    spill_root = Path(cluster.get_process("mount-0")["data_dir"]) / "spill"
    wait_until(lambda: not os.listdir(spill_root), "the exited processes' directories are removed")


def test_spill_directory_is_private_to_a_process_and_a_path(shared_cluster):
    link = f"{shared_cluster.endpoints.get_database_path(shared_cluster.seal())}.tmp"
    target = os.readlink(link)
    assert os.stat(target).st_mode & 0o777 == 0o700
    assert run_in_new_thread(lambda: os.readlink(link)) == target
    assert subprocess.check_output(["readlink", link], text=True).strip() != target
    alias = Path(f"{Path(link).parent}~1") / Path(link).name
    assert os.readlink(alias) != target


def test_two_instances_on_one_path_after_a_flip_cannot_both_spill(shared_cluster, table_name):
    """Replays the system calls of a `connect()` during which `latest` changes."""
    link = get_database_directory(shared_cluster) / "latest"

    def connect_across_a_seal():
        path = shared_cluster.endpoints.get_database_path(parse_snapshot_id(os.readlink(link)))
        publish_version(shared_cluster, table_name, 1)
        os.readlink(link)
        with path.open("rb"):
            assert os.path.isdir(f"{path}.tmp")
            with path.open("rb"), pytest.raises(OSError, match="busy"):
                os.readlink(f"{path}.tmp")

    run_in_new_thread(connect_across_a_seal)


def test_caller_outside_the_pid_namespace_gets_fresh_aliases(cluster):
    publish_version(cluster, "t", 1)
    cluster.terminate_process("mount-0")
    isolation = ["--pid", "--fork", "--kill-child"] if os.geteuid() == 0 else None
    if isolation is None:
        # Only root can mount from a new PID namespace and be visible here.
        return
    cluster.spawn_process(
        "isolated", ["unshare", *isolation, *cluster.get_process("mount-0")["command"]]
    )
    link = get_database_directory(cluster) / "latest"
    wait_until(lambda: os.path.exists(link), "the isolated mount serves")
    assert len({os.readlink(link) for _ in range(5)}) == 5
    with cluster.connect_reader() as held:
        snapshot_id = publish_version(cluster, "t", 2)
        assert cluster.query("FROM t") == [(2,)]
        assert held.execute("FROM t").fetchall() == [(1,)]
    arguments = json.dumps([[str(cluster.endpoints.get_database_path()), 0]] * 2)
    assert json.loads(run_python(SPILLING_READER, arguments)) == [sum(range(5_000_000))] * 2
    with pytest.raises(OSError, match="busy"):
        os.readlink(f"{cluster.endpoints.get_database_path(snapshot_id)}.tmp")


def test_view_that_names_the_catalog_works_under_every_path(shared_cluster, table_name):
    name = shared_cluster.endpoints.database
    shared_cluster.execute(
        f"CREATE TABLE {table_name} AS SELECT 7",
        f"CREATE VIEW {table_name}_view AS FROM {name}.main.{table_name}",
    )
    snapshot_id = shared_cluster.seal()
    for snapshot in ["latest", snapshot_id, f"snapshots/{snapshot_id}~1"]:
        assert shared_cluster.query(f"FROM {table_name}_view", snapshot) == [(7,)]


def test_valid_block_under_the_name_of_another_page_is_rejected(cluster):
    create_random_table(cluster, "t", 4)
    cluster.seal()
    statement = "SELECT sum(hash(a, rowid)), sum(hash(b, rowid)) FROM t"
    expected = cluster.query(statement)
    directory = Path(cluster.get_process("mount-0")["data_dir"]) / "cache"
    wait_until(lambda: len(list(directory.glob(f"*-{BLOCK_BYTES}"))) >= 16, "pages are on disk")
    cluster.terminate_process("mount-0")
    paths = list(directory.glob(f"*-{BLOCK_BYTES}"))
    blocks = [path.read_bytes() for path in paths]
    for path, block in zip(paths, blocks[1:] + blocks[:1], strict=True):
        path.write_bytes(block)
    cluster.restart_process("mount-0")
    wait_until_serving(cluster)
    assert cluster.query(statement) == expected
    assert get_counter(cluster, "cache_disk_errors_total") >= 16


def test_commits_made_during_a_checkpoint_belong_to_the_next_snapshot(cluster):
    """One writer alternates between the append path and the statement path."""
    cluster.execute("CREATE TABLE appended (id BIGINT)", "CREATE TABLE keyed (id INT PRIMARY KEY)")
    acknowledged_count, is_finished = 0, threading.Event()

    def write_repeatedly():
        nonlocal acknowledged_count
        with cluster.connect_writer() as connection, connection.cursor() as cursor:
            while not is_finished.is_set():
                cursor.adbc_ingest("appended", pa.table({"id": [acknowledged_count]}), "append")
                cursor.execute(f"INSERT INTO keyed VALUES ({acknowledged_count})")
                acknowledged_count += 1

    statement = "SELECT (SELECT count(*) FROM appended), (SELECT count(*) FROM keyed)"
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_repeatedly)
        try:
            for seed in range(5):
                # Rows below one row group stay in the WAL, and make the checkpoint slow.
                for index in range(4):
                    cluster.execute(
                        f"CREATE OR REPLACE TABLE filler_{index} AS "
                        f"SELECT md5((i + {seed})::VARCHAR) FROM range(100000) t(i)"
                    )
                minimum_count = acknowledged_count
                ((append_count, keyed_count),) = cluster.query(statement, cluster.seal())
                assert minimum_count <= keyed_count <= append_count <= keyed_count + 1
        finally:
            is_finished.set()
        writer.result()
    assert cluster.query(statement, cluster.seal()) == [(acknowledged_count,) * 2]


def test_engine_and_its_fuse_server_exit_on_sigkill_during_a_write(cluster):
    name = cluster.get_active_gateway()
    gateway, *engines = cluster.get_process_tree(name)
    assert engines
    cluster.arm_crash_point(name, "statement.before_commit", "stop")
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_cli, "sql", "CREATE TABLE t AS SELECT 1", check=False)
        cluster.wait_for_process_state(name, "paused")
        cluster.kill_process(name)
    for process in (gateway, *engines):
        wait_until(lambda process=process: has_exited(process), f"process {process.pid} exits")
