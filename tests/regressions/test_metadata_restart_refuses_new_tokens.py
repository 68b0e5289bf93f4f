"""Restarted metadata nodes accept, or wait for, the tokens that are newer than their snapshot."""

import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.membership import get_server_config_path
from harness.tools import get_binary_path, is_listening
from tests.regressions.nodes_support import SERVERS_ONLY, wait_until_ready


def create_server_config(cluster, token_name):
    output = cluster.run_cli("token", "create", token_name, "--role", "administrator").stdout
    token = re.search(r"plt_\w+", output)[0]
    path = get_server_config_path(cluster).with_name(f"{token_name}.toml")
    path.touch(0o600)
    text = get_server_config_path(cluster).read_text()
    path.write_text(re.sub(r'(?m)^token = ".*"', f'token = "{token}"', text))
    return path


def set_config(cluster, name, path):
    command = cluster.get_process(name)["command"]
    command[command.index("--config") + 1] = str(path)


@pytest.mark.parametrize(
    ("rotated_count", "wiped_count"), [(3, 0), (1, 0), (3, 1)], ids=["all", "one", "empty_disk"]
)
def test_cluster_restarts_with_a_rotated_server_token(start_cluster, rotated_count, wiped_count):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    path = create_server_config(cluster, "server-2")
    names = cluster.get_process_names("metadata")
    for name in names:
        cluster.kill_process(name)
    for name in names[:wiped_count]:
        cluster.wipe_process(name)
    for name in names[:rotated_count]:
        set_config(cluster, name, path)
    for name in names:
        cluster.restart_process(name)
    for name in names:
        wait_until_ready(cluster, name)
    cluster.seal()
    assert cluster.execute("FROM events") == [(1,)]


def test_empty_metadata_node_joins_peers_that_use_another_new_token(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    paths = [create_server_config(cluster, name) for name in ["server-2", "server-3"]]
    for name in cluster.get_process_names("metadata"):
        set_config(cluster, name, paths[0])
        cluster.restart_process(name)
        wait_until_ready(cluster, name)
    cluster.wipe_process("metadata-0")
    set_config(cluster, "metadata-0", paths[1])
    cluster.restart_process("metadata-0")
    log_path = cluster.data_directory / "metadata-0/raft.log"
    wait_until(lambda: log_path.exists() and b"server-3" in log_path.read_bytes(), "it catches up")
    assert b"storage-0" in log_path.read_bytes()


def test_new_token_waits_for_the_leader(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    snapshot_id = cluster.seal()
    nodes = [node for node in cluster.get_status()["nodes"] if node["role"] == "metadata"]
    paths = [cluster.data_directory / node["name"] / "raft.snapshot" for node in nodes]

    def append_until_snapshot(tag):
        while not all(path.stat().st_size for path in paths):
            cluster.run_cli("snapshot", "tag", snapshot_id, tag)
            cluster.run_cli("snapshot", "untag", tag)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(append_until_snapshot, "abcdefgh"))
    path = cluster.directory / "job.toml"
    cluster.run_cli("token", "create", "job", "--role", "writer", "--output", path)
    for node in nodes:
        cluster.kill_process(node["name"])
    # Two restarted nodes answer, but elect no leader without the third.
    for node in nodes[:2]:
        cluster.restart_process(node["name"])
        host, port = node["address"].split(":")
        wait_until(lambda: is_listening(host, int(port)), "it listens")  # noqa: B023
    command = [get_binary_path(), "--config", path, "snapshot", "list"]
    process = cluster.spawn_process("job", command)
    with pytest.raises(subprocess.TimeoutExpired):
        process.wait(2)
    cluster.restart_process(nodes[2]["name"])
    assert process.wait(60) == 0
