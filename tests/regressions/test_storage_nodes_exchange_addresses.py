"""A storage node at another node's address is not taken for that node."""

from pathlib import Path

from harness import wait_until
from harness.storage import wait_for_replication
from tests.regressions.nodes_support import SERVERS_ONLY, exchange_addresses, wait_until_ready


def list_segment_ids(cluster, name):
    paths = Path(cluster.get_process(name)["data_dir"]).glob("log-*")
    return [int(path.name.split("-")[1]) for path in paths]


def test_log_survives_a_restart_with_exchanged_addresses(start_cluster):
    cluster = start_cluster(storage_nodes=6, **SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    wait_for_replication(cluster)
    cluster.seal()
    cluster.execute(*(f"INSERT INTO events VALUES ({index})" for index in range(100)))
    for name in cluster.get_process_names("gateway") + cluster.get_process_names():
        cluster.kill_process(name)
    names = cluster.get_process_names("storage")
    open_id = max(segment_id for name in names for segment_id in list_segment_ids(cluster, name))
    holders = [name for name in names if open_id in list_segment_ids(cluster, name)]
    others = [name for name in names if name not in holders]
    for holder, other in zip(holders, others, strict=False):
        exchange_addresses(cluster, holder, other)

    def count_log_messages(*messages):
        logs = [cluster.read_log(name) for name in cluster.get_process_names("gateway")]
        return sum(log.count(message) for log in logs for message in messages)

    messages = ["recovered", "log recovery waits"]
    previous_count = count_log_messages(*messages)
    for name in others + cluster.get_process_names("metadata"):
        cluster.restart_process(name)
    for name in cluster.get_process_names("gateway"):
        cluster.restart_process(name)
    wait_until(lambda: count_log_messages(*messages) > previous_count, "the log is fenced")
    for name in holders:
        cluster.restart_process(name)
    for name in cluster.get_process_names("gateway"):
        wait_until_ready(cluster, name)
    assert cluster.execute("SELECT count(*) FROM events") == [(100,)]
