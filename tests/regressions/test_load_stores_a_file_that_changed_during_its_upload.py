"""`load` stores a whole version of its file, or fails and keeps the table's rows."""

import re
import subprocess

import psutil
import pytest

from harness.tools import get_binary_path, wait_until

ROW_COUNT = 300_000


def has_started_reading(process, path):
    files = psutil.Process(process.pid).open_files()
    return any(file.path == str(path) and file.position > 0 for file in files)


@pytest.mark.parametrize("is_truncated", [True, False])
def test_replacement_is_complete_or_absent(cluster, tmp_path, is_truncated):
    # The paused gateway holds the upload at its start, and must keep its lease meanwhile.
    cluster.stop()
    config_path = cluster.get_writer_config().with_name("server.toml")
    setting = 'gateway_lease_duration = "30s"'
    config_path.write_text(re.sub("gateway_lease_duration = .*", setting, config_path.read_text()))
    cluster.start()
    path = tmp_path.resolve() / "scans.csv"
    path.write_text("id,note\n" + "".join(f"{index},{'x' * 56}\n" for index in range(ROW_COUNT)))
    cluster.execute("CREATE TABLE scans AS SELECT 1 AS id")
    gateway = cluster.get_active_gateway()
    cluster.pause_process(gateway)
    command = [get_binary_path(), "--config", cluster.get_writer_config(), "load", "scans", path]
    with subprocess.Popen([*command, "--mode", "replace"]) as process:
        try:
            wait_until(lambda: has_started_reading(process, path), "the upload has begun")
            if is_truncated:
                path.write_text("")
        finally:
            cluster.resume_process(gateway)
    expected_count = ROW_COUNT if process.returncode == 0 else 1
    assert cluster.execute("SELECT count(*) FROM scans") == [(expected_count,)]
