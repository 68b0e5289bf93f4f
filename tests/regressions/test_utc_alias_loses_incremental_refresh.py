"""A dashboard's filter on `date_trunc` is refreshed incrementally under each name of UTC."""

import pytest

from harness.query import QueryClient

METRIC_NAME = 'pagelayer_query_executions_total{execution="incremental"}'
QUERY = "SELECT count(*) FROM scans WHERE date_trunc('day', time) = '2026-06-01'"


def is_incremental(start_cluster, zone):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute(
        """CREATE TABLE scans AS
        SELECT TIMESTAMPTZ '2026-06-01' + to_minutes(range) AS time FROM range(3000)"""
    )
    cluster.seal()
    with QueryClient(cluster).connect_postgres() as connection:
        connection.execute(f"SET TimeZone = '{zone}'")
        for limit in range(1, 5):
            assert connection.execute(f"{QUERY} LIMIT {limit}").fetchall() == [(1440,)]
    [name] = [service["name"] for service in cluster.description["query_services"]]
    return cluster.get_metrics(name).get(METRIC_NAME, 0) > 0


@pytest.mark.parametrize("zone", ["Etc/UTC", "GMT"])
def test_alias_of_utc(start_cluster, zone):
    assert is_incremental(start_cluster, zone)


def test_utc(start_cluster):
    assert is_incremental(start_cluster, "UTC")
