"""An error does not show a limited token the SQL of another token."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import (
    connect_gateway,
    create_limited_token,
    execute,
)
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_outcome,
)
from tests.test_query_access import create_token

MARKER = "marker-7f3a"


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the error quotes the blocking statement"
)
def test_blocked_checkpoint_does_not_quote_the_blocker(cluster):
    cluster.execute("CREATE SCHEMA staging", "CREATE TABLE salaries AS SELECT '' AS account")
    payroll_token = create_token(cluster, "payroll", "--role=writer")
    limited_token = create_limited_token(cluster, "loader", "staging.*")
    with (
        connect_gateway(cluster, payroll_token, autocommit=False) as payroll,
        connect_gateway(cluster, limited_token) as loader,
    ):
        execute(payroll, f"UPDATE salaries SET account = '{MARKER}'")
        try:
            reply = execute(loader, "CREATE SEQUENCE staging.ids")
        except Error as error:
            reply = error
    check_outcome(MARKER not in str(reply), reply)
