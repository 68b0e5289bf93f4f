"""Two `node remove` commands at once leave one metadata node only with the option for that."""

import concurrent.futures

from tests.regressions.nodes_support import SERVERS_ONLY

# The commands overlap in most attempts, but not in all.
ATTEMPT_COUNT = 5


def list_metadata_nodes(cluster):
    return [node for node in cluster.get_status()["nodes"] if node["role"] == "metadata"]


def remove_followers(cluster):
    """Returns the number of metadata nodes that remain, and stops the cluster."""
    nodes = sorted(list_metadata_nodes(cluster), key=lambda node: node["state"] == "leader")
    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        for node in nodes[:2]:
            pool.submit(cluster.run_cli, "node", "remove", node["name"], check=False)
    node_count = len(list_metadata_nodes(cluster))
    cluster.kill_all()
    return node_count


def test_concurrent_removals_leave_two_nodes(start_cluster):
    for _ in range(ATTEMPT_COUNT):
        assert remove_followers(start_cluster(**SERVERS_ONLY)) == 2
