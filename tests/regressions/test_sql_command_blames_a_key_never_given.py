"""`pagelayer sql` runs a script with two transactions, or refuses it without blaming a key."""

import pytest

from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_outcome,
)


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="the command always sends a key")
def test_script_with_a_query_after_its_commit(shared_cluster, table_name):
    script = f"BEGIN; CREATE TABLE {table_name} AS SELECT 1 AS id; COMMIT; FROM {table_name}"
    result = shared_cluster.run_cli("sql", script, check=False)
    check_outcome(result.returncode == 0 or "idempotency key" not in result.stderr, result.stderr)
