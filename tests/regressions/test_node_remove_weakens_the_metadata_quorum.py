"""`node remove` does not reduce the metadata nodes by accident."""

from harness import wait_until
from harness.membership import get_server_config_path, reserve_address
from harness.tools import get_binary_path
from tests.regressions.nodes_support import SERVERS_ONLY


def list_node_names(cluster, role):
    return [node["name"] for node in cluster.get_status()["nodes"] if node["role"] == role]


def test_name_of_two_nodes_does_not_remove_the_metadata_node(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    expected = list_node_names(cluster, "metadata")
    name = expected[-1]
    command = [get_binary_path(), "--config", get_server_config_path(cluster), "storage"]
    command += ["--name", name, "--data-dir", cluster.directory / "extra"]
    command += ["--listen", reserve_address(), "--metrics-listen", reserve_address()]
    cluster.spawn_process("extra", command)
    wait_until(lambda: name in list_node_names(cluster, "storage"), "the storage node joins")
    assert "pass --role" in cluster.run_cli("node", "remove", name, check=False).stderr
    assert name in list_node_names(cluster, "storage")
    cluster.run_cli("node", "remove", name, "--role", "storage")
    assert name not in list_node_names(cluster, "storage")
    assert list_node_names(cluster, "metadata") == expected


def test_removal_that_leaves_one_voter_needs_its_option(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    names = list_node_names(cluster, "metadata")
    cluster.run_cli("node", "remove", names[2])
    result = cluster.run_cli("node", "remove", names[1], check=False)
    assert list_node_names(cluster, "metadata") == names[:2]
    assert "add a metadata node first" in result.stderr
    cluster.run_cli("node", "remove", names[1], "--allow-single-metadata-node")
    assert list_node_names(cluster, "metadata") == names[:1]
