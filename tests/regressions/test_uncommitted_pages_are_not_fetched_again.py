"""A page that no layer names yet regains three copies, also on a node that has freed it before."""

import filecmp

import pytest

from harness import wait_until
from harness.membership import remove_node, start_storage_node
from harness.storage import restart_storage_node, wait_for_replication
from tests.test_import import create_large_file
from tests.test_recovery import stop_gateways

# Each test uploads 32 MB in pages of 256 KiB.
MIN_PAGE_COUNT = 120

pytestmark = pytest.mark.parametrize("spare_names", [[], ["spare-0", "spare-1"]])


def list_page_counts(cluster):
    nodes = cluster.get_status()["nodes"]
    return [node["page_count"] for node in nodes if node["role"] == "storage"]


def lose_disks_in_turn(cluster, spare_names):
    """Adds nodes, and loses them and then storage-0's disk, each after the previous repair."""
    wait_until(lambda: min(list_page_counts(cluster)) >= MIN_PAGE_COUNT, "the pages are counted")
    for name in spare_names:
        start_storage_node(cluster, name)
        cluster.run_cli("node", "add", name)

    def is_surplus_freed():
        names = cluster.get_process_names("storage")
        surplus_count = cluster.sum_metric("pagelayer_storage_surplus_pages", *names)
        return surplus_count == 0 and max(list_page_counts(cluster)) < MIN_PAGE_COUNT

    if spare_names:
        wait_until(is_surplus_freed, "the surplus pages are freed")
    for name in spare_names:
        cluster.kill_process(name)
        remove_node(cluster, name)
        wait_for_replication(cluster)
    cluster.wipe_process("storage-0")
    restart_storage_node(cluster, "storage-0")


def test_unsealed_write_survives(start_cluster, spare_names):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE blobs AS SELECT hash(range) AS value FROM range(4_000_000)")
    stop_gateways(cluster)
    lose_disks_in_turn(cluster, spare_names)

    cluster.restart_process("gateway-0")
    result = cluster.run_cli("sql", "SELECT count(value), max(value) FROM blobs", check=False)
    assert "4000000" in result.stdout, result.stderr


def test_resumed_import_has_every_page(start_cluster, tmp_path, spare_names):
    cluster = start_cluster(mounts=0)
    path, copy_path = create_large_file(tmp_path, 40), tmp_path / "copy.duckdb"
    arguments = ["import", path, "--state-dir", tmp_path]
    cluster.run_cli_until_crash("import.after_part", *arguments)
    lose_disks_in_turn(cluster, spare_names)

    for command in [arguments, ["export", "latest", copy_path]]:
        result = cluster.run_cli(*command, check=False)
        assert result.returncode == 0, result.stderr
    assert filecmp.cmp(path, copy_path, shallow=False)
