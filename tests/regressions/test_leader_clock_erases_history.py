"""A metadata leader whose clock is ahead does not erase the hourly history, and does not replace
the seal times of a gateway whose clock is accurate within 2 s.
"""

import datetime
import time

from tests.regressions.availability_support import check_condition, create_arguments, poll_until


def set_clocks(cluster, role, offset_seconds):
    for name in cluster.get_process_names(role):
        cluster.set_clock_offset(name, offset_seconds)


def seal_version(cluster, version):
    cluster.execute(f"CREATE OR REPLACE TABLE versions AS SELECT {version} AS version")
    return cluster.run_cli_json("seal")


def list_snapshot_ids(cluster):
    return {snapshot["snapshot_id"] for snapshot in cluster.list_snapshots()}


def test_hourly_snapshots_are_kept(start_cluster):
    leader_offset_seconds, step_seconds = 30 * 86400, 1.9
    cluster = start_cluster(*create_arguments(), retention="2s", hourly_retention="24h")
    nodes = cluster.get_status()["nodes"]
    (leader,) = (node["name"] for node in nodes if node["state"] == "leader")
    # All clocks advance by an hour for each snapshot, to stand for three hours of operation.
    hourly_ids = set()
    for hour in range(1, 4):
        hourly_ids.add(seal_version(cluster, hour)["snapshot_id"])
        for role in ("gateway", "metadata"):
            set_clocks(cluster, role, hour * 3600)
    true_offset = 3 * 3600
    cluster.set_clock_offset(leader, true_offset + leader_offset_seconds)
    for version in range(4, 10):
        set_clocks(cluster, "gateway", true_offset + step_seconds * (-1) ** version)
        seal_version(cluster, version)
    set_clocks(cluster, "gateway", true_offset)
    time.sleep(3)
    sealed_at = datetime.datetime.fromisoformat(seal_version(cluster, 10)["sealed_at"])
    error_seconds = sealed_at.timestamp() - time.time() - true_offset
    poll_until(lambda: hourly_ids - list_snapshot_ids(cluster), 12)
    deleted_ids = hourly_ids - list_snapshot_ids(cluster)
    check_condition(not deleted_ids and error_seconds < 60, f"{deleted_ids=}, {error_seconds=}")
