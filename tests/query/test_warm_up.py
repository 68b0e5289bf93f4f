"""A warm-up has a fixed end, and a service that cannot warm delays no publication."""

import contextlib

import psutil
import pytest

from harness import wait_until
from harness.query import QueryClient
from tests.conftest import create_cluster_factory
from tests.mount.support import publish_version

from .support import get_metric, list_engines, wait_for_engine_load


@pytest.fixture(scope="module")
def cluster():
    with create_cluster_factory() as start:
        cluster = start("--readiness-timeout=3s", "--query-arg=--engine-threads=2", mounts=2)
        publish_version(cluster, "t", 1)
        assert QueryClient(cluster).query_value("FROM t") == 1
        yield cluster


def is_warm_up_awaited(cluster):
    """Publishes a snapshot, and returns whether the service asked it to wait."""

    def get_counts():
        names = ["warm_up_seconds_count", "unawaited_warm_ups_total"]
        return [get_metric(cluster, name) for name in names]

    counts = get_counts()
    publish_version(cluster, "t", 1)
    wait_until(lambda: get_counts() != counts, "the service has prepared the snapshot")
    return get_counts()[1] == counts[1]


def test_query_that_has_become_endless_is_cancelled(cluster):
    publish_version(cluster, "limits", 1)
    sql = """WITH RECURSIVE counter(value) AS (
        SELECT 0::BIGINT UNION ALL SELECT value + 1 FROM counter WHERE value != (FROM limits)
    ) SELECT max(value) FROM counter"""
    assert QueryClient(cluster).query_value(sql) == 1
    publish_version(cluster, "limits", -1)
    wait_until(lambda: get_metric(cluster, "warm_up_timeouts_total"), "the warm-up is cancelled")
    wait_for_engine_load(cluster, is_busy=False)
    publish_version(cluster, "limits", 2)
    assert QueryClient(cluster).query_value(sql) == 2


def test_new_snapshot_takes_the_spare_engine_and_a_dead_spare_is_replaced(cluster):
    def list_spares():
        return set(cluster.get_process_tree("query-0")[1:]) - set(list_engines(cluster))

    def find_ready_spares():
        return get_metric(cluster, "spare_engines") and list_spares()

    for spare in wait_until(find_ready_spares, "a spare engine is ready"):
        # The list can include the exiting engine of a superseded snapshot.
        with contextlib.suppress(psutil.NoSuchProcess):
            spare.kill()
        wait_until(lambda spare=spare: not spare.is_running(), "the spare engine has exited")
    publish_version(cluster, "t", 2)
    assert QueryClient(cluster).query_value("FROM t") == 2
    spares = wait_until(find_ready_spares, "another spare engine is ready")
    publish_version(cluster, "t", 3)
    assert QueryClient(cluster).query_value("FROM t") == 3
    assert spares & set(list_engines(cluster))


def test_service_with_a_paused_mount_is_not_awaited(cluster):
    cluster.pause_process("mount-0")
    try:
        is_warm_up_awaited(cluster)
        assert not is_warm_up_awaited(cluster)
    finally:
        cluster.resume_process("mount-0")
    assert QueryClient(cluster).query_value("FROM t") == 1
    wait_until(lambda: is_warm_up_awaited(cluster), "the service is awaited again")


def test_overloaded_service_is_not_awaited(cluster):
    client = QueryClient(cluster)
    with contextlib.ExitStack() as stack:
        # Each has its own template, so the waiting ones are not known to be long.
        for index in range(40):
            sql = f"SELECT sum(hash(range)) AS total_{index} FROM range(1000000000000)"
            stack.callback(client.start_request(sql).close)
        wait_until(lambda: not is_warm_up_awaited(cluster), "the service is not awaited")


def test_warm_up_time_also_limits_the_wait_for_a_blocked_open(start_cluster):
    cluster = start_cluster("--readiness-timeout=10s", "--query-arg=--warm-up-time=4s", mounts=2)
    publish_version(cluster, "t", 1)
    assert QueryClient(cluster).query_value("FROM t") == 1
    wait_until(lambda: is_warm_up_awaited(cluster), "the service is awaited")
    previous_seconds = get_metric(cluster, "warm_up_seconds_sum")
    cluster.pause_process("mount-0")
    try:
        assert is_warm_up_awaited(cluster)
    finally:
        cluster.resume_process("mount-0")
    # Only a timer ends this wait. The margin is for its wake-up on a busy host.
    assert 4 <= get_metric(cluster, "warm_up_seconds_sum") - previous_seconds < 6.9
