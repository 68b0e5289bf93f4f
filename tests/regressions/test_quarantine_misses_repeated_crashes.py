"""A request that has ended the gateway's term does not do so again at each repetition."""

import contextlib
from pathlib import Path

import pyarrow as pa
from adbc_driver_manager import Error

from harness import wait_until
from harness.crashing_statement import CRASHING_STATEMENT, import_crashing_value
from tests.regressions.availability_support import (
    SqlClient,
    check_condition,
    count_failovers,
    create_arguments,
    create_gateway_client,
)


def wait_for_standby(cluster):
    """A gateway copies the other's records only while it stands by, and only then forwards."""
    for uri in cluster.endpoints.http_uris:
        SqlClient(uri, cluster.endpoints.token).wait_until_serving()


def test_crashing_ingest_is_refused(start_cluster):
    cluster = start_cluster(*create_arguments())
    import_crashing_value(cluster)
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE events (id BIGINT)")
    client.execute(
        f"CREATE TRIGGER expire AFTER INSERT ON events FOR EACH STATEMENT {CRASHING_STATEMENT}"
    )

    def ingest_row(_):
        wait_for_standby(cluster)
        with contextlib.suppress(Error):
            cluster.ingest("events", pa.table({"id": [1]}), mode="append")

    failover_count = count_failovers(client, ingest_row, 6, 3)
    check_condition(failover_count <= 3, f"{failover_count=}")


def test_crashing_statement_is_refused_with_another_literal(start_cluster):
    cluster = start_cluster(*create_arguments())
    import_crashing_value(cluster)
    client = create_gateway_client(cluster)

    def delete_rows(index):
        wait_for_standby(cluster)
        client.send_sql(CRASHING_STATEMENT.replace("30", str(30 + index)))

    failover_count = count_failovers(client, delete_rows, 6, 3)
    check_condition(failover_count <= 3, f"{failover_count=}")


def test_quarantine_survives_a_restart_of_both_gateways(start_cluster):
    cluster = start_cluster(*create_arguments())
    import_crashing_value(cluster)
    client = create_gateway_client(cluster)
    client.send_sql(CRASHING_STATEMENT)
    wait_for_standby(cluster)
    for name in cluster.get_process_names("gateway"):
        path = Path(cluster.get_process(name)["data_dir"]) / "spool/crash-records"
        wait_until(path.exists, f"{name} has saved the record")
    for name in cluster.get_process_names("gateway"):
        cluster.kill_process(name)
    for name in cluster.get_process_names("gateway"):
        cluster.restart_process(name)
    failover_count = count_failovers(client, lambda _: client.send_sql(CRASHING_STATEMENT), 1, 0)
    check_condition(failover_count == 0, f"{failover_count=}")
