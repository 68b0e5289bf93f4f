"""DuckDB 1.5 can open a database of storage version 1.5 after any ingest that was accepted."""

import contextlib

import pagelayer
import pandas
import pytest
from adbc_driver_manager import Error

from harness import run_python
from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
)

READ_TABLE = """
import duckdb, sys
try:
    print(duckdb.connect(sys.argv[1], read_only=True).execute("FROM shipments").fetchall())
except duckdb.Error as error:
    print(error)
"""


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the ingest creates a TIMESTAMPTZ_NS column"
)
def test_ingest_of_nanosecond_timestamps_with_a_time_zone(start_cluster):
    cluster = start_cluster(*create_arguments("--storage-version=v1.5.0", mounts=1))
    frame = pandas.DataFrame(
        {"time": pandas.Series(["2027-01-08 06:00:00"], dtype="datetime64[ns, UTC]")}
    )
    with pagelayer.Writer(list(cluster.endpoints.flight_uris), cluster.endpoints.token) as writer:
        writer.execute("CREATE TABLE shipments AS SELECT 1 AS id")
        with contextlib.suppress(Error):
            writer.ingest("events", frame, mode="create")
    path = cluster.endpoints.get_database_path(cluster.seal())
    output = run_python(READ_TABLE, path, duckdb_version="1.5.6").strip()
    check_condition(output == "[(1,)]", output)
