"""Keys stay truthful when `table restore` uses a snapshot between a `restore` and its undoing."""

import time

from harness import wait_until
from tests.regressions.recover_support import call_gateway

RETENTION_SECONDS = 10


def insert_event(cluster, event_id):
    headers = {"idempotency-key": f"job-{event_id}"}
    return call_gateway(cluster, "/v1/sql", f"INSERT INTO events SELECT {event_id}", headers)[2]


def test_repeated_writes_are_stored_once_or_refused(start_cluster):
    option = f"--gateway-arg=--idempotency-key-retention={RETENTION_SECONDS}s"
    cluster = start_cluster(option, mounts=0)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    old_id = cluster.seal()
    # The restored snapshot must be older than the retention. No interface shows the key clock.
    time.sleep(2 * RETENTION_SECONDS)
    started_at = time.monotonic()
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
    # After a stall of the machine, the keys have expired, and a repeat may be stored again.
    has_expired = time.monotonic() - started_at > RETENTION_SECONDS
    expected_counts = (1, 2) if has_expired else (1,)
    stored_ids = [event_id for (event_id,) in cluster.execute("FROM events")]
    for event_id, reply in replies.items():
        assert "error" in reply or stored_ids.count(event_id) in expected_counts, (
            reply,
            stored_ids,
        )


def test_undone_snapshot_is_accepted_after_the_retention(start_cluster):
    cluster = start_cluster("--gateway-arg=--idempotency-key-retention=2s", mounts=0)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    empty_id = cluster.seal()
    insert_event(cluster, 1)
    written_id = cluster.seal()
    cluster.run_cli("restore", empty_id)
    command = ["table", "restore", "events", "--from", written_id]
    wait_until(lambda: cluster.run_cli(*command, check=False).returncode == 0, "it is accepted")
    assert cluster.execute("FROM events") == [(1,)]
