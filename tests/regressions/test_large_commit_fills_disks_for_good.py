"""A write whose commit and checkpoint exceed the free space leaves the database writable."""

import contextlib

import pytest
from adbc_driver_manager import Error

from harness import wait_until
from harness.storage import move_to_small_disk
from harness.tools import get_binary_path
from tests.regressions.nodes_support import SERVERS_ONLY, create_events


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the reserve ignores the WAL, and the pages that the next checkpoint writes",
)
def test_table_can_be_dropped_after_a_large_update(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-threads=2", retention="1s", **SERVERS_ONLY)
    for name in cluster.get_process_names("storage"):
        move_to_small_disk(cluster, name)
    create_events(cluster, 11_000_000)
    # A refusal is correct too.
    with contextlib.suppress(Error):
        cluster.execute("UPDATE events SET id = hash(id)")

    command = [get_binary_path(), "--config", cluster.description["config"], "seal"]
    seal_process = cluster.spawn_process("seal", command)

    def is_disk_full():
        result = cluster.run_cli("sql", "CREATE OR REPLACE TABLE probe (id INTEGER)", check=False)
        return "disks are full" in result.stderr

    wait_until(lambda: seal_process.poll() is not None or is_disk_full(), "the seal ends or stalls")
    result = cluster.run_cli("sql", "DROP TABLE events", check=False)
    assert result.returncode == 0, result.stderr
