"""Backups restore byte for byte, send only changed pages, and never exist in part.

With `WEED_BINARY` set to SeaweedFS's `weed`, the tests that take `url` also run against its S3 API.
"""

import itertools
import json
import os
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest

from harness import wait_until
from harness.s3 import BUCKET_NAME, run_s3_server
from tests.wal_snapshot import import_file_with_wal

WEED_BINARY = os.environ.get("WEED_BINARY")
# 16 MB that do not compress: two packs.
CREATE_BLOBS = "CREATE TABLE blobs AS SELECT hash(range) AS value FROM range(2_000_000)"


@pytest.fixture(params=["directory", *(["s3"] if WEED_BINARY else [])])
def url(request, tmp_path, monkeypatch):
    if request.param == "directory":
        yield tmp_path / "backups"
        return
    with run_s3_server(WEED_BINARY) as environment:
        for name, value in environment.items():
            monkeypatch.setenv(name, value)
        yield f"s3://{BUCKET_NAME}/nightly/freight"


def read_snapshot_files(cluster, snapshot="latest"):
    directory = cluster.endpoints.get_database_path(snapshot).parent.resolve()
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def assert_restore_fails(cluster, url, expected_message):
    snapshots = cluster.list_snapshots()
    result = cluster.run_cli("backup", "restore", url, check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr
    assert cluster.list_snapshots() == snapshots


def test_backup_taken_during_ingest_restores_after_the_cluster_is_destroyed(url, start_cluster):
    source = start_cluster(seal_interval="1s")
    source.execute(CREATE_BLOBS, "CREATE TABLE events (id BIGINT)")
    stop = threading.Event()

    def append_until_stopped():
        with source.connect_writer() as connection, connection.cursor() as cursor:
            for start in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(0, 100)):
                cursor.adbc_ingest("events", pa.table({"id": range(start, start + 100)}), "append")

    expected_files = {}
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(append_until_stopped)
        try:
            for _ in range(2):
                source.seal()
                report = source.run_cli_json("backup", "create", url)
                expected_files[report["backup"]] = read_snapshot_files(
                    source, report["snapshot_id"]
                )
        finally:
            stop.set()
        writer.result()
    older_name, newer_name = expected_files
    assert expected_files[older_name] != expected_files[newer_name]
    source.close()

    for name, arguments in [(newer_name, []), (older_name, ["--backup", older_name])]:
        target = start_cluster()
        target.run_cli("backup", "restore", url, *arguments)
        assert read_snapshot_files(target) == expected_files[name]
        [(row_count,)] = target.query("SELECT count(*) FROM events")
        target.ingest("events", pa.table({"id": [row_count]}), "append")
        target.seal()
        assert target.query("SELECT count(*), max(id) FROM events") == [(row_count + 1, row_count)]
        assert_restore_fails(target, url, "not empty")
        target.close()


def test_second_backup_sends_only_the_changed_pages(url, cluster):
    cluster.execute(CREATE_BLOBS)
    cluster.seal()
    first = cluster.run_cli_json("backup", "create", url)
    assert first["sent_page_count"] == first["page_count"] > 60
    assert cluster.run_cli_json("backup", "create", url)["sent_bytes"] == 0

    cluster.execute("CREATE TABLE added AS SELECT 1 AS id")
    cluster.seal()
    second = cluster.run_cli_json("backup", "create", url)
    difference = cluster.run_cli_json("snapshot", "diff", first["snapshot_id"])
    assert second["sent_page_count"] == (
        difference["changed_page_count"] + difference["added_page_count"]
    )
    assert 0 < second["sent_page_count"] < 10
    full = cluster.run_cli_json("backup", "create", url, "--full")
    assert full["sent_page_count"] == second["page_count"]
    assert len(cluster.run_cli_json("backup", "list", url)) == 4


def test_interrupted_backup_is_not_listed_or_restored(url, start_cluster):
    source, target = start_cluster(), start_cluster()
    source.execute(CREATE_BLOBS)
    source.seal()
    for crash_point in ["backup.after_pack", "backup.before_manifest"]:
        source.run_cli_until_crash(crash_point, "backup", "create", url)
        assert source.run_cli_json("backup", "list", url) == []
        assert_restore_fails(target, url, "no complete backup")
    assert source.run_cli_json("backup", "create", url)["sent_page_count"] == 0
    expected_files = read_snapshot_files(source)

    source.execute("DROP TABLE blobs")
    source.seal()
    source.run_cli_until_crash("backup.before_manifest", "backup", "create", url)
    target.run_cli("backup", "restore", url)
    assert read_snapshot_files(target) == expected_files


def test_killed_restore_resumes_with_the_wal(url, start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster()
    sql = CREATE_BLOBS.replace("2_000_000", "6_000_000") + "; CREATE TABLE a AS SELECT 1 id"
    snapshot_id = import_file_with_wal(source, tmp_path, sql)
    expected_files = read_snapshot_files(source, snapshot_id)
    assert "freight.duckdb.wal" in expected_files
    source.run_cli("backup", "create", url, "--snapshot", snapshot_id)
    arguments = ["backup", "restore", url, "--state-dir", tmp_path / "state"]
    target.run_cli_until_crash("import.after_part", *arguments)
    result = target.run_cli(*arguments, "--json")
    assert "resuming after" in result.stderr
    assert read_snapshot_files(target, json.loads(result.stdout)["snapshot_id"]) == expected_files
    wait_until(lambda: list(read_snapshot_files(target)) == ["freight.duckdb"], "the WAL is sealed")
    assert target.query("FROM a, b") == [(1, 3)]


def test_damaged_backup_is_refused_and_the_next_backup_is_whole(start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster()
    source.execute(CREATE_BLOBS)
    source.seal()
    intact, damaged = tmp_path / "intact", tmp_path / "damaged"
    source.run_cli("backup", "create", intact)
    assert intact.stat().st_mode & 0o077 == 0

    def damage_object(directory_name, change):
        shutil.rmtree(damaged, ignore_errors=True)
        shutil.copytree(intact, damaged)
        path = max((damaged / directory_name).iterdir(), key=lambda path: path.stat().st_size)
        path.write_bytes(change(path.read_bytes()))
        return path

    def flip_bit(data):
        return data[:20] + bytes([data[20] ^ 1]) + data[21:]

    for directory_name in ["manifests", "tables", "packs"]:
        for change in [flip_bit, lambda data: data[:-1], lambda data: b""]:
            assert_restore_fails(target, damaged, damage_object(directory_name, change).name)
    damage_object("manifests", lambda data: b"\x02" + data[1:])
    assert_restore_fails(target, damaged, "backup manifest has format version 2")
    assert_restore_fails(target, tmp_path / "absent", "absent")
    assert_restore_fails(target, "gs://bucket", "unknown scheme")

    damage_object("packs", flip_bit).unlink()
    assert_restore_fails(target, damaged, "packs/")
    assert 0 < source.run_cli_json("backup", "create", damaged)["sent_page_count"] <= 32
    target.run_cli("backup", "restore", f"file://{damaged}")
    assert read_snapshot_files(target) == read_snapshot_files(source)

    source.run_cli("clone", "latest", "other")
    result = source.run_cli("--database", "other", "backup", "create", intact, check=False)
    assert "holds the backups of database freight" in result.stderr
