"""`table restore` accepts a snapshot whose keys have expired, also after a gateway's restart."""

import pytest

from harness import wait_until
from tests.regressions.recover_support import call_gateway
from tests.test_recovery import stop_gateways
from tests.test_sessions import fail_over

RETENTION_OPTION = "--idempotency-key-retention="


@pytest.mark.parametrize(
    ("key", "options"),
    [("random-1", []), ("job-1", ["--gateway-arg=--max-expired-idempotency-keys=0"])],
)
def test_snapshot_with_an_expired_key_is_restored(start_cluster, key, options):
    cluster = start_cluster(f"--gateway-arg={RETENTION_OPTION}1s", *options)
    cluster.execute("CREATE TABLE events (id INTEGER)")
    call_gateway(cluster, "/v1/sql", "INSERT INTO events SELECT 1", {"idempotency-key": key})
    snapshot_id = cluster.seal()
    # A new term deletes expired keys in its first seals, and then once a minute.
    fail_over(cluster)
    gateway = cluster.get_active_gateway()
    metric = "pagelayer_gateway_idempotency_keys"
    wait_until(lambda: cluster.get_metrics(gateway).get(metric) == 0, "the key expires")

    def is_key_deleted():
        cluster.execute("INSERT INTO events SELECT 2")
        return not cluster.query("FROM __pagelayer.idempotency_keys_v1", cluster.seal())

    wait_until(is_key_deleted, "a seal deletes the key", timeout_seconds=120)
    stop_gateways(cluster)
    # The longer retention only keeps the result independent of the test's speed.
    command = cluster.get_process("gateway-0")["command"]
    command[command.index(f"{RETENTION_OPTION}1s")] = f"{RETENTION_OPTION}1h"
    cluster.restart_process("gateway-0")
    result = cluster.run_cli("table", "restore", "events", "--from", snapshot_id, check=False)
    assert result.returncode == 0, result.stderr
    assert cluster.execute("FROM events") == [(1,)]
