"""`DROP INDEX` succeeds at the limit of temporary indexes, and the table's rows stay available.

DuckDB releases a temporary index only with its table.
"""

import contextlib

import pytest
from adbc_driver_manager import Error

from tests.regressions.test_growing_index_halts_the_database import start_with_tables

BATCH_SIZE = 10_000
# Their index exceeds three quarters of 64 MB.
ROW_COUNT = 420_000


def fill_indexed_table(cursor):
    cursor.execute("CREATE TEMPORARY TABLE staged (id TEXT); CREATE INDEX ids ON staged (id)")
    with contextlib.suppress(Error):
        for start in range(0, ROW_COUNT, BATCH_SIZE):
            source = f"range({start}, {start + BATCH_SIZE})"
            cursor.execute(f"INSERT INTO staged SELECT sha256(range::TEXT) FROM {source}")


def test_drop_index_succeeds_at_the_limit(start_cluster):
    cluster = start_with_tables(start_cluster, "64MB", "id TEXT")
    with cluster.connect_writer() as connection, connection.cursor() as cursor:
        fill_indexed_table(cursor)
        with pytest.raises(Error, match="DROP INDEX releases nothing"):
            cursor.execute("INSERT INTO staged VALUES ('last')")
        cursor.execute("DROP INDEX ids")
        cursor.execute("CREATE TEMPORARY TABLE copy AS FROM staged; DROP TABLE staged")
        cursor.execute("INSERT INTO copy VALUES ('last')")
