"""Each thread of a `SharedReader` gets the planner workarounds, whatever the others run."""

import collections
from concurrent.futures import ThreadPoolExecutor

import pytest
from pagelayer import SharedReader
from pagelayer.planner_faults import PUSHDOWN_OPTIMIZERS, StatementExecutor

from tests.regressions.outcome_support import check_one_of, create_schema

CONFIG = {"threads": 2, "autoinstall_known_extensions": False}
QUERY_COUNT = 60
QUERIES = {
    "filter": "SELECT count(*) FROM {table} WHERE time::DATE = '{day}'",
    # The comparison is not in the statement's text, so the workaround changes the global setting.
    "query": "FROM query($$SELECT count(*) FROM {table} WHERE time::DATE = '{day}'$$)",
}
# By table name: the time of its only row, and the day of that time in New York.
TABLES = {
    "long_day": ("TIMESTAMPTZ '2025-11-03 04:30:00Z'", "2025-11-02"),
    "nanoseconds": ("'2026-06-11 02:30:00Z'::TIMESTAMPTZ_NS", "2026-06-10"),
}


@pytest.fixture(scope="module")
def schema(shared_cluster):
    with create_schema(shared_cluster) as schema:
        for name, (time, _) in TABLES.items():
            shared_cluster.execute(f"CREATE TABLE {schema}.{name} AS SELECT {time} AS time")
        yield schema


def check_row_counts(cluster, schema, name, query):
    snapshot_id, endpoints = cluster.seal(), cluster.endpoints
    sql = query.format(table=f"{schema}.{name}", day=TABLES[name][1])

    def count_rows(_):
        with shared.connect(snapshot_id) as connection:
            connection.execute("SET TimeZone = 'America/New_York'")
            return connection.execute(sql).fetchall()[0][0]

    with (
        SharedReader(endpoints.mounts[0], endpoints.database, CONFIG) as shared,
        ThreadPoolExecutor(4) as executor,
    ):
        frequencies = collections.Counter(executor.map(count_rows, range(QUERY_COUNT)))
    check_one_of(dict(frequencies), {1: QUERY_COUNT})


@pytest.mark.parametrize("query", QUERIES)
@pytest.mark.parametrize("name", TABLES)
def test_concurrent_queries_count_the_row(shared_cluster, schema, name, query):
    check_row_counts(shared_cluster, schema, name, QUERIES[query])


@pytest.mark.parametrize("query", QUERIES)
def test_query_counts_the_row_if_another_ends_during_it(shared_cluster, schema, query, monkeypatch):
    """The other statement's workaround covers each check of this one, but not its execution."""
    snapshot_id, endpoints = shared_cluster.seal(), shared_cluster.endpoints
    sql = QUERIES[query].format(table=f"{schema}.long_day", day=TABLES["long_day"][1])
    apply_workarounds = StatementExecutor._apply_workarounds

    def apply_beside_other_statement(executor, *arguments):
        with executor._optimizer_switch.disable(PUSHDOWN_OPTIMIZERS):
            return apply_workarounds(executor, *arguments)

    monkeypatch.setattr(StatementExecutor, "_apply_workarounds", apply_beside_other_statement)
    with (
        SharedReader(endpoints.mounts[0], endpoints.database, CONFIG) as shared,
        shared.connect(snapshot_id) as connection,
    ):
        connection.execute("SET TimeZone = 'America/New_York'")
        assert connection.execute(sql).fetchall() == [(1,)]
