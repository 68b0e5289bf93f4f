"""A limited token cannot remove a trigger that reaches a table outside its patterns."""

import contextlib

import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import (
    connect_gateway,
    create_limited_token,
    execute,
)
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="triggers are checked only for CASCADE"
)
def test_replacing_the_table_keeps_the_trigger(cluster):
    cluster.execute("""
        CREATE SCHEMA staging; CREATE TABLE staging.payments (id INTEGER);
        CREATE TABLE audit_log (note VARCHAR);
        CREATE TRIGGER audit AFTER INSERT ON staging.payments
            FOR EACH STATEMENT INSERT INTO main.audit_log VALUES ('insert')""")
    token = create_limited_token(cluster, "loader", "staging.*")
    with connect_gateway(cluster, token) as connection, contextlib.suppress(Error):
        execute(connection, "CREATE OR REPLACE TABLE staging.payments (id INTEGER)")
    check_one_of(cluster.execute("SELECT trigger_name FROM duckdb_triggers()"), [("audit",)])
