"""An autocommit write that calls a Python function is retried in a failover."""

import duckdb
import pytest

from tests.clients.support import connect
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the package's own transaction is not repeated"
)
def test_insert_survives_a_crash_while_the_function_runs(cluster):
    def compute_rate(distance):
        if names_to_kill:
            cluster.kill_process(names_to_kill.pop())
        return 2 * distance

    cluster.execute("CREATE TABLE trips AS FROM range(10); CREATE TABLE rates (rate BIGINT)")
    names_to_kill = [cluster.get_active_gateway()]
    with connect(cluster) as connection:
        connection.create_function("compute_rate", compute_rate, ["BIGINT"], "BIGINT")
        try:
            connection.execute("INSERT INTO rates SELECT compute_rate(range) FROM trips")
            actual = connection.execute("SELECT count(*) FROM rates").fetchall()
        except duckdb.TransactionException as error:
            actual = error
    assert not names_to_kill
    check_one_of(actual, [(10,)])
