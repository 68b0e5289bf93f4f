"""`GET /v1/snapshot?commit_sequence=N` names only a snapshot that holds write N."""

import pytest

from tests.regressions.recover_support import call_gateway, write_and_recover
from tests.test_recovery import open_halted_cluster, wait_for_problem


def request_snapshot(cluster, commit_sequence):
    return call_gateway(cluster, f"/v1/snapshot?commit_sequence={commit_sequence}")[2]


@pytest.mark.parametrize("is_write_sealed", [True, False])
def test_reported_snapshot_holds_the_write_after_recover(cluster, tmp_path, is_write_sealed):
    def insert_row():
        return call_gateway(cluster, "/v1/sql", "INSERT INTO events VALUES (1)")[2][
            "commit_sequence"
        ]

    cluster.execute("CREATE TABLE events (id BIGINT)")
    commit_sequence, _ = write_and_recover(cluster, tmp_path, insert_row, is_write_sealed)
    reply = request_snapshot(cluster, commit_sequence)
    if is_write_sealed:
        assert cluster.query("FROM events", reply["snapshot_id"]) == [(1,)]
    else:
        assert "dropped the write" in reply.get("error", "")

    later_sequence = insert_row()
    snapshot_id = cluster.seal()
    assert request_snapshot(cluster, later_sequence)["snapshot_id"] == snapshot_id


def test_discarded_append_is_not_reported_as_visible(tmp_path):
    with open_halted_cluster("apply") as cluster:
        wait_for_problem(cluster, "apply_rejected")
        [append] = cluster.run_cli_json("recover", "--output-dir", tmp_path, "--yes")["appends"]
        for is_after_restart in [False, True]:
            if is_after_restart:
                cluster.seal()
                cluster.restart_process(cluster.get_active_gateway())
                cluster.seal()
            reply = request_snapshot(cluster, append["commit_sequence"])
            assert "dropped the write" in reply.get("error", "")
            assert "snapshot_id" in request_snapshot(cluster, append["commit_sequence"] - 1)
