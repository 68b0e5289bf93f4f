"""After a lost lease, a new connection to `snapshots/<id>` works beside the old connection."""

import contextlib
import os

import duckdb
import pytest

from harness import wait_until
from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    CheckError,
    check_condition,
    create_arguments,
)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="DuckDB reuses the instance of a path")
def test_new_connection_reads(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1), lease_duration="4s")
    cluster.execute("CREATE TABLE events AS SELECT hash(i) AS value FROM range(1000000) t(i)")
    path = cluster.endpoints.get_database_path(cluster.seal())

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
        try:
            with duckdb.connect(path, read_only=True, config=EMBEDDED_CONFIG) as connection:
                connection.execute("SELECT bit_xor(value) FROM events").fetchall()
        except duckdb.IOException as error:
            check_condition(False, error)
