"""Waiting for storage nodes."""

from harness.cluster import Cluster
from harness.tools import wait_until


def wait_for_replication(cluster: Cluster, timeout_seconds: float = 60) -> None:
    def is_replicated() -> bool:
        status = cluster.get_status()
        states = {node["state"] for node in status["nodes"] if node["role"] == "storage"}
        return states == {"up"} and status["under_replicated_page_count"] == 0

    wait_until(is_replicated, "every storage node has caught up", timeout_seconds)


def restart_storage_node(cluster: Cluster, name: str, timeout_seconds: float = 60) -> None:
    """Returns once the new process has registered, so that `status` describes it."""
    message = "storage node has registered"
    previous_count = cluster.read_log(name).count(message)
    cluster.restart_process(name)
    wait_until(
        lambda: cluster.read_log(name).count(message) > previous_count,
        f"{name} registers",
        timeout_seconds,
    )
