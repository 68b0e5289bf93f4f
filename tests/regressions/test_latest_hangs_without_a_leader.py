"""Without a metadata leader or a lease, each open of `latest` fails after the documented 15 s."""

import contextlib
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait

from harness import wait_until
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    pause_metadata_quorum,
)

MAX_WAIT_SECONDS = 25


def open_file(path):
    with contextlib.suppress(OSError):
        os.close(os.open(path, os.O_RDONLY))


def test_concurrent_opens_time_out(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1), lease_duration="3s")
    cluster.seal()
    path = cluster.endpoints.get_database_path()
    wait_until(path.exists, "the mount has a lease")
    with ThreadPoolExecutor(6) as executor, pause_metadata_quorum(cluster):
        # The lease expires.
        time.sleep(5)
        futures = [executor.submit(open_file, path) for _ in range(6)]
        waiting_count = len(wait(futures, MAX_WAIT_SECONDS).not_done)
    check_condition(waiting_count == 0, f"{waiting_count} opens wait after {MAX_WAIT_SECONDS} s")
