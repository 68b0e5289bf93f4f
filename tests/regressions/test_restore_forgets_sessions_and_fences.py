"""A restore or an import keeps the fences and the records of sessions."""

import duckdb
import pyarrow as pa
import pytest

from harness import wait_until
from harness.tools import get_binary_path
from tests.regressions.recover_support import call_gateway
from tests.test_recovery import restart_with_engine
from tests.test_sessions import (
    RawClient,
    StaleDriver,
    count_twin_rows,
    create_twin_tables,
    fail_over,
)

INSERT_PAYMENT = "INSERT INTO payments SELECT 1"
HEADERS = {"idempotency-key": "payment-1", "idempotency-fence": "7f3a9c"}


def test_session_that_lost_its_header_update_is_refused_after_restores(start_cluster):
    cluster = start_cluster(mounts=0)
    create_twin_tables(cluster, "events")
    snapshot_id = cluster.seal()
    uri = cluster.endpoints.flight_uris[1 - cluster.get_active_gateway_index()]
    token = cluster.endpoints.token
    stateful, transactional, stateless = [StaleDriver(uri, token, id_) for id_ in range(3)]
    RawClient(uri, token, ";transaction=none;session=0").execute("USE events")
    transactional.begin_transaction()
    for _ in range(2):
        cluster.run_cli("restore", snapshot_id)
    cluster.seal()
    for driver, message in [(stateful, "session has lost"), (transactional, "roll back")]:
        with pytest.raises(pa.ArrowException, match=message):
            driver.append_rows("events")
    stateless.append_rows("events")
    assert count_twin_rows(cluster, "events") == (1, 0)


@pytest.mark.parametrize("replacement", ["restore", "restore_and_crash", "import"])
def test_fenced_attempt_does_not_commit_after_a_replacement(start_cluster, tmp_path, replacement):
    cluster = start_cluster(mounts=0)
    snapshot_id = cluster.seal()
    retry_headers = {**HEADERS, "idempotency-key-age": "1"}
    _, headers, _ = call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, retry_headers)
    assert headers["idempotency-key-state"] == "unused"
    if replacement == "import":
        duckdb.connect(tmp_path / "empty.duckdb", config={"async_threads": 0}).close()
        cluster.run_cli("import", tmp_path / "empty.duckdb", "--state-dir", tmp_path)
    elif replacement == "restore":
        cluster.run_cli("restore", snapshot_id)
        cluster.seal()
        fail_over(cluster)
    else:
        # The first term after the restore dies once it has opened its log.
        paths = [
            cluster.arm_crash_point(name, "failover.after_engine_start", "kill")
            for name in cluster.get_process_names("gateway")
        ]
        cluster.run_cli("restore", snapshot_id)
        wait_until(lambda: not all(path.exists() for path in paths), "a gateway crashes")
        for path in paths:
            path.unlink(missing_ok=True)
    cluster.run_cli("sql", "CREATE TABLE payments (id INTEGER)")
    # This request stands for the first attempt, which a paused proxy has delayed.
    _, _, reply = call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, HEADERS)
    assert reply.get("reason") == "conflict"
    assert cluster.execute("FROM payments") == []


def test_fence_is_kept_if_the_previous_snapshot_opens_slowly(start_cluster, tmp_path):
    cluster = start_cluster("--gateway-arg=--stall-timeout=3s", mounts=0)
    snapshot_id = cluster.seal()
    call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, {**HEADERS, "idempotency-key-age": "1"})
    engine_path, flag_path = tmp_path / "pagelayer-engine", tmp_path / "is_slow"
    installed_path = get_binary_path().with_name(engine_path.name)
    engine_path.write_text(
        f'#!/bin/sh\n[ -e {flag_path} ] && sleep 4\nexec {installed_path} "$@"\n'
    )
    restart_with_engine(cluster, engine_path)
    cluster.run_cli("sql", "SELECT 1")
    flag_path.touch()
    cluster.run_cli("restore", snapshot_id)
    cluster.run_cli("sql", "CREATE TABLE payments (id INTEGER)")
    _, _, reply = call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, HEADERS)
    assert reply.get("reason") == "conflict"
