"""This release opens the data and backups of every earlier one, and refuses newer formats."""

import contextlib
import re

import blake3
import pytest

from harness import Cluster
from harness.commands import run_cli
from tests.format_fixture import FIXTURE_DIRECTORY, create_fixture, extract_archive


@pytest.fixture(scope="module")
def current_archive(tmp_path_factory):
    return create_fixture(tmp_path_factory.mktemp("fixture"))


@pytest.mark.parametrize("name", ["current", *sorted(p.name for p in FIXTURE_DIRECTORY.glob("*"))])
def test_data_directory_and_backups_open(request, start_cluster, name):
    is_current = name == "current"
    path = request.getfixturevalue("current_archive") if is_current else FIXTURE_DIRECTORY / name
    with contextlib.closing(Cluster(mounts=0)) as cluster:
        # An archive must open whatever its age.
        for role in ["metadata", "storage", "gateway"]:
            for index in range(3):
                cluster.set_clock_offset(f"{role}-{index}", 365 * 86_400)
        extract_archive(path, cluster.data_directory)
        cluster.start()
        cluster.run_cli("sql", "INSERT INTO totals VALUES (1, 10)", "--idempotency-key", "sealed")
        cluster.run_cli("sql", "UPDATE totals SET total = total + 1", "--idempotency-key", "logged")
        assert cluster.execute("FROM totals") == [(1, 11)]
        assert cluster.execute("FROM events ORDER BY id") == [(1,), (2,), (3,)]
        assert cluster.execute("FROM readings ORDER BY id") == [(1,), (2,)]
        cluster.execute("INSERT INTO readings VALUES (3)")
        cluster.seal()
        cluster.run_cli("verify")
        result = run_cli(cluster.data_directory / "config/reader.toml", "status", check=False)
        assert "revoked" in result.stderr

        backup_directory = cluster.data_directory / "backups"
        first, _ = cluster.run_cli_json("backup", "list", backup_directory)
        targets = [start_cluster(), start_cluster()]
        targets[0].run_cli("backup", "restore", backup_directory, "--backup", first["backup"])
        report = cluster.run_cli_json("backup", "prune", backup_directory, "--keep-last", 1)
        assert report["removed_backups"] == [first["backup"]] and report["freed_bytes"] > 0
        targets[1].run_cli("backup", "restore", backup_directory)
        assert targets[0].query("FROM events") == [(1,)]
        assert targets[1].query("FROM events, totals ORDER BY 1") == [(1, 1, 10), (2, 1, 10)]
        for database, snapshot in [("freight", "first"), ("branch", "latest")]:
            exported = cluster.directory / f"{database}.duckdb"
            cluster.run_cli("--database", database, "export", snapshot, exported)
            assert exported.read_bytes() == targets[0].endpoints.get_database_path().read_bytes()


def raise_config_version(directory):
    path = directory / "config/server.toml"
    path.write_text(re.sub(r"format_version = \d+", "format_version = 99", path.read_text()))


def raise_storage_version(directory):
    [path] = directory.glob("storage-0/identity+*")
    path.rename(path.with_name(re.sub(r"identity\+\d+", "identity+99", path.name)))


def raise_raft_version(directory):
    """Rewrites the first record: a length, a checksum and a body that starts with the version."""
    path = directory / "metadata-0/raft.log"
    data = path.read_bytes()
    end = 20 + int.from_bytes(data[:4], "little")
    body = (99).to_bytes(2, "little") + data[22:end]
    path.write_bytes(data[:4] + blake3.blake3(body).digest(16) + body + data[end:])


@pytest.mark.parametrize(
    ("role", "raise_version", "format_name"),
    [
        ("storage", raise_config_version, "format_version"),
        ("storage", raise_storage_version, "storage-0"),
        ("metadata", raise_raft_version, "the Raft log"),
    ],
)
def test_newer_format_is_refused_by_name(
    current_archive, tmp_path, role, raise_version, format_name
):
    extract_archive(current_archive, tmp_path)
    raise_version(tmp_path)
    directory = tmp_path / f"{role}-0"
    files = {path: path.read_bytes() for path in directory.iterdir()}
    arguments = [role, "--name", directory.name, "--data-dir", directory, "--listen", "127.0.0.1:0"]
    result = run_cli(tmp_path / "config/server.toml", *arguments, check=False, timeout_seconds=30)
    assert result.returncode == 1
    assert re.search(f"{format_name}.* 99, but this release supports", result.stderr), result.stderr
    assert {path: path.read_bytes() for path in files} == files
