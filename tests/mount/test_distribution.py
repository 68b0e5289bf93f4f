"""Pages that reach the mounts before their seal, or through the peers because they are popular."""

from concurrent.futures import ThreadPoolExecutor

from harness import wait_until

from .support import create_random_table, get_counter, hash_export, hash_path, wait_for_prefetch


def start_following(cluster):
    """Opens a file on every mount, and returns the mounts' names once they know each other."""
    names = cluster.get_process_names("mount")
    for index in range(len(names)):
        hash_path(cluster.endpoints.get_database_path(mount_index=index))
    wait_until(
        lambda: all(get_counter(cluster, "mount_peers", name) == len(names) - 1 for name in names),
        "peers are known",
    )
    return names


def test_uploaded_pages_reach_every_mount_before_the_seal_also_after_a_failover(start_cluster):
    cluster = start_cluster(mounts=5, seal_interval="1h")
    names = start_following(cluster)
    for table_name in ["first", "second"]:
        published_hash = hash_path(cluster.endpoints.get_database_path())
        expected_counts = {
            name: get_counter(cluster, "mount_prefetched_uploads_total", name) + 32
            for name in names
        }
        # A commit of this size writes its blocks to the database file, without a checkpoint.
        create_random_table(cluster, table_name, 16, seed=len(table_name))
        wait_until(
            lambda expected_counts=expected_counts: all(
                get_counter(cluster, "mount_prefetched_uploads_total", name) >= count
                for name, count in expected_counts.items()
            ),
            "the mounts have fetched the uploaded pages",
        )
        assert hash_path(cluster.endpoints.get_database_path()) == published_hash
        snapshot_id = cluster.seal()
        expected_hash = hash_export(cluster, snapshot_id)
        for index, name in enumerate(names):
            wait_for_prefetch(cluster, snapshot_id, name)
            assert (
                hash_path(cluster.endpoints.get_database_path(snapshot_id, index)) == expected_hash
            )
        if table_name == "first":
            cluster.kill_process(f"gateway-{cluster.get_active_gateway_index()}")
            wait_for_prefetch(cluster, cluster.seal())


def test_old_pages_that_all_mounts_read_come_from_peers(start_cluster):
    cluster = start_cluster("--mount-arg=--prefetch-size=0", mounts=12, seal_interval="1h")
    create_random_table(cluster, "t", 4)
    snapshot_id = cluster.seal()
    cluster.execute("DROP TABLE t")
    cluster.seal()
    names = start_following(cluster)
    paths = [cluster.endpoints.get_database_path(snapshot_id, index) for index in range(12)]
    with ThreadPoolExecutor(12) as executor:
        assert set(executor.map(hash_path, paths)) == {hash_export(cluster, snapshot_id)}
    assert cluster.sum_metric("pagelayer_mount_referred_pages_total", *names) > 0
    assert cluster.sum_metric("pagelayer_mount_peer_pages_total", *names) > 0
