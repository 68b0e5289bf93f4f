"""With a late gateway clock, a seal after an election keeps the snapshot of a past time."""

import datetime
import time

from tests.regressions.availability_support import check_condition, create_arguments
from tests.regressions.nodes_support import wait_until_ready
from tests.regressions.test_late_clock_changes_past_times import (
    get_current_time,
    seal_version,
    set_gateway_clocks,
)


def test_past_time_keeps_its_snapshot(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    seal_version(cluster, 0)
    time.sleep(20)
    past_time = get_current_time()
    assert cluster.query("FROM versions", f"at/{past_time}") == [(0,)]
    leader = cluster.get_status()["metadata_leader"]
    cluster.restart_process(leader)
    wait_until_ready(cluster, leader)
    set_gateway_clocks(cluster, -3600)
    sealed_times = [seal_version(cluster, version)["sealed_at"] for version in (1, 2)]
    set_gateway_clocks(cluster, 0)
    seal_version(cluster, 3)
    rows = cluster.query("FROM versions", f"at/{past_time[:-1]}0Z")
    check_condition(rows == [(0,)], (rows, past_time, sealed_times))


def get_time_error_seconds(report):
    return datetime.datetime.fromisoformat(report["sealed_at"]).timestamp() - time.time()


def test_new_leader_that_is_ahead_is_outvoted(start_cluster):
    cluster = start_cluster(*create_arguments())
    seal_version(cluster, 0)
    leader = cluster.get_status()["metadata_leader"]
    cluster.restart_process(leader)
    wait_until_ready(cluster, leader)
    cluster.set_clock_offset(cluster.get_status()["metadata_leader"], 30 * 86400)
    set_gateway_clocks(cluster, -3600)
    assert abs(get_time_error_seconds(seal_version(cluster, 1))) < 600


def test_majority_that_is_ahead_is_bounded_by_the_monotonic_age(start_cluster):
    cluster = start_cluster(*create_arguments())
    for version in range(3):
        seal_version(cluster, version)
    for name in cluster.get_process_names("metadata"):
        cluster.set_clock_offset(name, 30 * 86400)
    set_gateway_clocks(cluster, -3600)
    assert abs(get_time_error_seconds(seal_version(cluster, 3))) < 600
