"""The format level (I34). The tests of crates/metadata cover the processes of older releases."""

import contextlib

from harness import Cluster
from harness.commands import run_cli
from tests.format_fixture import FIXTURE_DIRECTORY, extract_archive


def test_new_cluster_has_the_newest_level(shared_cluster):
    status = shared_cluster.get_status()
    assert status["format_level"] == status["newest_format_level"] > 1
    report = shared_cluster.run_cli_json("raise-format-level")
    assert report == {"format_level": status["format_level"]}


def test_upgraded_cluster_gets_the_level_by_the_command():
    with contextlib.closing(Cluster(mounts=0)) as cluster:
        extract_archive(FIXTURE_DIRECTORY / "0.3.1.tar.gz", cluster.data_directory)
        cluster.start()
        cluster.execute("INSERT INTO events VALUES (4)")
        newest_level = cluster.get_status()["newest_format_level"]
        assert "raise-format-level" in cluster.run_cli("status").stdout

        result = run_cli(cluster.get_writer_config(), "raise-format-level", check=False)
        assert "requires administrator" in result.stderr
        cluster.kill_process("metadata-2")
        result = cluster.run_cli("raise-format-level", check=False)
        assert result.returncode == 1 and '"metadata-2" has not confirmed' in result.stderr
        assert cluster.get_status()["format_level"] == 1

        cluster.restart_process("metadata-2")
        cluster.wait_until_ready("metadata-2")
        assert cluster.run_cli_json("raise-format-level") == {"format_level": newest_level}
        cluster.kill_all()
        cluster.start()
        assert cluster.get_status()["format_level"] == newest_level
        assert "raise-format-level" not in cluster.run_cli("status").stdout
        assert cluster.execute("FROM events ORDER BY id") == [(1,), (2,), (3,), (4,)]
