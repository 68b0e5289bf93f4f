"""A mount that takes over from a killed one serves its open files while their lease lives, and
shares pages.
"""

import contextlib
import os
import time
from pathlib import Path

import duckdb
import numpy as np

from harness.membership import reserve_address
from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    check_condition,
    create_arguments,
    get_peak_memory,
    pause_metadata_quorum,
    poll_until,
    set_argument,
)
from tests.regressions.nodes_support import wait_until_ready


@contextlib.contextmanager
def open_latest(cluster):
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    cluster.seal()
    descriptor = os.open(cluster.endpoints.get_database_path(), os.O_RDONLY)
    try:
        yield descriptor
    finally:
        with contextlib.suppress(OSError):
            os.close(descriptor)


def check_file_is_readable(descriptor):
    try:
        result = os.pread(descriptor, 4, 8)
    except OSError as error:
        result = error
    check_condition(result == b"DUCK", result)


def test_takeover_during_a_metadata_outage(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1), lease_duration="5m")
    with open_latest(cluster) as descriptor:
        with pause_metadata_quorum(cluster):
            cluster.kill_process("mount-0", descendants=False)
            cluster.restart_process("mount-0")
            time.sleep(36)
        wait_until_ready(cluster, "mount-0")
        check_file_is_readable(descriptor)


def test_takeover_within_the_granted_lease(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1), lease_duration="5m")
    path = Path(cluster.description["config"]).with_name("reader.toml")
    assert 'lease_duration = "5m"' in path.read_text()
    path.write_text(path.read_text().replace('lease_duration = "5m"', 'lease_duration = "3s"'))
    cluster.terminate_process("mount-0")
    cluster.restart_process("mount-0")
    wait_until_ready(cluster, "mount-0")
    with open_latest(cluster) as descriptor:
        descendants = cluster.get_process_tree("mount-0")[1:]
        cluster.kill_process("mount-0", descendants=False)
        poll_until(lambda: not any(get_peak_memory(process.pid) for process in descendants), 15)
        leases = cluster.run_cli_json("lease", "list")
        assert max(lease["expires_in_seconds"] for lease in leases) > 200
        cluster.restart_process("mount-0")
        wait_until_ready(cluster, "mount-0")
        check_file_is_readable(descriptor)


def test_mounts_share_pages_after_a_takeover_on_another_port(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=6))
    names = cluster.get_process_names("mount")

    def write_and_read(seed):
        """Returns the counts of pages that came from storage nodes and from peers."""
        metrics = ["pagelayer_mount_storage_pages_total", "pagelayer_mount_peer_pages_total"]
        initial_counts = np.array([cluster.sum_metric(metric, *names) for metric in metrics])
        cluster.execute(
            f"CREATE OR REPLACE TABLE events AS SELECT hash(i, {seed}) AS value"
            " FROM range(2000000) t(i)"
        )
        cluster.seal()
        for index in range(len(names)):
            path = cluster.endpoints.get_database_path(mount_index=index)
            with duckdb.connect(path, read_only=True, config=EMBEDDED_CONFIG) as connection:
                connection.execute("SELECT bit_xor(value) FROM events").fetchall()
        return np.array([cluster.sum_metric(metric, *names) for metric in metrics]) - initial_counts

    write_and_read(0)
    for name in names:
        set_argument(cluster, name, "--listen", reserve_address())
        cluster.kill_process(name, descendants=False)
        cluster.restart_process(name)
        wait_until_ready(cluster, name)
    for seed in range(1, 9):
        storage_count, peer_count = write_and_read(seed)
        if peer_count > storage_count / 2:
            break
        time.sleep(1)
    check_condition(peer_count > storage_count / 2, f"{storage_count=}, {peer_count=}")
