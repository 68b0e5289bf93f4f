"""An error does not show a limited token the SQL of another token."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import (
    connect_gateway,
    create_limited_token,
    execute,
)
from tests.regressions.outcome_support import (
    check_outcome,
)
from tests.test_query_access import create_token

MARKER = "marker-7f3a"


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
    assert "its id in `pagelayer statement list` is" in str(reply)


@pytest.mark.parametrize("is_administrator", [False, True])
def test_own_token_and_administrator_see_the_statement(cluster, is_administrator):
    cluster.execute("CREATE TABLE salaries AS SELECT '' AS account")
    token = create_token(cluster, "payroll", "--role=writer")
    caller_token = (
        create_token(cluster, "operator", "--role=administrator") if is_administrator else token
    )
    with (
        connect_gateway(cluster, token, autocommit=False) as payroll,
        connect_gateway(cluster, caller_token) as caller,
    ):
        execute(payroll, f"UPDATE salaries SET account = '{MARKER}'")
        with pytest.raises(Error, match=MARKER):
            execute(caller, "CREATE SEQUENCE ids")
