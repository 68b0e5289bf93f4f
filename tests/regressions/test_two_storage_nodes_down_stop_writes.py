"""Writes and seals continue while at least two storage nodes are up, in a cluster of any size."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

DOWN_NODE_NAMES = ["storage-1", "storage-3"]
# About 60 pages. In a balanced placement, at least 20% of the groups have both down nodes.
ROW_COUNT = 2_000_000


def test_write_commits_with_three_of_five_storage_nodes(start_cluster):
    cluster = start_cluster(storage_nodes=5, mounts=0, rereplication_delay="1h")
    gateway_name = cluster.get_active_gateway()
    for name in cluster.get_process_names("storage"):
        cluster.run_cli("node", "add", name)  # Waits until the placement is balanced.
    for name in DOWN_NODE_NAMES:
        cluster.kill_process(name)

    def write_and_seal():
        cluster.execute(f"CREATE TABLE events AS SELECT hash(range) AS id FROM range({ROW_COUNT})")
        cluster.seal()

    def has_stalled():
        return "no page became durable" in cluster.read_log(gateway_name)

    with ThreadPoolExecutor(1) as executor:
        write = executor.submit(write_and_seal)
        wait_until(lambda: write.done() or has_stalled(), "the write ends or stalls", 120)
        assert not has_stalled(), "the term ended although three storage nodes are up"
        write.result()

    cluster.kill_process(gateway_name)  # The standby has none of the pages.
    assert cluster.execute("SELECT count(DISTINCT id) FROM events") == [(ROW_COUNT,)]
    for name in DOWN_NODE_NAMES:
        cluster.restart_process(name)
    wait_until(
        lambda: cluster.run_cli("verify", check=False).returncode == 0, "copies are repaired"
    )
