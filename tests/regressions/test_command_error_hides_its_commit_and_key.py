"""A command that may have committed completes, or says so in its error."""

import contextlib
import subprocess
from concurrent.futures import ThreadPoolExecutor

from adbc_driver_manager import Error

from harness import wait_until
from harness.tools import get_binary_path
from tests.regressions.guard_support import (
    execute,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    check_one_of,
    check_outcome,
)
from tests.regressions.test_table_restore_outlives_its_command import list_restores


def test_load_with_a_full_output_disk_reports_what_it_stored(shared_cluster, table_name, tmp_path):
    paths = [tmp_path / f"{index}.csv" for index in range(2)]
    for index, path in enumerate(paths):
        path.write_text(f"id\n{index}\n")
    shared_cluster.execute(f"CREATE TABLE {table_name} (id BIGINT)")
    command = [get_binary_path(), "--config", shared_cluster.description["config"], "load"]
    with open("/dev/full", "w") as output:
        result = subprocess.run(
            [*command, table_name, *paths],
            stdout=output,
            stderr=subprocess.PIPE,
            text=True,
            timeout=120,
        )
    rows = shared_cluster.execute(f"FROM {table_name}")
    is_reported = any(
        word in result.stderr for word in ["--idempotency-key", "loaded", "committed"]
    )
    is_correct = len(rows) == 2 if result.returncode == 0 else is_reported or not rows
    check_outcome(is_correct, (rows, result.stderr))


def test_waiting_table_restore_is_retried_in_a_failover(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    command = ["table", "restore", "events", "--from", cluster.seal()]
    cluster.execute("INSERT INTO events VALUES (2)")
    connection = cluster.connect_writer(autocommit=False)
    execute(connection, "UPDATE events SET id = 3")
    with ThreadPoolExecutor() as pool:
        restore = pool.submit(cluster.run_cli, *command, check=False)
        wait_until(
            lambda: any(item["blocked_by"] for item in list_restores(cluster)),
            "the restore waits for the lock",
        )
        cluster.terminate_process(cluster.get_active_gateway())
        result = restore.result()
    with contextlib.suppress(Error):
        connection.close()
    check_outcome(result.returncode == 0, result.stderr)
    check_one_of(cluster.execute("FROM events"), [(1,)])
