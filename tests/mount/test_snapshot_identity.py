"""I20: a reference to one snapshot never gives the bytes of another, however it was obtained."""

import contextlib
import ctypes
import errno
import mmap
import os
import subprocess
import time
from pathlib import Path

import duckdb

from .support import hash_export, hash_path, publish_version, wait_until_serving

AT_FDCWD = -100
MAX_HANDLE_BYTES = 128


def create_handle_reader(path, stack):
    """Returns a function that hashes `path` through `open_by_handle_at`."""
    libc = ctypes.CDLL(None, use_errno=True)
    handle = (ctypes.c_uint32 * (2 + MAX_HANDLE_BYTES // 4))(MAX_HANDLE_BYTES)
    mount_id = ctypes.c_int()
    assert libc.name_to_handle_at(AT_FDCWD, bytes(path), handle, ctypes.byref(mount_id), 0) == 0
    directory_descriptor = os.open(path.parents[3], os.O_RDONLY)
    stack.callback(os.close, directory_descriptor)

    def hash_handle():
        descriptor = libc.open_by_handle_at(directory_descriptor, handle, os.O_RDONLY)
        if descriptor < 0:
            raise OSError(ctypes.get_errno(), "open_by_handle_at failed")
        return hash_path(descriptor)

    return hash_handle


def create_readers(path, output_directory, stack):
    """Returns functions that hash `path` through references that keep no file open."""
    paths = []
    for source, suffix in [(path, ""), (path.parent, path.name)]:
        descriptor = os.open(source, os.O_PATH)
        stack.callback(os.close, descriptor)
        paths.append(Path(f"/proc/self/fd/{descriptor}", suffix))
        if os.geteuid() == 0:
            target = output_directory / source.name
            (target.mkdir if suffix else target.touch)()
            subprocess.run(["mount", "--bind", source, target], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", target], check=True)
            paths.append(target / suffix)
    readers = [lambda path=path: hash_path(path) for path in paths]
    return [*readers, create_handle_reader(path, stack)] if os.geteuid() == 0 else readers


def test_references_without_an_open_file_keep_their_snapshot(cluster, tmp_path):
    snapshot_id = publish_version(cluster, "t", 0)
    path = cluster.endpoints.get_database_path(snapshot_id)
    expected_hash = hash_export(cluster, snapshot_id)
    with contextlib.ExitStack() as stack:
        readers = create_readers(path, tmp_path, stack)
        for version in range(1, 4):
            # An idle inode is the one that a cache could give to a newer snapshot.
            time.sleep(0.6)
            publish_version(cluster, "t", version)
            assert cluster.query("FROM t") == [(version,)]
            assert {read() for read in readers} == {expected_hash}

        cluster.kill_process("mount-0", descendants=False)
        cluster.restart_process("mount-0")
        publish_version(cluster, "t", 4)
        assert cluster.query("FROM t") == [(4,)]
        for read in readers:
            try:
                assert read() == expected_hash
            except OSError as error:
                assert error.errno == errno.ESTALE
    assert hash_path(path) == expected_hash


def test_mapping_keeps_its_snapshot_after_the_file_is_closed(shared_cluster, table_name, tmp_path):
    snapshot_id = publish_version(shared_cluster, table_name, 0)
    shared_cluster.run_cli("export", snapshot_id, tmp_path / "export.duckdb")
    with shared_cluster.endpoints.get_database_path(snapshot_id).open("rb") as file:
        mapping = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
    with mapping:
        for version in (1, 2):
            publish_version(shared_cluster, table_name, version)
            assert shared_cluster.query(f"FROM {table_name}") == [(version,)]
        assert mapping[:] == (tmp_path / "export.duckdb").read_bytes()


def test_each_snapshot_has_its_own_second_of_mtime_also_after_a_restart(cluster):
    """rsync skips a file whose size and whole seconds of mtime are unchanged."""

    def get_mtime(snapshot_id):
        status = cluster.endpoints.get_database_path(snapshot_id).stat()
        assert 0 <= status.st_ctime - status.st_mtime < 60
        return status.st_mtime_ns

    snapshot_ids = [publish_version(cluster, "t", version) for version in range(8)]
    mtimes = [get_mtime(snapshot_id) for snapshot_id in snapshot_ids]
    cluster.terminate_process("mount-0")
    cluster.restart_process("mount-0")
    wait_until_serving(cluster)
    assert [get_mtime(snapshot_id) for snapshot_id in snapshot_ids] == mtimes
    mtimes.append(get_mtime(publish_version(cluster, "t", 8)))
    assert len({mtime // 10**9 for mtime in mtimes}) == 9


def test_view_that_names_the_catalog_needs_a_connection_for_each_snapshot(
    shared_cluster, table_name
):
    """Checks the advice of docs/guide/reading.md, and that DuckDB still makes it necessary."""
    view_name = f"{table_name}_view"
    publish_version(shared_cluster, table_name, 0)
    shared_cluster.execute(
        f"CREATE MACRO {table_name}_rows() AS TABLE FROM freight.main.{table_name}",
        f"CREATE VIEW {view_name} AS FROM {table_name}_rows()",
    )
    earlier_id = publish_version(shared_cluster, table_name, 1)
    earlier_path = shared_cluster.endpoints.get_database_path(earlier_id)
    publish_version(shared_cluster, table_name, 2)
    with shared_cluster.connect_reader() as current:
        with duckdb.connect(earlier_path, read_only=True, config={"threads": 1}) as earlier:
            current.register("earlier_rows", earlier.sql(f"FROM {view_name}").to_arrow_table())
        assert current.sql(f"FROM earlier_rows, {view_name}").fetchall() == [(1, 2)]
        current.execute(f"ATTACH '{earlier_path}' AS earlier (READ_ONLY)")
        assert current.sql(f"FROM earlier.{table_name}").fetchall() == [(1,)]
        assert current.sql(f"FROM earlier.{view_name}").fetchall() == [(2,)]
        current.execute("DETACH earlier")
