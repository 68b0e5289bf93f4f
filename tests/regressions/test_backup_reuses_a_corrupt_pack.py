"""A backup that succeeds can be restored, also if an earlier backup has a corrupt pack."""

import signal

import psutil

from harness import wait_until
from harness.cluster import CRASH_POINT_VARIABLE
from harness.tools import get_binary_path
from tests.regressions.nodes_support import SERVERS_ONLY, create_events
from tests.regressions.outcome_support import (
    check_outcome,
)


def create_corrupt_backup(cluster, directory):
    cluster.execute("CREATE TABLE markers (id INTEGER)")
    create_events(cluster, 500_000)
    cluster.run_cli("backup", "create", directory)
    pack = max(directory.glob("packs/*"), key=lambda path: path.stat().st_size)
    contents = bytearray(pack.read_bytes())
    contents[len(contents) // 2] ^= 1
    pack.write_bytes(contents)


def write_and_back_up(cluster, directory, check):
    cluster.execute("INSERT INTO markers VALUES (1)")
    cluster.seal()
    return cluster.run_cli("backup", "create", directory, check=check)


def check_restore(start_cluster, directory):
    cluster = start_cluster(**SERVERS_ONLY)
    arguments = ["backup", "restore", directory, "--state-dir", cluster.directory]
    result = cluster.run_cli(*arguments, check=False)
    check_outcome(result.returncode == 0, result.stderr)


def test_backup_after_a_corruption_can_be_restored(start_cluster, tmp_path):
    cluster = start_cluster(**SERVERS_ONLY)
    create_corrupt_backup(cluster, tmp_path)
    assert "does not match its checksum" in write_and_back_up(cluster, tmp_path, check=True).stderr
    assert cluster.run_cli_json("backup", "create", tmp_path)["sent_page_count"] == 0
    check_restore(start_cluster, tmp_path)


def test_backup_after_an_overlapped_full_backup_can_be_restored(start_cluster, tmp_path):
    cluster = start_cluster(**SERVERS_ONLY)
    create_corrupt_backup(cluster, tmp_path)
    crash_point = cluster.arm_crash_point("command", "backup.after_pack", "stop")
    command = [get_binary_path(), "--config", cluster.description["config"], "backup", "create"]
    environment = {CRASH_POINT_VARIABLE: str(crash_point.parent)}
    full_backup = cluster.spawn_process("backup", [*command, tmp_path, "--full"], environment)
    process = psutil.Process(full_backup.pid)
    wait_until(lambda: process.status() == psutil.STATUS_STOPPED, "the full backup is paused")
    write_and_back_up(cluster, tmp_path, check=False)
    full_backup.send_signal(signal.SIGCONT)
    assert full_backup.wait(120) == 0
    write_and_back_up(cluster, tmp_path, check=True)
    check_restore(start_cluster, tmp_path)
