"""After a lost lease a new connection works, also while the old connection is still open."""

import contextlib
import os

import duckdb
import pytest

from harness import wait_until
from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    check_condition,
    create_arguments,
)
from tests.regressions.nodes_support import wait_until_ready


@pytest.mark.parametrize("takeover_count", [0, 2])
def test_new_connection_to_a_tag_reads(start_cluster, takeover_count):
    cluster = start_cluster(*create_arguments(mounts=1), lease_duration="4s")
    cluster.execute("CREATE TABLE events AS SELECT hash(i) AS value FROM range(1000000) t(i)")
    cluster.run_cli("snapshot", "tag", cluster.seal(), "month-end")
    path = cluster.endpoints.get_database_path("tags/month-end")
    wait_until(path.exists, "the mount has the tag")

    def list_lease_ids():
        return {lease["lease_id"] for lease in cluster.run_cli_json("lease", "list")}

    def has_new_lease():
        with contextlib.suppress(OSError):
            os.close(os.open(path, os.O_RDONLY))
            return list_lease_ids() - {lease_id}

    with duckdb.connect(path, read_only=True, config=EMBEDDED_CONFIG):
        (lease_id,) = list_lease_ids()
        cluster.run_cli("lease", "revoke", lease_id)
        wait_until(has_new_lease, "the mount has a new lease")
        for _ in range(takeover_count):
            cluster.kill_process("mount-0", descendants=False)
            cluster.restart_process("mount-0")
            wait_until_ready(cluster, "mount-0")
        error = None
        try:
            with duckdb.connect(path, read_only=True, config=EMBEDDED_CONFIG) as connection:
                connection.execute("SELECT bit_xor(value) FROM events").fetchall()
        except duckdb.IOException as read_error:
            error = read_error
    check_condition(error is None, error)
