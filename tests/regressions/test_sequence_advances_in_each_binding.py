"""`nextval` in a table function's argument has DuckDB's result, or is refused."""

import duckdb
import pytest

from tests.regressions.guard_support import (
    EMBEDDED_CONFIG,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    try_sql,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="each binding advances the sequence"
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
