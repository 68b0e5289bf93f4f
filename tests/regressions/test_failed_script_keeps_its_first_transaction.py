"""A script that fails as `not_applied` has not changed its session, so a retry is safe."""

import pytest

from tests.regressions.outcome_support import check_one_of
from tests.regressions.recover_support import call_gateway

# A change of the session, and a write that stores the row (1,) after one such change.
CASES = {
    "temporary_table": ("INSERT INTO staged VALUES (1)", "INSERT INTO orders FROM staged"),
    "variable": (
        "SET VARIABLE batch = getvariable('batch') + 1",
        "INSERT INTO orders SELECT getvariable('batch')",
    ),
}


def check_retry(start_cluster, script):
    cluster = start_cluster("--query-services=0", mounts=0)
    cluster.execute("CREATE TABLE orders(id INTEGER)")
    setup = "CREATE TEMPORARY TABLE staged(id INTEGER); SET VARIABLE batch = 0"
    reply_headers = call_gateway(cluster, "/v1/sql", setup, {"pagelayer-session": "new"})[1]
    headers = {"pagelayer-session": reply_headers["pagelayer-session"]}
    # Any transient error can take the place of this timeout, such as a conflict.
    with cluster.connect_writer(autocommit=False) as blocker:
        blocker.execute("DELETE FROM orders").close()
        timeout_header = {"statement-timeout": "2s"}
        reply = call_gateway(cluster, "/v1/sql", script, headers | timeout_header)[2]
        blocker.rollback()
    if reply["outcome"] == "not_applied":
        assert "error" not in call_gateway(cluster, "/v1/sql", script, headers)[2]
        check_one_of(cluster.execute("FROM orders"), [(1,)])


@pytest.mark.parametrize("case", CASES)
def test_retry_of_two_transactions_writes_once(start_cluster, case):
    check_retry(start_cluster, "{}; BEGIN; {}; COMMIT".format(*CASES[case]))


@pytest.mark.parametrize("case", CASES)
def test_retry_of_one_transaction_writes_once(start_cluster, case):
    check_retry(start_cluster, "BEGIN; {}; {}; COMMIT".format(*CASES[case]))
