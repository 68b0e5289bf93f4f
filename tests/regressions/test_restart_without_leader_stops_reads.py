"""An open file stays readable while the storage nodes restart without a metadata leader."""

import os
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.regressions.availability_support import CheckError, check_condition, create_arguments
from tests.regressions.nodes_support import create_events, wait_until_ready


@pytest.mark.xfail(strict=True, raises=CheckError, reason="storage nodes persist no tokens")
def test_open_file_is_read(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    create_events(cluster, 4_000_000)
    cluster.restart_process("mount-0")  # Empties its cache.
    wait_until_ready(cluster, "mount-0")
    metadata_names = cluster.get_process_names("metadata")[:2]
    with open(cluster.endpoints.get_database_path(), "rb", 0) as file, ThreadPoolExecutor() as pool:
        for name in metadata_names:
            cluster.kill_process(name)
        for index in range(3):
            cluster.restart_process(f"storage-{index}")
        future = pool.submit(os.pread, file.fileno(), 8 << 20, 16 << 20)
        is_done = bool(wait([future], 10).done)
        for name in metadata_names:
            cluster.restart_process(name)
        assert len(future.result()) == 8 << 20
    check_condition(is_done, "the read waited for the metadata nodes")
