"""One token's memory overrun may fail the query of another, but changes no result."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.query import QueryClient, QueryError
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)
from tests.test_query_access import create_token

DURATION_SECONDS, THREAD_COUNT = 20, 4
VALID_SQL = "SELECT left(json_serialize_sql('SELECT {}' || repeat(', (1 + a)', 12000))::TEXT, 120)"
OVERRUN_SQL = "SELECT left(json_serialize_sql('SELECT ' || repeat('(', 10000 + {}))::TEXT, 90)"


@pytest.mark.xfail(
    strict=False, raises=WrongOutcomeError, reason="a refusal by DuckDB's own limit is not detected"
)
def test_queries_beside_an_overrun_are_correct(start_cluster):
    cluster = start_cluster("--query-arg=--memory-limit=1GB", "--query-arg=--engine-threads=2")
    overrun_client = QueryClient(cluster, token=create_token(cluster, "notebook", "--role=reader"))
    deadline, indexes, wrong_results = time.monotonic() + DURATION_SECONDS, itertools.count(), []
    correct_results = []

    def should_continue():
        return time.monotonic() < deadline and not wrong_results

    def run_valid_queries():
        while should_continue():
            try:
                value = QueryClient(cluster).query_value(VALID_SQL.format(next(indexes)))
            except QueryError as error:
                if "Out of Memory Error" in str(error):
                    continue
                value = str(error)
            if '"error":false' not in value:
                wrong_results.append(value)
            else:
                correct_results.append(value)

    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        futures = [pool.submit(run_valid_queries) for _ in range(THREAD_COUNT)]
        while should_continue():
            with contextlib.suppress(QueryError):
                overrun_client.send(OVERRUN_SQL.format(next(indexes)))
            time.sleep(0.3)
        for future in futures:
            future.result()
    assert correct_results or wrong_results, "every query has failed"
    check_one_of(wrong_results, [])
