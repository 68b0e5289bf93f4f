"""After a lost lease, a new connection can spill while the process has stale files open."""

import contextlib
import os

import duckdb

from harness import wait_until
from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    check_condition,
    create_arguments,
    list_log_lines,
)

SPILLING_QUERY = "SELECT count(*) FROM (SELECT DISTINCT value, r FROM events, range(12) t(r))"
# The mount iterates over open files in hash order, so one stale file is often not selected.
STALE_FILE_COUNT = 300


def test_new_connection_spills(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1), lease_duration="8s")
    cluster.execute("CREATE TABLE events AS SELECT hash(i) AS value FROM range(1000000) t(i)")
    cluster.seal()
    path = cluster.endpoints.get_database_path()
    path.open("rb").close()

    def list_lease_ids():
        return {lease["lease_id"] for lease in cluster.run_cli_json("lease", "list")}

    def has_new_lease():
        with contextlib.suppress(OSError):
            os.close(os.open(path, os.O_RDONLY))
            return list_lease_ids() - {lease_id}

    with contextlib.ExitStack() as stack:
        for _ in range(STALE_FILE_COUNT):
            stack.enter_context(path.open("rb"))
        (lease_id,) = list_lease_ids()
        cluster.run_cli("lease", "revoke", lease_id)
        wait_until(has_new_lease, "the mount has a new lease")
        config, error = {**EMBEDDED_CONFIG, "memory_limit": "100MB"}, None
        with duckdb.connect(path, read_only=True, config=config) as connection:
            try:
                connection.execute(SPILLING_QUERY).fetchall()
            except duckdb.Error as query_error:
                error = query_error
    check_condition(error is None, (error, list_log_lines(cluster, "mount", "refusing")))
