"""A call of `connect` whose first statements are stored raises no error that invites a repeat."""

import duckdb
import pagelayer
import pytest

from tests.clients.support import connect, fail_over

TRANSACTION = "BEGIN; INSERT INTO scans VALUES (2); INSERT INTO scans SELECT inject(3); COMMIT"


@pytest.mark.parametrize(
    ("prefix", "error_class", "expected"),
    [
        ("SELECT 1", duckdb.TransactionException, []),
        ("INSERT INTO scans VALUES (1)", pagelayer.OutcomeUnknownError, [(1,)]),
        ("BEGIN; INSERT INTO scans VALUES (1); COMMIT", pagelayer.OutcomeUnknownError, [(1,)]),
    ],
)
def test_lost_transaction_accounts_for_earlier_statements(cluster, prefix, error_class, expected):
    cluster.execute("CREATE TABLE scans (id INT)")
    with connect(cluster) as connection:
        connection.create_function(
            "inject", lambda value: fail_over(cluster) or value, ["INT"], "INT", side_effects=True
        )
        with pytest.raises(error_class) as failure:
            connection.execute(f"{prefix}; {TRANSACTION}")
        assert isinstance(failure.value, duckdb.TransactionException) == (not expected)
        assert ("run it again" in str(failure.value)) == (not expected)
        assert connection.rollback().execute("FROM scans").fetchall() == expected


def test_interrupt_accounts_for_earlier_statements(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INT)")
    with connect(shared_cluster) as connection:
        connection.create_function(
            "inject",
            lambda value: connection.interrupt() or value,
            ["BIGINT"],
            "BIGINT",
            side_effects=True,
        )
        with pytest.raises(duckdb.InterruptException) as failure:
            connection.execute(
                f"INSERT INTO {table_name} VALUES (1); "
                f"INSERT INTO {table_name} SELECT max(inject(range)) FROM range(10000000)"
            )
    assert shared_cluster.execute(f"FROM {table_name}") == [(1,)]
    assert isinstance(failure.value, pagelayer.OutcomeUnknownError)
