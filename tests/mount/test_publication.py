"""An unpublished snapshot opens only under its private name, and publication waits for mounts."""

import os
import tomllib
from concurrent.futures import ThreadPoolExecutor

import duckdb
from blake3 import blake3

from harness import wait_until
from tests.conftest import create_cluster_factory
from tests.mount.support import (
    create_random_table,
    get_counter,
    get_database_directory,
    measure_publication,
    publish_version,
)

DATABASE_ID = 1
# A mount that has fetched the pages waits this long for the kernel's cache.
PRELOAD_WAIT_SECONDS = 0.6


def compute_private_name(token, snapshot_id):
    text = f"{blake3(token.encode()).hexdigest()} {DATABASE_ID} {snapshot_id}"
    nonce = int.from_bytes(blake3(text.encode()).digest(8), "little")
    return f"{snapshot_id}~{nonce:x}"


def test_unpublished_snapshot_opens_only_under_its_private_name(start_cluster):
    cluster = start_cluster(publication_delay="5s")
    directory = get_database_directory(cluster)
    file_name = f"{cluster.endpoints.database}.duckdb"
    token = tomllib.loads((cluster.data_directory / "config/reader.toml").read_text())["token"]
    snapshot_id = publish_version(cluster, "versions", 1) + 1
    private_path = directory / "snapshots" / compute_private_name(token, snapshot_id) / file_name
    previous_nonce = compute_private_name(token, snapshot_id - 1).split("~")[1]
    other_names = [
        str(snapshot_id),
        f"{snapshot_id}~{previous_nonce}",
        compute_private_name("unknown token", snapshot_id),
    ]
    with ThreadPoolExecutor() as executor:
        publication = executor.submit(publish_version, cluster, "versions", 2)
        wait_until(private_path.exists, "the snapshot is committed")
        with duckdb.connect(private_path, read_only=True, config={"async_threads": 0}) as reader:
            assert reader.sql("FROM versions").fetchall() == [(2,)]
            assert not any((directory / "snapshots" / name).exists() for name in other_names)
            assert str(snapshot_id) not in os.listdir(directory / "snapshots")
            assert os.readlink(directory / "latest").startswith(f"snapshots/{snapshot_id - 1}")
            assert publication.result() == snapshot_id
    assert private_path.samefile(directory / "latest" / file_name)


def test_snapshot_is_prefetched_when_it_is_published(start_cluster):
    cluster = start_cluster("--readiness-timeout=10s", publication_delay=None)
    publish_version(cluster, "versions", 1)
    cluster.endpoints.get_database_path().open("rb").close()
    for seed in range(3):
        create_random_table(cluster, "events", 32, seed)
        snapshot_id = cluster.seal()
        assert get_counter(cluster, "mount_prefetched_snapshot_id") == snapshot_id


def count_data_fetches(cluster):
    series = 'pagelayer_mount_prefetch_step_seconds_count{step="data"}'
    return cluster.get_metrics("mount-0").get(series, 0)


def test_default_publication_waits_for_the_prefetch():
    """Each of three snapshots is prefetched, unless a server has waited its whole default time."""
    seeds = [0, 1, 2]
    while seeds:
        # The next publications do not wait for a mount that was late, so it is replaced.
        with create_cluster_factory() as start_cluster:
            cluster = start_cluster(publication_delay=None)
            publish_version(cluster, "versions", 1)
            cluster.endpoints.get_database_path().open("rb").close()
            while seeds:
                create_random_table(cluster, "events", 32, seeds.pop(0))
                fetch_count = count_data_fetches(cluster)
                with measure_publication(cluster) as publication:
                    prefetched_id = get_counter(cluster, "mount_prefetched_snapshot_id")
                if prefetched_id != publication.snapshot_id:
                    assert publication.has_reached_default_deadline() or (
                        count_data_fetches(cluster) > fetch_count
                        and publication.wait_seconds >= PRELOAD_WAIT_SECONDS
                    ), publication
                    break


def test_default_publication_waits_until_its_deadline_for_a_paused_mount(start_cluster):
    """A prefetch can end before a publication that does not wait. This one cannot."""
    cluster = start_cluster(publication_delay=None)
    publish_version(cluster, "versions", 1)
    cluster.endpoints.get_database_path().open("rb").close()
    create_random_table(cluster, "events", 32)
    cluster.pause_process("mount-0")
    try:
        with measure_publication(cluster) as publication:
            pass
    finally:
        cluster.resume_process("mount-0")
    assert publication.has_reached_default_deadline(), publication
