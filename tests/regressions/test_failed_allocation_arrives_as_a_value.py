"""One token's memory overrun may fail the query of another, but changes no result."""

import contextlib
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest
from adbc_driver_manager import Error

from harness.query import QueryClient, QueryError
from tests.regressions.guard_support import execute
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.planner_support import SERVERS, connect_server
from tests.test_query_access import create_token

DURATION_SECONDS, THREAD_COUNT = 20, 4
VALID_SQL = "SELECT left(json_serialize_sql('SELECT {}' || repeat(', (1 + a)', 12000))::TEXT, 120)"
OVERRUN_SQL = "SELECT left(json_serialize_sql('SELECT ' || repeat('(', 10000 + {}))::TEXT, 90)"


@pytest.mark.xfail(
    strict=False, raises=WrongOutcomeError, reason="the service may end the shared engine"
)
def test_queries_beside_an_overrun_are_correct(start_cluster):
    cluster = start_cluster("--query-arg=--memory-limit=1GB", "--query-arg=--engine-threads=2")
    overrun_client = QueryClient(cluster, token=create_token(cluster, "notebook", "--role=reader"))
    deadline, indexes, wrong_results = time.monotonic() + DURATION_SECONDS, itertools.count(), []
    correct_results, other_errors = [], []

    def should_continue():
        return time.monotonic() < deadline and not wrong_results

    def run_valid_queries():
        while should_continue():
            try:
                value = QueryClient(cluster).query_value(VALID_SQL.format(next(indexes)))
            except QueryError as error:
                if "Out of Memory Error" not in str(error):
                    other_errors.append(str(error))
                continue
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
    assert wrong_results == []
    check_one_of(other_errors, [])
    assert correct_results, "every query has failed"


@pytest.mark.parametrize("server", SERVERS)
def test_other_values_equal_those_of_duckdb(shared_cluster, server):
    sql = """SELECT json_serialize_sql('SELECT 1'), json_serialize_sql('x y'),
        json_serialize_sql(NULL), json_serialize_sql(?, skip_null := true, format := true)"""
    with (
        connect_server(shared_cluster, server) as connection,
        duckdb.connect(config={"threads": 1, "async_threads": 0}) as reference,
    ):
        expected = reference.execute(sql, ["FROM t"]).fetchall()
        assert execute(connection, sql, ["FROM t"]) == expected
        assert execute(connection, "FROM duckdb_functions() WHERE database_name = 'temp'") == []


@pytest.mark.parametrize("server", SERVERS)
def test_qualified_call_is_refused(shared_cluster, server):
    with connect_server(shared_cluster, server) as connection:
        for qualifier in ["system.main", '"SYSTEM"']:
            with pytest.raises(Error, match="omit the qualifier"):
                execute(connection, f"SELECT {qualifier}.json_serialize_sql('SELECT 1')")
        sql = "SELECT main.json_serialize_sql('SELECT 1')->>'error', 'system' AS system"
        assert execute(connection, sql) == [("false", "system")]
