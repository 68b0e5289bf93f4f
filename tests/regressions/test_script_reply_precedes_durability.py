"""The reply to a script of several transactions waits until all that it shows is durable."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from harness.tools import wait_until
from tests.regressions.outcome_support import check_outcome, try_sql
from tests.regressions.recover_support import call_gateway

# `sleep_ms` stands for any work between the first commit and the last transaction.
DELAY = "BEGIN; SELECT sleep_ms(3000); COMMIT"
LAST_TRANSACTIONS = {
    "lost_update": "BEGIN; SELECT balance AS value FROM accounts; COMMIT",
    "sequence": "BEGIN; SELECT nextval('ids') AS value; ROLLBACK",
}


@pytest.mark.parametrize("case", LAST_TRANSACTIONS)
def test_script_with_a_commit_shows_only_durable_state(start_cluster, case):
    cluster = start_cluster("--query-services=0", mounts=0)
    cluster.execute(
        "CREATE TABLE runs(id INTEGER PRIMARY KEY)",
        "CREATE TABLE accounts AS SELECT 1 AS balance",
        "CREATE SEQUENCE ids",
    )
    gateway_name, storage_names = cluster.get_active_gateway(), cluster.get_process_names("storage")
    last_transaction = LAST_TRANSACTIONS[case]

    with ThreadPoolExecutor() as executor:
        sql = f"INSERT INTO runs VALUES (1); {DELAY}; {last_transaction}"
        script = executor.submit(call_gateway, cluster, "/v1/sql", sql)
        wait_until(
            lambda: cluster.execute("SELECT count(*) FROM runs") == [(1,)],
            "the first transaction is durable",
        )
        # The storage nodes receive nothing more from this gateway.
        for name in storage_names:
            cluster.pause_process(name)
        executor.submit(call_gateway, cluster, "/v1/sql", "UPDATE accounts SET balance = 2")
        has_reply = bool(wait([script], timeout=5).done)
        for name in [gateway_name, *storage_names]:
            cluster.kill_process(name)
    for name in [*storage_names, gateway_name]:
        cluster.restart_process(name)
    cluster.run_cli("sql", "SELECT 1")
    rows = wait_until(lambda: try_read(cluster, last_transaction), "a gateway serves")
    if has_reply and (earlier_rows := script.result()[2].get("rows")):
        check_outcome((earlier_rows == rows) == (case == "lost_update"), (earlier_rows, rows))


def try_read(cluster, sql):
    try:
        return try_sql(cluster, sql).get("rows")
    except OSError:
        return None
