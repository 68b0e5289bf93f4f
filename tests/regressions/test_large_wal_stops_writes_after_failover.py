"""A new gateway does not abandon a replay that makes progress, and begin it again from nothing."""

import pytest

from harness import wait_until
from tests.regressions.availability_support import (
    CREATE_INDEXED_TABLE,
    CheckError,
    SqlClient,
    check_condition,
    create_arguments,
    create_gateway_client,
    create_indexed_insert,
    list_log_lines,
    open_transaction,
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="a start is abandoned after twice --stall-timeout"
)
def test_failover_beside_an_open_transaction_replays_once(start_cluster):
    cluster = start_cluster(*create_arguments("--transaction-idle-timeout=10m"))
    client = create_gateway_client(cluster)
    client.execute(f"{CREATE_INDEXED_TABLE}; CREATE TABLE model AS SELECT 1 AS id")
    active = cluster.get_active_gateway()
    (standby,) = set(cluster.get_process_names("gateway")) - {active}
    # This scales the limit of a start from 20 s down to 1 s.
    cluster.get_process(standby)["command"].append("--stall-timeout=500ms")
    cluster.restart_process(standby)
    standby_uri = cluster.endpoints.http_uris[1 - cluster.get_active_gateway_index()]
    standby_client = SqlClient(standby_uri, cluster.endpoints.token).wait_until_serving()
    with open_transaction(cluster, "UPDATE model SET id = 2"):
        for start in range(0, 1_500_000, 50_000):
            client.execute(create_indexed_insert(start, 50_000))
        cluster.kill_process(active)

    def list_abandoned_starts():
        return list_log_lines(cluster, "gateway", "recovery did not complete")

    wait_until(
        lambda: (
            list_abandoned_starts()
            or not standby_client.send_sql("INSERT INTO model VALUES (3)", timeout_seconds=2).error
        ),
        "the first start ends",
    )
    check_condition(not list_abandoned_starts(), list_abandoned_starts())
