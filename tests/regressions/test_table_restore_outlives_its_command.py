"""A `table restore` ends with its command, and a second copy of its request ends with the first."""

import signal

import pytest

from harness import wait_until
from harness.tools import get_binary_path


def list_restores(cluster):
    statements = cluster.run_cli_json("statement", "list")
    return [statement for statement in statements if "table restore" in statement["sql"]]


def start_restore(cluster, name):
    arguments = ["table", "restore", "events", "--from", "latest", "--idempotency-key", "job-1"]
    command = [get_binary_path(), "--config", cluster.description["config"], *arguments]
    return cluster.spawn_process(name, command)


@pytest.fixture
def blocked_restore(start_cluster):
    """A cluster, the process of a restore, and the transaction that it waits for."""
    cluster = start_cluster("--gateway-arg=--transaction-idle-timeout=10m", mounts=0)
    cluster.execute("CREATE TABLE events AS SELECT 1 AS id")
    cluster.seal()
    with cluster.connect_writer(autocommit=False) as blocker:
        blocker.execute("UPDATE events SET id = 2").close()
        process = start_restore(cluster, "restore")
        wait_until(
            lambda: any(restore["blocked_by"] for restore in list_restores(cluster)),
            "the restore waits for the lock",
        )
        yield cluster, process, blocker


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_signal_cancels_the_restore(blocked_restore, signal_number):
    cluster, process, blocker = blocked_restore
    process.send_signal(signal_number)
    assert process.wait(90) != 0
    if signal_number == signal.SIGKILL:
        wait_until(lambda: not list_restores(cluster), "the gateway notices the disconnection")
    else:
        assert list_restores(cluster) == []
        assert "cancelled" in cluster.read_log("restore")
    blocker.commit()
    assert cluster.execute("UPDATE events SET id = id + 1", "FROM events") == [(3,)]


def test_request_that_is_sent_again_does_not_undo_a_cancellation(blocked_restore):
    cluster, process, blocker = blocked_restore
    (first,) = list_restores(cluster)
    second_process = start_restore(cluster, "second")
    wait_until(lambda: len(list_restores(cluster)) == 2, "the second request arrives")
    cluster.run_cli("statement", "cancel", first["id"])
    assert process.wait(90) != 0
    blocker.commit()
    assert second_process.wait(90) != 0
    assert cluster.execute("FROM events") == [(2,)]
