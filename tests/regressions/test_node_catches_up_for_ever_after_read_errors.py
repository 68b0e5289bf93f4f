"""A page that is readable again after a disk's outage no longer counts as missing."""

from harness import wait_until
from harness.membership import start_storage_node
from harness.storage import fill_disk, move_to_small_disk, wait_for_replication
from tests.regressions.nodes_support import SERVERS_ONLY, create_events


def overwrite_file(path, contents):
    with path.open("r+b") as file:
        file.write(contents)


def test_node_add_completes_after_a_transient_outage(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    directory = move_to_small_disk(cluster, "storage-0")
    create_events(cluster, 2_000_000)
    wait_for_replication(cluster)
    # During the outage every read fails, and no repaired page can be written.
    path = max(directory.glob("pages-*"), key=lambda path: path.stat().st_size)
    contents = path.read_bytes()
    overwrite_file(path, bytes(len(contents)))
    fill_disk(directory)
    assert cluster.run_cli("verify", check=False).returncode == 1
    wait_until(lambda: cluster.get_status()["under_replicated_page_count"], "pages are missing")

    start_storage_node(cluster, "storage-3")
    wait_until(lambda: "has registered" in cluster.read_log("storage-3"), "storage-3 registers")

    def count_passes():
        return cluster.sum_metric("pagelayer_storage_reconciliation_seconds_count", "storage-0")

    pass_count = count_passes()
    wait_until(lambda: count_passes() > pass_count + 3, "storage-0 has its new assignment")
    overwrite_file(path, contents)
    cluster.run_cli("verify", check=False)
    (directory / "ballast").unlink()
    cluster.run_cli("node", "add", "storage-3", timeout_seconds=60)
    wait_for_replication(cluster)
