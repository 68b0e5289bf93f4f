"""An open transaction does not fail a write to a table that it has not used."""

import select

import pytest

from harness import wait_until
from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    open_transaction,
    poll_until,
    read_reply,
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the UPDATE needs a checkpoint, which the reader blocks"
)
def test_update_of_an_interval_beside_an_idle_reader(start_cluster):
    cluster = start_cluster(*create_arguments("--transaction-idle-timeout=10m"))
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE routes AS SELECT INTERVAL 1 DAY AS duration")
    client.execute("CREATE TABLE ports AS SELECT 1 AS id")
    with open_transaction(cluster, "FROM ports"):
        reply = client.send_sql("UPDATE routes SET duration = INTERVAL 2 DAY", timeout_seconds=30)
    check_condition(not reply.error, reply)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="duckdb_indexes() fails beside an uncommitted rename"
)
def test_drop_index_beside_a_rename_of_another_table(start_cluster):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    for name in ["a", "b"]:
        client.execute(
            f"CREATE TABLE {name} (id INTEGER); CREATE INDEX {name}_index ON {name} (id)"
        )
    with open_transaction(
        cluster, "DROP INDEX a_index", "ALTER TABLE a RENAME TO a_backup"
    ) as connection:
        request = client.start_request("DROP INDEX b_index")

        # The statement may wait for the transaction, which therefore ends once it is seen to wait.
        def is_answered():
            return select.select([request.sock], [], [], 0)[0]

        wait_until(
            lambda: is_answered() or "b_index" in cluster.run_cli("statement", "list").stdout,
            "DROP INDEX has started",
        )
        poll_until(is_answered, 4)
        connection.rollback()
    reply = read_reply(request)
    check_condition(not reply.error, reply)
