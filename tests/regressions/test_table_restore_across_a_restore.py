"""Keys stay truthful when `table restore` uses a snapshot from another side of a `restore`."""

import pytest

from tests.regressions.recover_support import call_gateway


def insert_event(cluster):
    headers = {"idempotency-key": "job-1"}
    return call_gateway(cluster, "/v1/sql", "INSERT INTO events VALUES (1)", headers)[2]


@pytest.fixture
def history(start_cluster):
    """A cluster, a snapshot with a keyed write, and the restored snapshot without it."""
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    empty_id = cluster.seal()
    assert insert_event(cluster)["row_count"] == 1
    return cluster, cluster.seal(), cluster.run_cli_json("restore", empty_id)["snapshot_id"]


def test_snapshot_with_keys_that_the_database_lacks_needs_a_new_name(history):
    cluster, written_id, _ = history
    command = ["table", "restore", "events", "--from", written_id]
    assert "--as NAME" in cluster.run_cli(*command, check=False).stderr
    cluster.run_cli(*command, "--as", "copied")
    assert not insert_event(cluster)["is_duplicate"]
    assert cluster.execute("FROM events") == cluster.execute("FROM copied") == [(1,)]


def test_write_that_a_restored_snapshot_lacks_is_refused(history):
    cluster, written_id, restored_id = history
    cluster.run_cli("restore", written_id)
    cluster.run_cli("table", "restore", "events", "--from", restored_id)
    assert insert_event(cluster).get("reason") == "key_reused"
    assert cluster.execute("FROM events") == []
