"""No two DuckDB 1.5 instances get one spill directory, where they would mix their rows."""

import os
from pathlib import Path

import pagelayer
import pytest

from harness import wait_until


def start_sealed_cluster(start_cluster, storage_version):
    cluster = start_cluster(f"--gateway-arg=--storage-version={storage_version}")
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    cluster.seal()
    return cluster


def check_second_open_refuses_spilling(path):
    with path.open("rb"):
        wait_until(lambda: os.path.isdir(f"{path}.tmp"), "a single reader can spill")
        with path.open("rb"), pytest.raises(OSError, match="busy"):
            os.readlink(f"{path}.tmp")


def test_readers_with_one_temp_directory_get_private_ones(shared_cluster, tmp_path):
    shared_cluster.seal()
    directory = shared_cluster.endpoints.get_database_path().parents[1]
    arguments = directory.parent, directory.name, "latest"
    config = {"threads": 1, "temp_directory": str(scratch := tmp_path / "scratch")}
    with (
        pagelayer.Reader(*arguments, config) as first,
        pagelayer.Reader(*arguments, config) as second,
    ):
        query = "SELECT current_setting('temp_directory')"
        paths = {Path(reader.execute(query).fetchall()[0][0]) for reader in [first, second]}
    assert [path.parent for path in paths] == [scratch, scratch]
    assert os.listdir(scratch) == []


def test_process_with_two_instances_cannot_spill(start_cluster):
    cluster = start_sealed_cluster(start_cluster, "v1.5.0")
    check_second_open_refuses_spilling(cluster.endpoints.get_database_path().resolve())


def test_callers_outside_the_pid_namespace_cannot_share_an_alias(start_cluster):
    cluster = start_sealed_cluster(start_cluster, "v1.5.0")
    cluster.terminate_process("mount-0")
    isolation = ["unshare", "--pid", "--fork", "--kill-child"]
    cluster.spawn_process("isolated", [*isolation, *cluster.get_process("mount-0")["command"]])
    path = cluster.endpoints.get_database_path()
    wait_until(lambda: os.path.exists(path), "the isolated mount serves")
    check_second_open_refuses_spilling(path.resolve())


def test_instances_may_share_a_directory_if_the_file_needs_duckdb_2(start_cluster):
    path = start_sealed_cluster(start_cluster, "v2.0.0").endpoints.get_database_path().resolve()
    with path.open("rb"), path.open("rb"):
        assert os.path.isdir(f"{path}.tmp")
