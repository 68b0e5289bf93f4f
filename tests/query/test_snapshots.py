"""P3, P4 and I12 through the query service."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.query import QueryClient
from tests.conftest import create_cluster_factory
from tests.mount.support import measure_publication, publish_version, wait_until_deleted

from .support import get_error, get_metric, list_engines

DEFAULT_WARM_UP_SECONDS = 0.5
MAX_WARMED_QUERY_SECONDS = 1


def test_new_snapshot_is_warm_and_visible_once_sealed(start_cluster):
    cluster = start_cluster("--readiness-timeout=10s", "--query-arg=--warm-up-time=10s")
    client = QueryClient(cluster)
    for version in range(5):
        snapshot_id = publish_version(cluster, "t", version)
        assert client.query_value("FROM t") == version
        assert client.send("FROM t")["snapshot_id"] == snapshot_id
    assert get_metric(cluster, "cache_misses_total") == 1


def test_default_publication_waits_for_the_warm_up():
    """Each of four snapshots is warm, unless a server has waited for its whole default time."""
    versions = [1, 2, 3, 4]
    while versions:
        # The next publications do not wait for a service that was late, so it is replaced.
        with create_cluster_factory() as start_cluster:
            cluster = start_cluster()
            client = QueryClient(cluster)
            publish_version(cluster, "t", 0)
            started_at = time.monotonic()
            assert client.query_value("FROM t") == 0
            is_long_query = time.monotonic() - started_at > MAX_WARMED_QUERY_SECONDS
            while versions:
                version = versions.pop(0)
                cluster.execute(f"CREATE OR REPLACE TABLE t AS SELECT {version} AS version")
                initial_seconds = get_metric(cluster, "warm_up_seconds_sum")
                with measure_publication(cluster) as publication:
                    assert client.query_value("FROM t") == version
                if get_metric(cluster, "cache_misses_total") > 1:
                    warm_up_seconds = get_metric(cluster, "warm_up_seconds_sum") - initial_seconds
                    assert (
                        warm_up_seconds >= DEFAULT_WARM_UP_SECONDS
                        or publication.has_reached_default_deadline()
                        or is_long_query
                    ), (warm_up_seconds, publication)
                    break


def test_warmed_engine_serves_at_the_normal_priority(cluster):
    client = QueryClient(cluster)
    for version in range(2):
        publish_version(cluster, "t", version)
        assert client.query_value("FROM t") == version
    engine = max(list_engines(cluster), key=lambda process: process.create_time())

    def list_priorities():
        return {os.getpriority(os.PRIO_PROCESS, thread.id) for thread in engine.threads()}

    wait_until(lambda: list_priorities() == {os.nice(0)}, "the priority is restored")


@pytest.mark.parametrize("is_buffered", [False, True])
def test_engine_reads_with_direct_io_by_default(start_cluster, is_buffered):
    cluster = start_cluster(*["--query-arg=--buffered-io"] * is_buffered)
    publish_version(cluster, "t", 1)
    assert QueryClient(cluster).query_value("FROM t") == 1
    (engine,) = list_engines(cluster)
    (file,) = (file for file in engine.open_files() if file.path.endswith(".duckdb"))
    assert bool(file.flags & os.O_DIRECT) != is_buffered


def test_id_tag_and_time_select_a_snapshot(start_cluster):
    cluster = start_cluster("--query-arg=--max-engines=3")
    snapshot_ids = [publish_version(cluster, "t", version) for version in range(5)]
    cluster.run_cli("snapshot", "tag", snapshot_ids[1], "release")
    sealed_at = {entry["snapshot_id"]: entry["sealed_at"] for entry in cluster.list_snapshots()}
    session = QueryClient(cluster, has_session=True)
    assert [session.query_value("FROM t", item) for item in snapshot_ids] == list(range(5))
    assert get_metric(cluster, "engines") <= 3
    assert session.query_value("FROM t", sealed_at[snapshot_ids[2]]) == 2
    session.send("SET snapshot = 'release'")
    assert get_error(session, "SET snapshot = 'missing'").startswith("400: ")
    assert session.query_value("FROM t") == 1
    assert session.query_value("RESET snapshot; FROM t") == 4


def test_warmed_snapshot_is_not_served_before_its_publication(start_cluster):
    cluster = start_cluster(publication_delay="5s")
    client = QueryClient(cluster)
    published_id = client.send("SELECT 1")["snapshot_id"]
    with ThreadPoolExecutor() as executor:
        publication = executor.submit(publish_version, cluster, "t", 1)
        wait_until(lambda: get_metric(cluster, "warm_up_seconds_count"), "the snapshot is warm")
        assert get_error(client, "SELECT 1", published_id + 1).startswith("400: ")
        assert client.send("SELECT 1")["snapshot_id"] == published_id
        assert publication.result() == published_id + 1


def test_transaction_pins_its_snapshot(start_cluster):
    cluster = start_cluster(retention="0s")
    pinned_id = publish_version(cluster, "t", 1)
    session = QueryClient(cluster, has_session=True)
    session.send("BEGIN; SELECT 1")
    unpinned_id = publish_version(cluster, "t", 2)
    publish_version(cluster, "t", 3)
    wait_until_deleted(cluster, unpinned_id)
    assert session.query_value("FROM t") == 1
    session.send("COMMIT")
    wait_until_deleted(cluster, pinned_id)
    assert "no longer retained" in get_error(session, "FROM t", pinned_id)


def test_paused_mount_does_not_block_the_statement_timeout(start_cluster):
    cluster = start_cluster("--query-arg=--statement-timeout=2s", lease_duration="4s")
    publish_version(cluster, "t", 1)
    client = QueryClient(cluster)
    wait_until(lambda: not get_error(client, "FROM t"), "the result is cached")
    cluster.pause_process("mount-0")
    wait_until(lambda: get_error(client, "FROM t"), "the lease has expired")
    with ThreadPoolExecutor(64) as executor:
        errors = list(executor.map(lambda _: get_error(client, "FROM t"), range(64)))
    assert all("statement timeout" in error for error in errors)
    cluster.resume_process("mount-0")
    wait_until(lambda: not get_error(client, "FROM t"), "the service answers again")


def test_expired_lease_fails_a_held_snapshot_and_its_cached_results(start_cluster):
    cluster = start_cluster(lease_duration="4s")
    publish_version(cluster, "t", 1)
    session = QueryClient(cluster, has_session=True)
    assert session.query_value("BEGIN; FROM t") == 1
    (lease,) = cluster.run_cli_json("lease", "list")
    cluster.run_cli("lease", "revoke", lease["lease_id"])
    error = wait_until(lambda: get_error(session, "FROM t"), "the cached query fails")
    assert "its lease expired" in error
    assert QueryClient(cluster).query_value("FROM t WHERE true") == 1
    assert "its lease expired" in get_error(session, "FROM t")
    assert session.query_value("ROLLBACK; FROM t") == 1


def test_restarted_mount_replaces_the_open_files(start_cluster):
    cluster = start_cluster(lease_duration="10m")
    publish_version(cluster, "t", 1)
    session = QueryClient(cluster, has_session=True)
    assert session.query_value("BEGIN; FROM t") == 1
    cluster.restart_process("mount-0")
    error = wait_until(lambda: get_error(session, "FROM t"), "the held snapshot fails")
    assert "the mount stopped" in error
    assert session.query_value("ROLLBACK; FROM t WHERE true") == 1
