"""An update of an INTERVAL evaluates no CHECK of a column that it does not set."""

import pytest

from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
    create_schema,
    try_sql,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the row is deleted and inserted again"
)
@pytest.mark.parametrize(
    ("constraint", "condition"),
    [("CHECK (duration > INTERVAL 0 DAY)", "true"), ("", "random() < 2")],
    ids=["check of the interval", "volatile filter"],
)
def test_update_of_an_old_row_succeeds(shared_cluster, constraint, condition):
    with create_schema(shared_cluster) as schema:
        shared_cluster.execute(
            f"""CREATE TABLE {schema}.legs (duration INTERVAL {constraint},
                departure TIMESTAMPTZ CHECK (departure >= now()))""",
            f"INSERT INTO {schema}.legs VALUES ('1 day', now())",
        )
        sql = f"UPDATE {schema}.legs SET duration = '2 days' WHERE {condition}"
        check_one_of(try_sql(shared_cluster, sql).get("error"), None)
