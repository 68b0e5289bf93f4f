"""An INTERVAL of a table that a foreign key references can be set to another length."""

import pytest

from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    create_schema,
    try_sql,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="no pair of updates that cancel out is possible"
)
@pytest.mark.parametrize(
    ("term_type", "value"),
    [
        ("STRUCT(length INTERVAL)", "{{length: '{}'}}"),
        ("INTERVAL CHECK (term IN (INTERVAL 1 MONTH, INTERVAL 1 YEAR))", "'{}'"),
    ],
    ids=["struct", "check"],
)
def test_update_succeeds(shared_cluster, term_type, value):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"CREATE TABLE {schema}.plans (id INTEGER PRIMARY KEY, term {term_type})",
            f"INSERT INTO {schema}.plans VALUES (1, {value.format('1 month')})",
            f"CREATE TABLE {schema}.users (plan_id INTEGER REFERENCES {schema}.plans (id))",
        )
        sql = f"UPDATE {schema}.plans SET term = {value.format('1 year')}"
        check_one_of(try_sql(shared_cluster, sql).get("error"), None)
        assert "1 year" in shared_cluster.execute(f"SELECT term::TEXT FROM {schema}.plans")[0][0]
