"""The status names the token of a client that keeps an old snapshot with autocommit queries."""

from harness import wait_until
from harness.query import QueryClient
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_service_client,
    issue_token,
)

SAMPLE_COUNT = 40


def test_status_names_the_client_that_set_a_snapshot(start_cluster):
    cluster = start_cluster(*create_arguments(service_memory="2GiB"))
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    snapshot_id = cluster.seal()
    cluster.execute("INSERT INTO events VALUES (2)")
    cluster.seal()
    token = issue_token(cluster, "month-end-report", "reader")
    create_service_client(cluster, token)

    def is_pinned(status):
        pins = [pin for lease in status["leases"] for pin in lease["pins"]]
        return any(pin["snapshot_id"] == snapshot_id for pin in pins)

    def is_client_listed(status):
        # The page's Pins panel takes its rows of clients from these two lists.
        return any(
            (statement["token"], statement["snapshot_id"]) == ("month-end-report", snapshot_id)
            and statement["client"]
            for statement in status["snapshot_clients"] + status["statements"]
        )

    with QueryClient(cluster, token=token).connect_postgres() as connection:
        connection.execute(f"SET snapshot = '{snapshot_id}'")
        samples = []

        def sample_status():
            assert connection.execute("FROM events").fetchall() == [(1,)]
            status = cluster.get_status()
            if is_pinned(status):
                samples.append(is_client_listed(status))
            return len(samples) == SAMPLE_COUNT

        wait_until(sample_status, f"{SAMPLE_COUNT} samples show the pin", interval_seconds=0.2)
        with connection.transaction():
            connection.execute("FROM events")
            wait_until(lambda: is_client_listed(cluster.get_status()), "the transaction is listed")
    # The first half allows for the interval of the service's reports.
    check_condition(all(samples[SAMPLE_COUNT // 2 :]), f"{samples=}")
