"""DuckDB 1.5 can open a database of storage version 1.5 after any ingest that was accepted."""

import pagelayer
import pandas
import pyarrow
import pytest
from adbc_driver_manager import Error

from harness import run_python
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    import_database,
)

READ_TABLE = """
import duckdb, sys
try:
    print(duckdb.connect(sys.argv[1], read_only=True).execute("FROM shipments").fetchall())
except duckdb.Error as error:
    print(error)
"""


def test_ingest_of_nanosecond_timestamps_with_a_time_zone(start_cluster):
    cluster = start_cluster(*create_arguments("--storage-version=v1.5.0", mounts=1))
    frame = pandas.DataFrame(
        {"time": pandas.Series(["2027-01-08 06:00:00"], dtype="datetime64[ns, UTC]")}
    )
    with pagelayer.Writer(list(cluster.endpoints.flight_uris), cluster.endpoints.token) as writer:
        writer.execute("CREATE TABLE shipments AS SELECT 1 AS id")
        writer.ingest("microseconds", frame, mode="create")
        with pytest.raises(Error, match="could then not open it"):
            writer.ingest("events", frame + pandas.Timedelta(1, "ns"), mode="create")
        for sql in [
            "CREATE TABLE times (times TIMESTAMPTZ_NS[])",
            "CREATE TABLE times AS PIVOT (SELECT now()::TIMESTAMPTZ_NS AS time, 1 AS id) ON id",
            "CREATE VIEW times AS SELECT now()::TIMESTAMPTZ_NS",
            "ALTER TABLE shipments ADD COLUMN time TIMESTAMPTZ_NS",
        ]:
            with pytest.raises(Error, match="could then not open it"):
                writer.execute(sql)
        with pytest.raises(Error, match="could then not open it"):
            writer.execute("CREATE TABLE times AS SELECT ? AS time", pyarrow.table(frame))
        writer.execute("CREATE TEMPORARY TABLE staged (time TIMESTAMPTZ_NS)")
        writer.execute("CREATE TABLE events (time TIMESTAMPTZ)")
        writer.ingest("events", frame, mode="create_append")
    path = cluster.endpoints.get_database_path(cluster.seal())
    output = run_python(READ_TABLE, path, duckdb_version="1.5.6").strip()
    check_condition(output == "[(1,)]", output)


def test_file_that_has_the_type_accepts_more_of_it(start_cluster):
    cluster = start_cluster(*create_arguments())
    import_database(
        cluster, "CREATE TABLE events (time TIMESTAMPTZ_NS)", "STORAGE_VERSION 'v1.5.0'"
    )
    create_gateway_client(cluster).execute("CREATE OR REPLACE TABLE events AS FROM events")
    snapshot_id = cluster.seal()
    cluster.run_cli("table", "restore", "events", "--from", snapshot_id)
