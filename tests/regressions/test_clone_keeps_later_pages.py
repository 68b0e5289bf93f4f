"""A clone of an early snapshot does not keep the pages of its parent's later, deleted snapshots."""

import contextlib
import time
from pathlib import Path

from tests.regressions.availability_support import (
    MEBIBYTE,
    check_condition,
    create_arguments,
    create_random_insert,
    poll_until,
)


def get_storage_bytes(cluster):
    byte_count = 0
    for name in cluster.get_process_names("storage"):
        for path in Path(cluster.get_process(name)["data_dir"]).rglob("*"):
            with contextlib.suppress(FileNotFoundError):
                byte_count += path.stat().st_blocks * 512
    return byte_count


def test_space_returns_after_later_snapshots_expire(start_cluster):
    cluster = start_cluster(*create_arguments(), retention="1s")
    cluster.execute("CREATE TABLE events (value BIGINT)", "INSERT INTO events VALUES (1)")
    cluster.run_cli("snapshot", "tag", cluster.seal(), "early")
    for seed in range(8):
        cluster.execute(create_random_insert(15, seed))
        cluster.run_cli("snapshot", "tag", cluster.seal(), f"load-{seed}")
    # Compaction merges the early layer with later ones.
    time.sleep(3)
    cluster.run_cli("clone", "early", "trial")
    cluster.run_cli("restore", "early")
    for tag in cluster.get_status()["tags"]:
        cluster.run_cli("snapshot", "untag", tag["name"])
    is_freed = poll_until(lambda: get_storage_bytes(cluster) < 60 * MEBIBYTE, 25)
    check_condition(is_freed, f"{get_storage_bytes(cluster) // MEBIBYTE} MiB for two rows")
