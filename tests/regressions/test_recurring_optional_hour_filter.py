"""A recurring query with an optional filter on `date_trunc` keeps its first answer."""

from tests.regressions.planner_support import open_engine

HOUR = "TIMESTAMPTZ '2025-11-02 00:00:00'"


def list_counts(start_cluster, bound):
    cluster = start_cluster("--query-arg=--reuse-min-rows=0")
    cluster.execute(
        """CREATE TABLE scans AS
        SELECT TIMESTAMPTZ '2025-11-02 00:00:00Z' + to_minutes(range * 15) AS time FROM range(99)"""
    )
    cluster.seal()
    sql = f"SELECT count(*) FROM scans WHERE date_trunc('hour', time) = {bound}"
    with open_engine(cluster, "query_service") as query:
        query("SET TimeZone = 'America/New_York'")
        return [query(f"{sql} LIMIT {limit}")[0][0] for limit in range(1, 4)]


def test_optional_bound(start_cluster):
    bound = f"CASE WHEN {HOUR} IS NOT NULL THEN {HOUR} ELSE time END"
    assert list_counts(start_cluster, bound) == [4, 4, 4]


def test_constant_bound(start_cluster):
    assert list_counts(start_cluster, HOUR) == [4, 4, 4]
