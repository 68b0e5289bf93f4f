"""The keys of an imported file or a restored backup are answered as in their own cluster."""

import pytest

from tests.regressions.recover_support import call_gateway

WRITE_COUNT = 30


def insert_row(cluster, table, index):
    sql, headers = f"INSERT INTO {table} VALUES ({index})", {"idempotency-key": f"{table}-{index}"}
    return call_gateway(cluster, "/v1/sql", sql, headers)[2]


@pytest.mark.parametrize("uses_backup", [True, False])
def test_stored_write_is_a_duplicate_in_the_new_cluster(start_cluster, tmp_path, uses_backup):
    source, cluster = start_cluster(mounts=0), start_cluster(mounts=0)
    source.execute("CREATE TABLE events (id INTEGER)", "CREATE TABLE other (id INTEGER)")
    sequences = [insert_row(source, "events", i)["commit_sequence"] for i in range(WRITE_COUNT)]
    source.seal()
    path = tmp_path / "copy.duckdb"
    source.run_cli(*(["backup", "create"] if uses_backup else ["export", "latest"]), path)
    command = ["backup", "restore"] if uses_backup else ["import"]
    cluster.run_cli(*command, path, "--state-dir", tmp_path)
    snapshot = cluster.list_snapshots()[-1]
    assert snapshot["commit_sequence"] >= sequences[-1]

    def check_duplicate():
        reply = insert_row(cluster, "events", WRITE_COUNT - 1)
        assert (reply.get("is_duplicate"), reply.get("commit_sequence")) == (True, sequences[-1])

    check_duplicate()
    for index in range(2 * WRITE_COUNT):
        assert insert_row(cluster, "other", index)["commit_sequence"] > sequences[-1]
    cluster.run_cli("table", "restore", "events", "--from", snapshot["snapshot_id"])
    check_duplicate()
    assert cluster.execute("SELECT count(*) FROM events") == [(WRITE_COUNT,)]
