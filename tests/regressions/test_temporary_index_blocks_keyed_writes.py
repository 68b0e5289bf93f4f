"""The index of one session's temporary table does not stop other clients' writes."""

import contextlib

import pytest
from adbc_driver_manager import Error

from tests.regressions.recover_support import call_gateway
from tests.regressions.test_growing_index_halts_the_database import format_insert, start_with_tables

BATCH_SIZE = 20_000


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


@pytest.mark.parametrize(
    "statement",
    ["CREATE INDEX ids{index} ON t{index} (id)", "ALTER TABLE t{index} ADD PRIMARY KEY (id)"],
)
def test_keyed_write_succeeds_after_definitions_of_temporary_indexes(start_cluster, statement):
    cluster = start_with_tables(start_cluster, "64MB", "id TEXT PRIMARY KEY")
    rows = f"SELECT sha256(range::TEXT) AS id FROM range({3 * BATCH_SIZE})"
    with cluster.connect_writer() as connection:
        with pytest.raises(Error, match="indexed temporary tables"):
            for index in range(40):
                connection.execute(f"CREATE TEMPORARY TABLE t{index} AS {rows}").close()
                sql = statement.format(index=index)
                connection.execute(sql).close()
        _, _, reply = call_gateway(cluster, "/v1/sql", format_insert(0, 1))
        assert "error" not in reply, reply
        connection.execute("DROP TABLE t0").close()
