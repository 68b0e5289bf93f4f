"""Three metadata nodes that `status` reports as healthy tolerate the failure of one."""

import tomllib

import pytest

from harness import wait_until
from harness.membership import get_server_config_path, reserve_address, start_node
from harness.tools import get_binary_path
from tests.regressions.availability_support import (
    check_condition,
    is_command_successful,
)
from tests.regressions.nodes_support import SERVERS_ONLY

NEW_NAME = "metadata-3"


def list_metadata_names(cluster):
    return [node["name"] for node in cluster.get_status()["nodes"] if node["role"] == "metadata"]


def interrupt_node_add(cluster):
    """Returns the arguments of the command, which waits while the node cannot reach its peers."""
    text, address = get_server_config_path(cluster).read_text(), reserve_address()
    text += f'\n[[metadata_nodes]]\nid = 100\nname = "{NEW_NAME}"\naddress = "{address}"\n'
    wrong_text = text
    for node in tomllib.loads(text)["metadata_nodes"][:-1]:
        wrong_text = wrong_text.replace(f'"{node["address"]}"', f'"{reserve_address()}"')
    config_path = get_server_config_path(cluster).with_name("new-node.toml")
    config_path.touch(0o600)
    config_path.write_text(wrong_text)
    # The node refuses this start, because the shared file does not name it.
    start_node(cluster, "metadata", NEW_NAME)
    command = cluster.get_process(NEW_NAME)["command"]
    command[command.index("--config") + 1] = str(config_path)
    cluster.restart_process(NEW_NAME)

    arguments = ["node", "add", NEW_NAME, "--metadata-address", address]
    process = cluster.spawn_process(
        "node-add", [get_binary_path(), "--config", cluster.description["config"], *arguments]
    )
    wait_until(lambda: "is catching up" in cluster.read_log("node-add"), "the command waits")
    process.terminate()
    process.wait()
    config_path.write_text(text)
    cluster.restart_process(NEW_NAME)
    return arguments


@pytest.mark.parametrize(
    "repeats_command",
    [True, False],
)
def test_replaced_group_tolerates_one_failure(start_cluster, repeats_command):
    cluster = start_cluster(**SERVERS_ONLY)
    arguments = interrupt_node_add(cluster)
    if repeats_command:
        cluster.run_cli(*arguments)

    def has_no_down_node():
        return all(node["state"] != "down" for node in cluster.get_status()["nodes"])

    wait_until(has_no_down_node, "the leader reaches every node")
    nodes = cluster.get_status()["nodes"]
    if not any(
        node["name"] == NEW_NAME and node["state"] in ("follower", "leader") for node in nodes
    ):
        assert not repeats_command
        return
    cluster.run_cli("node", "remove", "metadata-0")
    cluster.kill_process("metadata-0")
    assert list_metadata_names(cluster) == ["metadata-1", "metadata-2", NEW_NAME]
    wait_until(lambda: not cluster.get_status()["problems"], "`status` reports no problem")

    cluster.kill_process("metadata-1")
    arguments = ["snapshot", "tag", "latest", "checked"]
    is_tagged = is_command_successful(cluster, *arguments, timeout_seconds=120)
    check_condition(is_tagged, "two of three metadata nodes run, and have no leader")
