"""A limited token's view never comes to read a table outside the token's patterns."""

import pytest

from tests.regressions.guard_support import (
    connect_gateway,
    create_limited_token,
    execute,
)
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_outcome,
    try_sql,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="a view is checked only at its creation"
)
def test_view_does_not_resolve_to_a_forbidden_table_after_a_drop(cluster):
    cluster.execute("CREATE SCHEMA staging; CREATE TABLE salaries AS SELECT 'secret' AS value")
    token = create_limited_token(cluster, "loader", "staging.*")
    with connect_gateway(cluster, token) as connection:
        execute(connection, "CREATE TABLE staging.salaries AS SELECT 'own' AS value")
    try_sql(cluster, "CREATE VIEW staging.report AS FROM salaries", token)
    try_sql(cluster, "DROP TABLE staging.salaries", token)
    try_sql(cluster, "CREATE TABLE staging.report_copy AS FROM staging.report")
    replies = [
        try_sql(cluster, f"FROM staging.{name}", token) for name in ["report", "report_copy"]
    ]
    check_outcome("secret" not in str(replies), replies)
