"""After a failover, an update that is open or rolled back changes no acknowledged value."""

import sys

import adbc_driver_manager
import pytest

from harness.tools import get_binary_path, wait_until
from tests.regressions.replay_support import STORAGE_VERSIONS, create_arguments, fail_over, run
from tests.test_recovery import (
    MAX_CRASH_COUNT,
    get_problems,
    restart_with_engine,
    write_unsealed_row,
)

QUERY = "SELECT zone, is_open, size.x, count(*) FROM shipments GROUP BY ALL"
UPDATE = "UPDATE shipments SET zone = 8, is_open = false, size = {'x': 1}"
# Passes the gateway's first connection, which replays the WAL, to a real engine.
# It is killed at the next.
KILLED_ENGINE = """
import os, signal, socket, subprocess, sys

gateway = socket.socket(fileno=0)
control, child_control = socket.socketpair(type=socket.SOCK_SEQPACKET)
subprocess.Popen([ENGINE, *sys.argv[1:]], stdin=child_control)
message, descriptors, *_ = socket.recv_fds(gateway, 64, 1)
socket.send_fds(control, [message], descriptors)
socket.recv_fds(gateway, 64, 1)
os.kill(os.getpid(), signal.SIGKILL)
"""


@pytest.mark.parametrize("storage_version", STORAGE_VERSIONS)
def test_backfilled_values_survive_a_rollback(start_cluster, storage_version):
    cluster = start_cluster(*create_arguments(storage_version))
    cluster.execute(
        "CREATE TABLE shipments"
        " (id BIGINT PRIMARY KEY, zone INTEGER, is_open BOOLEAN, size STRUCT(x DOUBLE))",
        "INSERT INTO shipments SELECT range, if(range % 10 > 0, 7, NULL) AS zone, zone = 7,"
        " {'x': zone / 2} FROM range(1000)",
    )
    cluster.seal()
    cluster.execute(
        "UPDATE shipments SET zone = 7, is_open = true, size = {'x': 3.5} WHERE zone IS NULL"
    )
    fail_over(cluster)
    expected = [(7, True, 3.5, 1000)]
    with cluster.connect_writer(autocommit=False) as connection:
        run(connection, UPDATE)
        assert cluster.execute(QUERY) == expected
        connection.rollback()
    with pytest.raises(adbc_driver_manager.Error, match="Duplicate key"):
        cluster.execute(f"{UPDATE}; INSERT INTO shipments (id) VALUES (1)")
    assert cluster.execute(QUERY) == expected
    cluster.seal()
    assert cluster.query(QUERY) == expected


def test_failing_checkpoint_after_the_replay_halts_the_gateway(start_cluster, tmp_path):
    """Only a halted gateway accepts `pagelayer recover`."""
    cluster = start_cluster(mounts=0)
    write_unsealed_row(cluster)
    cluster.execute("UPDATE events SET id = -id")
    engine_path = tmp_path / "pagelayer-engine"
    installed_path = get_binary_path().with_name(engine_path.name)
    engine_path.write_text(f"#!{sys.executable}\nENGINE = '{installed_path}'\n{KILLED_ENGINE}")
    restart_with_engine(cluster, engine_path)
    wait_until(lambda: "replay_rejected" in get_problems(cluster), "the gateway halts", 120)
    assert cluster.read_log("gateway-0").count("the term has ended") == MAX_CRASH_COUNT
