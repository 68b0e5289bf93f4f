"""A cast of a TIMESTAMPTZ_NS to a coarser type gives the nearest value."""

import duckdb
import pyarrow as pa
import pytest

SECOND_NANOSECONDS = 1_781_130_600 * 10**9


def ingest_as_milliseconds(cluster, table_name, nanoseconds):
    """Returns the stored milliseconds of a time that is `nanoseconds` after a second."""
    cluster.execute(f"CREATE TABLE {table_name} (time TIMESTAMP_MS)")
    times = pa.array([SECOND_NANOSECONDS + nanoseconds], pa.timestamp("ns", "UTC"))
    cluster.ingest(table_name, pa.table({"time": times}))
    [(milliseconds,)] = cluster.execute(f"SELECT millisecond(time::TIMESTAMP) FROM {table_name}")
    return milliseconds


def test_time_just_below_the_midpoint(shared_cluster, table_name):
    assert ingest_as_milliseconds(shared_cluster, table_name, 499_600) == 0


def test_earlier_time(shared_cluster, table_name):
    assert ingest_as_milliseconds(shared_cluster, table_name, 499_400) == 0


@pytest.mark.parametrize(("zone", "offset_hours"), [("UTC", 0), ("America/New_York", -4)])
@pytest.mark.parametrize("target", ["TIMESTAMP_MS", "TIMESTAMP_S"])
def test_casts_equal_duckdb_with_the_offset(shared_cluster, table_name, target, zone, offset_hours):
    """Around each midpoint, also before 1970, in constant, flat, filtered and nested vectors."""
    values = ["NULL", "'infinity'", "'-infinity'", "'2262-04-11 23:47:16.854775806Z'"] + [
        f"'{year}-06-10 22:30:00.{midpoint + distance:09}Z'"
        for year in [1969, 2026]
        for midpoint in [500_000, 500_000_000]
        for distance in [-1001, -1000, -400, -1, 0, 1, 400, 1000]
    ]
    times = [f"{value}::TIMESTAMPTZ_NS" for value in values]
    with duckdb.connect(config={"async_threads": 0}) as embedded:
        casts = [f"({time}::{target} + to_hours({offset_hours}))::VARCHAR" for time in times]
        [(expected,)] = embedded.execute(f"SELECT [{', '.join(casts)}]").fetchall()

    def query(sql):
        return shared_cluster.execute(f"SET TimeZone = '{zone}'", sql)

    shared_cluster.execute(
        f"CREATE TABLE {table_name} AS SELECT range AS id, "
        f"[{', '.join(times)}][range % {len(times)} + 1] AS time FROM range({len(times) * 100})"
    )
    constants = ", ".join(f"{time}::{target}::VARCHAR" for time in times)
    assert query(f"SELECT {constants} FROM range(2)") == [tuple(expected)] * 2
    for step in [1, 7]:
        sql = f"SELECT time::{target}::VARCHAR FROM {table_name} WHERE id % {step} = 0 ORDER BY id"
        assert [text for (text,) in query(sql)] == (expected * 100)[::step]
    sql = f"SELECT TRY_CAST(list(time ORDER BY id) AS {target}[])::VARCHAR[] FROM {table_name}"
    assert query(sql) == [(expected * 100,)]
    sql = f"SELECT first.time::{target}::VARCHAR FROM range(3000), {table_name} first WHERE id = 6"
    assert query(sql) == [(expected[6],)] * 3000
