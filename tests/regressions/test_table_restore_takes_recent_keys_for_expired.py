"""Keys stay truthful when `table restore` uses a snapshot between a `restore` and its undoing."""

import time

import pytest

from tests.regressions.recover_support import call_gateway

RETENTION_SECONDS = 10


def insert_event(cluster, event_id):
    headers = {"idempotency-key": f"job-{event_id}"}
    return call_gateway(cluster, "/v1/sql", f"INSERT INTO events SELECT {event_id}", headers)[2]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the key clocks of two lineages are compared"
)
def test_repeated_writes_are_stored_once_or_refused(start_cluster):
    option = f"--gateway-arg=--idempotency-key-retention={RETENTION_SECONDS}s"
    cluster = start_cluster(option, mounts=0)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    old_id = cluster.seal()
    # The restored snapshot must be older than the retention. No interface shows the key clock.
    time.sleep(2 * RETENTION_SECONDS)
    insert_event(cluster, 1)
    original_id = cluster.seal()
    cluster.run_cli("restore", old_id)
    cluster.run_cli("sql", "SELECT 1")
    insert_event(cluster, 2)
    intermediate_id = cluster.seal()
    cluster.run_cli("restore", original_id)
    result = cluster.run_cli("table", "restore", "events", "--from", intermediate_id, check=False)
    if "--as NAME" in result.stderr:
        return
    replies = {event_id: insert_event(cluster, event_id) for event_id in (1, 2)}
    stored_ids = [event_id for (event_id,) in cluster.execute("FROM events")]
    for event_id, reply in replies.items():
        assert "error" in reply or stored_ids.count(event_id) == 1, (reply, stored_ids)
