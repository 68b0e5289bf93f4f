"""A table accepts rows whatever the size of its columns' defaults."""

import pytest

from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    create_schema,
    try_sql,
)

NO_PLAN = pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="DuckDB serializes no plan with a BIGNUM value"
)


@pytest.mark.parametrize("default", [pytest.param(10**44, marks=NO_PLAN), f"'{10**44}'", 1])
def test_insert_succeeds(shared_cluster, default):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"CREATE TABLE {schema}.caps (id INTEGER, cap BIGNUM DEFAULT {default})"
        )
        reply = try_sql(shared_cluster, f"INSERT INTO {schema}.caps (id) SELECT 1")
        check_one_of(reply.get("error"), None)
