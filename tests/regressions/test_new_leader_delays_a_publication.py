"""The wait for readers ends 12 s after a seal began, also after an election during that seal."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.query import QueryClient
from tests.mount.support import publish_version
from tests.regressions.availability_support import CheckError, check_condition

CHECKPOINT_DELAY_SECONDS = 12
LEADER_KILL_DELAY_SECONDS = 6


# Not strict: the service must report to the new leader before the seal ends.
@pytest.mark.xfail(strict=False, raises=CheckError, reason="the leader lacks the earlier reports")
def test_old_seal_does_not_wait_for_a_blocked_service(start_cluster):
    cluster = start_cluster("--readiness-timeout=5s", "--query-arg=--warm-up-time=10s", mounts=2)
    publish_version(cluster, "t", 1)
    assert QueryClient(cluster).query_value("FROM t") == 1

    def is_service_awaited():
        publish_version(cluster, "t", 1)
        return cluster.sum_metric("pagelayer_query_warm_up_seconds_count", "query-0")

    wait_until(is_service_awaited, "the service prepares snapshots")
    gateway, leader = cluster.get_active_gateway(), cluster.get_status()["metadata_leader"]
    followers = set(cluster.get_process_names("metadata")) - {leader}

    def sum_readiness_waits():
        metric_name = "pagelayer_metadata_readiness_wait_seconds_sum"
        return sum(cluster.sum_metric(metric_name, name) for name in followers)

    cluster.set_clock_offset(gateway, 3600)
    directory = cluster.create_crash_point_directory(gateway)
    (directory / "seal.before_checkpoint.delay_seconds").write_text(str(CHECKPOINT_DELAY_SECONDS))
    previous_seconds = sum_readiness_waits()
    cluster.pause_process("mount-0")
    try:
        with ThreadPoolExecutor() as pool:
            publication = pool.submit(publish_version, cluster, "t", 2)
            time.sleep(LEADER_KILL_DELAY_SECONDS)
            cluster.kill_process(leader)
            publication.result()
    finally:
        cluster.resume_process("mount-0")
    wait_seconds = sum_readiness_waits() - previous_seconds
    check_condition(wait_seconds < 2, wait_seconds)
