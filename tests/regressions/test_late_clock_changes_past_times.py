"""A seal while the gateway's clock is behind does not change the snapshot of a past time."""

import datetime

import pytest

from harness import wait_until
from tests.regressions.availability_support import create_arguments


def get_current_time():
    return datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def seal_version(cluster, version):
    cluster.execute(f"CREATE OR REPLACE TABLE versions AS SELECT {version} AS version")
    return cluster.run_cli_json("seal")


def set_gateway_clocks(cluster, offset_seconds):
    for name in cluster.get_process_names("gateway"):
        cluster.set_clock_offset(name, offset_seconds)


@pytest.mark.parametrize("is_restored", [False, True])
def test_past_times_keep_their_snapshots(start_cluster, is_restored):
    cluster = start_cluster(*create_arguments(mounts=1))
    first_id, times = seal_version(cluster, 0)["snapshot_id"], [get_current_time()]
    seal_version(cluster, 1)
    times.append(get_current_time())
    set_gateway_clocks(cluster, -3600)
    if is_restored:
        cluster.run_cli("restore", first_id)
    reports = [seal_version(cluster, version) for version in (2, 3)]
    set_gateway_clocks(cluster, 0)
    seal_version(cluster, 4)
    times += [report["sealed_at"] for report in reports]
    versions = [cluster.query("FROM versions", f"at/{time}")[0][0] for time in times]
    assert versions == [0, 1, 2, 3]


def test_clock_that_was_ahead_does_not_move_later_seals(start_cluster):
    cluster = start_cluster(*create_arguments())
    set_gateway_clocks(cluster, 3600)
    seal_version(cluster, 0)
    set_gateway_clocks(cluster, 0)
    assert seal_version(cluster, 1)["sealed_at"] < get_current_time()


def test_failover_with_late_clocks_does_not_restart_the_seal_interval(start_cluster):
    cluster = start_cluster(*create_arguments(), seal_interval="30m")
    seal_version(cluster, 0)
    set_gateway_clocks(cluster, -3600)
    snapshot_id = seal_version(cluster, 1)["snapshot_id"]
    cluster.execute("INSERT INTO versions VALUES (2)")
    cluster.kill_process(cluster.get_active_gateway())
    wait_until(lambda: cluster.get_status()["latest_snapshot_id"] > snapshot_id, "it seals", 30)
