"""Writes a crashed cluster's data directory and its backups to tests/data/formats: `make fixtures`.

The archive includes that cluster's tokens, which are valid nowhere else.
"""

import subprocess

import pyarrow as pa

from harness import REPOSITORY_ROOT, Cluster

FIXTURE_DIRECTORY = REPOSITORY_ROOT / "tests/data/formats"


def create_fixture(directory):
    """Returns the archive's path. tests/test_formats.py names what it holds."""
    with Cluster(seal_interval="1h", publication_delay="50ms", mounts=0) as cluster:
        backup_directory = cluster.data_directory / "backups"
        cluster.execute(
            "CREATE TABLE events AS SELECT 1::BIGINT AS id",
            "CREATE TABLE totals (id BIGINT PRIMARY KEY, total BIGINT)",
            "CREATE TABLE readings AS SELECT 1::BIGINT AS id",
        )
        cluster.run_cli("table", "partition", "readings")
        cluster.run_cli("snapshot", "tag", cluster.seal(), "first")
        cluster.run_cli("backup", "create", backup_directory)
        cluster.run_cli("clone", "first", "branch")
        cluster.run_cli("token", "revoke", "reader")
        cluster.run_cli("sql", "INSERT INTO totals VALUES (1, 10)", "--idempotency-key", "sealed")
        cluster.ingest("events", pa.table({"id": [2]}))
        cluster.seal()
        cluster.run_cli("backup", "create", backup_directory)
        # These writes exist only in the log.
        cluster.run_cli("sql", "UPDATE totals SET total = total + 1", "--idempotency-key", "logged")
        cluster.ingest("events", pa.table({"id": [3]}))
        cluster.ingest("readings", pa.table({"id": [2]}))
        version = cluster.run_cli("--version").stdout.split()[1]
        path = directory / f"{version}.tar.gz"
        archive_killed_cluster(cluster, path, "backups")
    return path


def archive_killed_cluster(cluster, path, *extra_names):
    cluster.kill_all()
    node_names = cluster.get_process_names("metadata") + cluster.get_process_names("storage")
    command = ["tar", "-czf", path, "--numeric-owner", "-C", cluster.data_directory]
    subprocess.run([*command, "config", *extra_names, *node_names], check=True)


def extract_archive(path, directory):
    directory.mkdir(exist_ok=True)
    subprocess.run(["tar", "-xzf", path, "-C", directory], check=True)


if __name__ == "__main__":
    FIXTURE_DIRECTORY.mkdir(exist_ok=True)
    print(create_fixture(FIXTURE_DIRECTORY))
