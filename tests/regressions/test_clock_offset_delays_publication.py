"""The wait for readers ends 12 s after a seal began, also if the gateway's clock is ahead."""

from harness import wait_until
from harness.query import QueryClient
from tests.mount.support import publish_version

READINESS_TIMEOUT_SECONDS = 10
CHECKPOINT_DELAY_SECONDS = 8


def sum_readiness_waits(cluster):
    return sum(
        cluster.sum_metric("pagelayer_metadata_readiness_wait_seconds_sum", name)
        for name in cluster.get_process_names("metadata")
    )


def test_slow_seal_shortens_the_wait_for_a_blocked_service(start_cluster):
    timeout = f"{READINESS_TIMEOUT_SECONDS}s"
    cluster = start_cluster(
        f"--readiness-timeout={timeout}", f"--query-arg=--warm-up-time={timeout}", mounts=2
    )
    publish_version(cluster, "t", 1)
    assert QueryClient(cluster).query_value("FROM t") == 1

    def is_service_awaited():
        publish_version(cluster, "t", 1)
        return cluster.sum_metric("pagelayer_query_warm_up_seconds_count", "query-0")

    wait_until(is_service_awaited, "the service prepares snapshots")
    gateway = cluster.get_active_gateway()
    cluster.set_clock_offset(gateway, 3600)
    directory = cluster.create_crash_point_directory(gateway)
    (directory / "seal.before_checkpoint.delay_seconds").write_text(str(CHECKPOINT_DELAY_SECONDS))
    previous_seconds = sum_readiness_waits(cluster)
    cluster.pause_process("mount-0")
    try:
        publish_version(cluster, "t", 2)
    finally:
        cluster.resume_process("mount-0")
    # A slower host shortens this wait further.
    assert sum_readiness_waits(cluster) - previous_seconds < READINESS_TIMEOUT_SECONDS - 1
