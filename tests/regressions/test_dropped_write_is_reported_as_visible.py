"""`GET /v1/snapshot?commit_sequence=N` names only a snapshot that holds write N."""

import pytest

from tests.regressions.recover_support import call_gateway, halt_and_recover, trim_log


@pytest.mark.parametrize(
    "is_write_sealed",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="the snapshot of `recover` has a commit sequence above the dropped writes",
            ),
        ),
    ],
)
def test_reported_snapshot_holds_the_write_after_recover(cluster, tmp_path, is_write_sealed):
    cluster.execute("CREATE TABLE events (id BIGINT)")
    trim_log(cluster)
    _, _, write = call_gateway(cluster, "/v1/sql", "INSERT INTO events VALUES (1)")
    if is_write_sealed:
        trim_log(cluster)

    halt_and_recover(cluster, tmp_path)
    path = f"/v1/snapshot?commit_sequence={write['commit_sequence']}&timeout=5s"
    status, _, reply = call_gateway(cluster, path)
    if status == 200 or is_write_sealed:
        assert cluster.query("FROM events", reply["snapshot_id"]) == [(1,)]
