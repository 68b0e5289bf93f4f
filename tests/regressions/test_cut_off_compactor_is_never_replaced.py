"""Compaction continues if the compacting node cannot reach the other storage nodes."""

import json

from harness import Cluster
from harness.storage import restart_storage_node, wait_for_replication
from tests.regressions.availability_support import (
    check_condition,
    list_log_lines,
    poll_until,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.packet_filter_support import GROUP_ID, set_packet_rule
from tests.regressions.storage_partition_support import get_internal_port, run_in_network_namespace

SEAL_COUNT = 8


def is_chain_compacted(cluster):
    """Must run in a network namespace of its own."""
    names = [node["name"] for node in cluster.get_status()["nodes"] if node["role"] == "storage"]
    # The second node in the order of registration compacts the first database.
    name = names.pop(1)
    cluster.get_process(name)["command"][:0] = ["setpriv", f"--regid={GROUP_ID}", "--keep-groups"]
    restart_storage_node(cluster, name)
    wait_for_replication(cluster)
    ports = ", ".join(get_internal_port(cluster, other_name) for other_name in names)
    set_packet_rule(f"meta skgid {GROUP_ID} tcp dport {{ {ports} }} drop;")
    cluster.execute("CREATE TABLE events (id BIGINT)")
    # A starved node misses heartbeats, which moves the compaction. Such an attempt is repeated.
    for _ in range(5):
        liveness_changes = list_log_lines(cluster, "metadata", "liveness changed")
        for _ in range(SEAL_COUNT):
            cluster.execute("INSERT INTO events VALUES (1)")
            cluster.seal()
        if not poll_until(lambda: cluster.get_status()["layer_count"] < SEAL_COUNT, 60):
            return False
        if liveness_changes == list_log_lines(cluster, "metadata", "liveness changed"):
            return True
    return False


def test_layers_are_merged():
    check_condition(run_in_network_namespace(__file__), f"{SEAL_COUNT} layers are not merged")


if __name__ == "__main__":
    with Cluster(**SERVERS_ONLY, seal_interval="1h", publication_delay="50ms") as isolated_cluster:
        print(json.dumps(is_chain_compacted(isolated_cluster)))
