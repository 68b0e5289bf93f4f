"""The index of one session's temporary table does not stop other clients' writes."""

import contextlib

import pytest
from adbc_driver_manager import Error

from tests.regressions.recover_support import call_gateway
from tests.regressions.test_growing_index_halts_the_database import format_insert, start_with_tables

BATCH_SIZE = 20_000


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a temporary index can exceed the memory limit"
)
def test_keyed_write_succeeds_beside_a_large_temporary_index(start_cluster):
    cluster = start_with_tables(start_cluster, "64MB", "id TEXT PRIMARY KEY")
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        cursor.execute("CREATE TEMPORARY TABLE parcels (id TEXT PRIMARY KEY)")
        cursor.fetchall()
        # The gateway may refuse the temporary table's rows.
        with contextlib.suppress(Error):
            for start in range(0, 800_000, BATCH_SIZE):
                cursor.execute(format_insert(start, BATCH_SIZE))
                cursor.fetchall()
        cluster.seal()
        _, _, reply = call_gateway(cluster, "/v1/sql", format_insert(0, 1))
        assert "error" not in reply, reply
