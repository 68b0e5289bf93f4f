"""`/ready` and `under_replicated_page_count` never allow the next step of a roll too early."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import wait_until
from harness.storage import wait_for_replication
from tests.regressions.nodes_support import SERVERS_ONLY, create_events, wait_until_ready


def get_missing_count(cluster):
    return cluster.get_status()["under_replicated_page_count"]


def wait_until_count_is_zero(cluster, _name):
    wait_until(lambda: get_missing_count(cluster) == 0, "no page is missing")


@pytest.mark.parametrize("wait_for_node", [wait_until_ready, wait_until_count_is_zero])
def test_replacing_every_storage_disk_in_turn_loses_nothing(start_cluster, wait_for_node):
    cluster = start_cluster(**SERVERS_ONLY)
    create_events(cluster, 2_000_000)
    wait_for_replication(cluster)
    for name in cluster.get_process_names("storage"):
        cluster.wipe_process(name)
        cluster.restart_process(name)
        wait_for_node(cluster, name)
        paths = Path(cluster.get_process(name)["data_dir"]).glob("pages-*")
        assert sum(path.stat().st_size for path in paths) > 16_000_000
    cluster.run_cli("verify")


def test_count_is_not_zero_once_a_storage_node_has_died(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    wait_for_replication(cluster)
    cluster.kill_process("storage-0")
    assert get_missing_count(cluster) > 0


def test_count_is_not_zero_after_a_change_of_the_leader(start_cluster):
    cluster = start_cluster("--storage-arg=--repair-rate=128KiB", **SERVERS_ONLY)
    create_events(cluster, 8_000_000)
    wait_for_replication(cluster)
    cluster.wipe_process("storage-0")
    cluster.restart_process("storage-0")
    wait_until(lambda: get_missing_count(cluster) > 0, "the repair has begun")
    leader = cluster.get_status()["metadata_leader"]
    # The new leader gets no report.
    for name in [*cluster.get_process_names("storage"), leader]:
        cluster.pause_process(name)
    with ThreadPoolExecutor(4) as pool:
        assert 0 not in pool.map(get_missing_count, [cluster] * 4)


def test_metadata_node_with_an_empty_disk_is_ready_only_with_its_log(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.run_cli("token", "create", "marker-of-the-log", "--role", "reader")
    for name in cluster.get_process_names("metadata") * 2:
        cluster.wipe_process(name)
        cluster.restart_process(name)
        wait_until_ready(cluster, name)
        log_path = Path(cluster.get_process(name)["data_dir"]) / "raft.log"
        assert b"marker-of-the-log" in log_path.read_bytes()
