"""A transaction is not idle while one of its statements reads a local source."""

import time

import duckdb
import pyarrow as pa
import pytest

from tests.clients.support import connect
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)

PAGE_COUNT = 6


def generate_slow_pages():
    for index in range(PAGE_COUNT):
        time.sleep(1)
        yield pa.record_batch({"id": [index]})


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="nothing is sent while the source is spooled"
)
def test_insert_from_a_source_that_outlasts_the_idle_timeout_commits(start_cluster):
    cluster = start_cluster("--gateway-arg=--transaction-idle-timeout=3s")
    cluster.execute("CREATE TABLE rates AS FROM range(50) t(id)")
    pages = pa.RecordBatchReader.from_batches(pa.schema({"id": pa.int64()}), generate_slow_pages())
    with connect(cluster) as connection:
        connection.register("pages", pages)
        try:
            connection.execute("BEGIN; DELETE FROM rates; INSERT INTO rates FROM pages; COMMIT")
            actual = cluster.execute("SELECT count(*) FROM rates")
        except duckdb.TransactionException as error:
            actual = error
    check_one_of(actual, [(PAGE_COUNT,)])
