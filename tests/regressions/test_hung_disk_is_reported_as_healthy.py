"""When a storage disk hangs, `status` lists a problem, or other nodes take over its copies."""

import contextlib
import os
import time
from pathlib import Path

from harness import wait_until
from harness.storage import (
    wait_for_replication,
)
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_random_insert,
    list_problem_codes,
)

WRITE_CALLS = "pwrite64,pwritev,pwritev2,fsync,fdatasync"


def is_traced(process_id):
    paths = Path(f"/proc/{process_id}/task").glob("*/status")
    with contextlib.suppress(OSError):
        return all("TracerPid:\t0\n" not in path.read_text() for path in paths)


def test_hung_disk_is_reported_or_replaced(start_cluster):
    cluster = start_cluster(*create_arguments(), storage_nodes=4, rereplication_delay="3s")
    cluster.execute("CREATE TABLE events (value BIGINT)")
    cluster.seal()
    wait_for_replication(cluster)
    process_id = cluster.get_process("storage-1")["pid"]
    injection = ["-e", f"trace={WRITE_CALLS}", "-e", f"inject={WRITE_CALLS}:delay_enter=600s"]
    cluster.spawn_process(
        "strace", ["strace", "-f", "-qq", "-o", os.devnull, *injection, "-p", process_id]
    )
    wait_until(lambda: is_traced(process_id), "strace has attached")
    for seed in range(3):
        cluster.execute(create_random_insert(4, seed))
        cluster.seal()
    # A problem that lasts is still listed at the end of this time.
    time.sleep(25)
    codes = list_problem_codes(cluster)
    result = cluster.run_cli("verify", check=False)
    check_condition(codes or result.returncode == 0, f"{codes=}, {result.stdout} {result.stderr}")
