"""POSITIONAL JOIN reads a partitioned table in the order of its writes, or is refused."""

import contextlib

import pytest

from harness.query import QueryClient, QueryError
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_outcome,
    try_sql,
)

SQL = """SELECT count(*) AS mismatch_count
FROM events POSITIONAL JOIN range(800000) t(position) WHERE id <> position"""


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the partitions are scanned in any order"
)
def test_rows_are_paired_in_order(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-threads=2", "--query-arg=--engine-threads=2")
    cluster.execute("CREATE TABLE events AS FROM range(200000) t(id)")
    cluster.run_cli("table", "partition", "events", "--max-rows", 1000)
    for start in range(200_000, 800_000, 200_000):
        cluster.execute(f"INSERT INTO events FROM range({start}, {start + 200_000})")
        cluster.seal()
        cluster.seal()
    replies = [try_sql(cluster, SQL)]
    with contextlib.suppress(QueryError):
        replies.append(QueryClient(cluster).send(SQL))
    counts = [reply["rows"][0]["mismatch_count"] for reply in replies if "error" not in reply]
    check_outcome(not any(counts), counts)
