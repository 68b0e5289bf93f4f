"""`status` names a storage node that sends heartbeats, but accepts no connection."""

import json

from harness import Cluster
from harness.storage import wait_for_replication
from tests.regressions.availability_support import check_condition, poll_until
from tests.regressions.nodes_support import SERVERS_ONLY, create_events
from tests.regressions.packet_filter_support import set_packet_rule
from tests.regressions.storage_partition_support import get_internal_port, run_in_network_namespace


def is_node_reported(cluster):
    """Must run in a network namespace of its own."""
    create_events(cluster, 100_000)
    wait_for_replication(cluster)
    set_packet_rule(f"tcp dport {get_internal_port(cluster, 'storage-0')} drop;")

    def has_problem():
        # A starved node can miss its heartbeats for a moment, which is a different cause.
        statuses = (cluster.get_status() for _ in range(5))
        return all(
            any(problem["subject"] == "storage-0" for problem in status["problems"])
            for status in statuses
        )

    return poll_until(has_problem, 60)


def test_status_names_the_node():
    check_condition(run_in_network_namespace(__file__), "no problem names storage-0")


if __name__ == "__main__":
    with Cluster(**SERVERS_ONLY, seal_interval="1h") as isolated_cluster:
        print(json.dumps(is_node_reported(isolated_cluster)))
