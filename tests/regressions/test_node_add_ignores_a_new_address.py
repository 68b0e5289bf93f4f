"""`node add` succeeds only if the cluster has the metadata node at the given address."""

import json
import tomllib

from harness.membership import get_server_config_path, reserve_address
from tests.regressions.nodes_support import SERVERS_ONLY

NAME = "metadata-2"


def find_address(nodes):
    return next(node["address"] for node in nodes if node["name"] == NAME)


def check_node_add(cluster, is_moved):
    config_path = get_server_config_path(cluster)
    old_address = find_address(tomllib.loads(config_path.read_text())["metadata_nodes"])
    address = reserve_address() if is_moved else old_address
    cluster.kill_process(NAME)
    for path in config_path.parent.glob("*.toml"):
        path.write_text(path.read_text().replace(f'"{old_address}"', f'"{address}"'))
    cluster.restart_process(NAME)
    arguments = ["node", "add", NAME, "--metadata-address", address, "--json"]
    result = cluster.run_cli(*arguments, check=not is_moved)
    if result.returncode == 0:
        assert find_address(json.loads(result.stdout)["metadata_nodes"]) == address
    else:
        assert f"has the address {old_address}" in result.stderr


def test_member_at_a_new_address_is_moved_or_refused(start_cluster):
    check_node_add(start_cluster(**SERVERS_ONLY), is_moved=True)


def test_member_at_its_address_is_added(start_cluster):
    check_node_add(start_cluster(**SERVERS_ONLY), is_moved=False)
