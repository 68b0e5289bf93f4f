"""A reader's statement that names a pipe keeps its hash joins in every time zone."""

import os
import threading

import pytest
from pagelayer import Reader

from tests.regressions.outcome_support import create_schema

CONFIG = {"threads": 2, "autoinstall_known_extensions": False}
TIMEOUT_SECONDS = 60
ROW_COUNT = 500_000
QUERY = """SELECT count(*) FROM orders, payments
    WHERE orders.id = payments.id AND orders.kind IN (SELECT kind FROM kinds)"""


@pytest.fixture(scope="module")
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"CREATE TABLE {schema}.orders AS SELECT range id, id % 3 kind FROM range({ROW_COUNT})",
            f"CREATE TABLE {schema}.payments AS SELECT range id FROM range({ROW_COUNT})",
            f"CREATE TABLE {schema}.kinds AS SELECT range kind FROM range(3)",
            f"CREATE TABLE {schema}.events AS SELECT TIMESTAMPTZ '2025-10-26 22:30:00+00' AS time",
            f"CREATE VIEW {schema}.days AS SELECT time::DATE AS day FROM {schema}.events",
            f"CREATE VIEW {schema}.outer_days AS FROM {schema}.days",
        )
        yield schema


def check_copy_to_pipe(cluster, schema, time_zone):
    read_descriptor, write_descriptor = os.pipe()
    arguments = cluster.endpoints.mounts[0], cluster.endpoints.database, cluster.seal(), CONFIG
    with open(read_descriptor) as output, Reader(*arguments) as reader:
        reader.execute(f"SET TimeZone = '{time_zone}'; USE {schema}")
        timer = threading.Timer(TIMEOUT_SECONDS, reader.connection.interrupt)
        timer.start()
        try:
            reader.execute(f"COPY ({QUERY}) TO '/dev/fd/{write_descriptor}' (HEADER false)")
        finally:
            timer.cancel()
            os.close(write_descriptor)
        assert output.read() == f"{ROW_COUNT}\n"


@pytest.mark.parametrize("time_zone", ["Europe/Berlin", "Etc/UTC"])
def test_copy_to_a_pipe_finishes(shared_cluster, schema, time_zone):
    check_copy_to_pipe(shared_cluster, schema, time_zone)


def test_copy_to_a_pipe_finishes_in_utc(shared_cluster, schema):
    check_copy_to_pipe(shared_cluster, schema, "UTC")


@pytest.mark.parametrize(
    ("sql", "expected"),
    [
        (QUERY.replace("FROM kinds", "FROM {pipe}"), ROW_COUNT),
        ("SELECT count(*) FROM outer_days, {pipe} WHERE day = '2025-10-26'", 3),
    ],
)
def test_query_of_a_pipe_finishes_and_keeps_the_25th_hour(shared_cluster, schema, sql, expected):
    read_descriptor, write_descriptor = os.pipe()
    with open(write_descriptor, "w") as source:
        source.write("kind\n0\n1\n2\n")
    endpoints = shared_cluster.endpoints
    arguments = endpoints.mounts[0], endpoints.database, shared_cluster.seal(), CONFIG
    with open(read_descriptor), Reader(*arguments) as reader:
        reader.execute(f"SET TimeZone = 'Europe/Berlin'; USE {schema}")
        timer = threading.Timer(TIMEOUT_SECONDS, reader.connection.interrupt)
        timer.start()
        try:
            sql = sql.format(pipe=f"read_csv('/dev/fd/{read_descriptor}')")
            assert reader.execute(sql).fetchall() == [(expected,)]
        finally:
            timer.cancel()
