"""An open file stays readable while the storage nodes restart without a metadata leader."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

from harness import wait_until
from tests.regressions.availability_support import check_condition, create_arguments
from tests.regressions.nodes_support import create_events, wait_until_ready
from tests.regressions.test_restart_accepts_a_revoked_bootstrap_token import get_status_code


def test_open_file_is_read(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1), lease_duration="5m")
    create_events(cluster, 4_000_000)
    cluster.restart_process("mount-0")  # Empties its cache.
    wait_until_ready(cluster, "mount-0")
    metadata_names = cluster.get_process_names("metadata")[:2]
    with open(cluster.endpoints.get_database_path(), "rb", 0) as file, ThreadPoolExecutor() as pool:
        for name in metadata_names:
            cluster.kill_process(name)
        for index in range(3):
            cluster.restart_process(f"storage-{index}")
        future = pool.submit(os.pread, file.fileno(), 8 << 20, 16 << 20)
        is_done = bool(wait([future], 60).done)
        for name in metadata_names:
            cluster.restart_process(name)
        assert len(future.result()) == 8 << 20
    check_condition(is_done, "the read waited for the metadata nodes")


def create_token(cluster, name, role):
    return cluster.run_cli_json("token", "create", name, "--role", role)["token"]


def read_stored_tokens(cluster, name):
    command = cluster.get_process(name)["command"]
    with contextlib.suppress(FileNotFoundError):
        return Path(command[command.index("--data-dir") + 1], "tokens").read_bytes()
    return b""


def test_stored_list_has_no_revoked_token_and_no_administrator(start_cluster):
    cluster = start_cluster(*create_arguments())
    uri = cluster.get_process("storage-0")["metrics_uri"]
    refused_tokens = [
        create_token(cluster, "operator", "administrator"),
        create_token(cluster, "former", "reader"),
    ]
    cluster.run_cli("token", "revoke", "former")
    token = create_token(cluster, "current", "reader")
    wait_until(lambda: b"current" in read_stored_tokens(cluster, "storage-0"), "it is stored")
    for name in cluster.get_process_names("metadata"):
        cluster.kill_process(name)
    cluster.restart_process("storage-0")
    wait_until(lambda: get_status_code(uri, token) == 200, "the stored list applies")
    assert [get_status_code(uri, token) for token in refused_tokens] == [503, 503]


def test_leader_overrides_the_stored_list(start_cluster):
    cluster = start_cluster(*create_arguments())
    uri = cluster.get_process("storage-0")["metrics_uri"]
    token = create_token(cluster, "former", "reader")
    wait_until(lambda: b"former" in read_stored_tokens(cluster, "storage-0"), "it is stored")
    cluster.kill_process("storage-0")
    cluster.run_cli("token", "revoke", "former")
    cluster.restart_process("storage-0")
    wait_until_ready(cluster, "storage-0")
    assert get_status_code(uri, token) == 401
