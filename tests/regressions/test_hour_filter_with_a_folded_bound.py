"""A `date_trunc` filter is right if its bound becomes a constant only in the optimizer."""

import pytest

from tests.regressions.outcome_support import check_one_of
from tests.regressions.planner_support import SERVERS, open_engine

HOUR = "TIMESTAMPTZ '2025-11-02 04:00:00Z'"
FILTER = "WHERE date_trunc('hour', time) ="
UNION = f"""(SELECT time, {HOUR} AS hour FROM scans
    UNION ALL SELECT time, TIMESTAMPTZ '2025-06-01 04:00:00Z' FROM scans)"""


@pytest.fixture
def scan_cluster(start_cluster):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute(
        """CREATE TABLE scans AS SELECT range % 2 = 0 AS is_even,
        TIMESTAMPTZ '2025-11-02 00:00:00Z' + to_minutes(range * 15) AS time FROM range(99)"""
    )
    cluster.seal()
    return cluster


def check_count(cluster, server, sql):
    with open_engine(cluster, server) as query:
        query("SET TimeZone = 'America/New_York'")
        check_one_of([query(f"{sql} LIMIT {limit}") for limit in range(1, 5)], [[(4,)]] * 4)


def test_recurring_query_with_a_constant_column(scan_cluster):
    check_count(scan_cluster, "query_service", f"SELECT count(*) FROM {UNION} {FILTER} hour")


def test_constant_column_on_the_gateway(scan_cluster):
    check_count(scan_cluster, "gateway", f"SELECT count(*) FROM {UNION} {FILTER} hour")


@pytest.mark.parametrize("server", SERVERS)
def test_condition_with_a_deciding_constant(scan_cluster, server):
    bound = f"CASE WHEN NULL IS NULL OR is_even THEN {HOUR} ELSE time END"
    check_count(scan_cluster, server, f"SELECT count(*) FROM scans {FILTER} {bound}")


@pytest.mark.parametrize("server", SERVERS)
def test_constant_condition(scan_cluster, server):
    bound = f"CASE WHEN NULL IS NULL THEN {HOUR} ELSE time END"
    check_count(scan_cluster, server, f"SELECT count(*) FROM scans {FILTER} {bound}")
