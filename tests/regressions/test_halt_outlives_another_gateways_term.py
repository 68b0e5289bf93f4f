"""A gateway does not halt on failures that precede another gateway's term."""

import sys

from harness import wait_until
from harness.tools import get_binary_path
from tests.test_recovery import (
    KILLED_ENGINE,
    get_problems,
    restart_with_engine,
    write_unsealed_row,
)

HALT_MESSAGE = "halted: run `pagelayer status`"


def test_gateway_serves_the_writes_of_the_other_term(start_cluster, tmp_path):
    cluster = start_cluster("--gateway-arg=--stall-timeout=10m", mounts=0, seal_interval="1h")
    write_unsealed_row(cluster)
    engine_path = tmp_path / "pagelayer-engine"
    installed_path = get_binary_path().with_name(engine_path.name)
    engine_path.write_text(f"#!{sys.executable}\nENGINE = '{installed_path}'\n{KILLED_ENGINE}")
    restart_with_engine(cluster, engine_path)
    wait_until(lambda: "replay_rejected" in get_problems(cluster), "the gateway halts", 120)
    engine_path.unlink()
    engine_path.symlink_to(installed_path)

    cluster.pause_process("gateway-0")
    cluster.restart_process("gateway-1")
    wait_until(lambda: cluster.get_active_gateway() == "gateway-1", "gateway-1 takes over")
    cluster.run_cli("sql", "INSERT INTO events VALUES (3)")
    cluster.kill_process("gateway-1")
    cluster.resume_process("gateway-0")

    def read_rows():
        assert cluster.read_log("gateway-0").count(HALT_MESSAGE) == 1
        return cluster.run_cli("seal", check=False).returncode == 0 and cluster.execute(
            "FROM events"
        )

    assert wait_until(read_rows, "gateway-0 serves") == [(1,), (2,), (3,)]
