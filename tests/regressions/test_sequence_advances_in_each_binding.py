"""`nextval` in a table function's argument has DuckDB's result, or is refused."""

import duckdb

from tests.regressions.guard_support import (
    EMBEDDED_CONFIG,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    check_one_of,
    try_sql,
)


def test_range_of_nextval_stores_the_rows_of_duckdb(start_cluster):
    sql = "CREATE TABLE numbers AS FROM range(nextval('ids'))"
    with duckdb.connect(config=EMBEDDED_CONFIG) as connection:
        expected = connection.execute(f"CREATE SEQUENCE ids; {sql}; FROM numbers").fetchall()
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE SEQUENCE ids")
    if "error" in try_sql(cluster, sql):
        check_one_of(cluster.execute("FROM duckdb_tables() WHERE table_name = 'numbers'"), [])
    else:
        check_one_of(cluster.execute("FROM numbers"), expected)


def test_only_calls_that_the_binder_evaluates_are_refused(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute(
        "CREATE SEQUENCE ids; CREATE MACRO next_id() AS nextval('ids')",
        "CREATE TABLE numbers (id INT)",
        "CREATE SEQUENCE other_ids; CREATE VIEW growing AS FROM range(nextval('other_ids'))",
    )
    for sql in [
        "FROM generate_series(1, next_id())",
        "FROM growing",
        "FROM query('FROM growing')",
        "FROM query_table('grow' || 'ing')",
        "EXPLAIN FROM growing",
        "DESCRIBE FROM range(next_id())",
        "BEGIN; FROM range(nextval('ids')); COMMIT",
        "FROM repeat(1, nextval('ids'))",
        "INSERT INTO numbers VALUES (0); INSERT INTO numbers FROM range(next_id())",
    ]:
        assert "several times" in try_sql(cluster, sql).get("error", ""), sql
    assert cluster.execute("SELECT next_id() FROM range(2)") == [(1,), (2,)]
    assert cluster.execute("SELECT range(nextval('ids'))") == [([0, 1, 2],)]
    cluster.execute("DELETE FROM numbers; INSERT INTO numbers SELECT next_id() FROM range(1)")
    assert cluster.execute("FROM numbers") == [(4,)]
    assert cluster.execute("SELECT count(*) FROM range((SELECT nextval('ids')))") == [(5,)]
