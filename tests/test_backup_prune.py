"""Every backup that a prune keeps restores byte for byte, wherever a backup or prune is stopped."""

import contextlib
import json
import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import psutil
import pytest

from harness import wait_until
from harness.cluster import CRASH_POINT_VARIABLE
from harness.commands import run_cli
from harness.tools import get_binary_path
from tests.crash_points import find_crash_points
from tests.test_backup import read_snapshot_files, url  # noqa: F401

# 12 MB that do not compress: two packs.
REPLACE_BLOBS = "CREATE OR REPLACE TABLE blobs AS SELECT hash(range + {}) value FROM range(1500000)"


class Backups:
    """Records the files that each backup must restore."""

    def __init__(self, cluster, location):
        self.cluster, self.location = cluster, location
        self.files_by_snapshot = {}
        self.restore_count = 0

    def seal_new_blobs(self):
        self.cluster.execute(REPLACE_BLOBS.format(len(self.files_by_snapshot) << 32))
        snapshot_id = self.cluster.seal()
        self.files_by_snapshot[snapshot_id] = read_snapshot_files(self.cluster, snapshot_id)
        return snapshot_id

    def run_command(self, action, *arguments):
        return self.cluster.run_cli_json("backup", action, self.location, *arguments)

    def create_backup(self):
        return self.run_command("create", "--snapshot", self.seal_new_blobs())["backup"]

    def prune_backups(self, keep_count=1):
        return self.run_command("prune", "--keep-last", keep_count)

    @contextlib.contextmanager
    def pause_command(self, crash_point, action, *arguments):
        """Yields a list that receives the command's report after the block."""
        directory = self.cluster.arm_crash_point(action, crash_point, "stop").parent
        command = [get_binary_path(), "--config", self.cluster.description["config"], "--json"]
        process = psutil.Popen(
            [*map(str, [*command, "backup", action, self.location, *arguments])],
            env={**os.environ, CRASH_POINT_VARIABLE: str(directory)},
            stdout=subprocess.PIPE,
        )
        reports = []
        try:
            wait_until(lambda: process.status() == psutil.STATUS_STOPPED, f"{crash_point} is hit")
            yield reports
            process.resume()
            reports.append(json.loads(process.communicate(timeout=120)[0]))
        finally:
            if process.poll() is None:
                process.kill()

    def assert_backups_restore(self):
        """Restores each listed backup into a new database, and returns the backups' names."""
        entries = self.run_command("list")
        for entry in entries:
            self.restore_count += 1
            name = f"restored_{self.restore_count}"
            config = self.cluster.data_directory.joinpath("config/server.toml").read_text()
            assert 'database = "freight"' in config
            config_path = self.cluster.data_directory / f"config/{name}.toml"
            config_path.write_text(config.replace('database = "freight"', f'database = "{name}"'))
            config_path.chmod(0o600)
            command = [get_binary_path(), "--config", config_path, "gateway", "--name", name]
            gateway = self.cluster.spawn_process(
                name, [*command, "--data-dir", self.cluster.data_directory / name]
            )
            directory = self.cluster.endpoints.mounts[0] / name
            wait_until(directory.exists, f"the gateway has created {name}")
            arguments = ["backup", "restore", self.location, "--backup", entry["backup"]]
            self.cluster.run_cli("--database", name, *arguments)
            expected_files = self.files_by_snapshot[entry["snapshot_id"]]
            assert list(expected_files) == ["freight.duckdb"]
            is_equal = (directory / f"latest/{name}.duckdb").read_bytes() == expected_files[
                "freight.duckdb"
            ]
            assert is_equal, entry
            gateway.terminate()
        return [entry["backup"] for entry in entries]


@pytest.fixture
def backups(url, start_cluster):  # noqa: F811
    # The cluster copies the environment, so it starts after `url` has set the S3 server's keys.
    assert not str(url).startswith("s3://") or "AWS_ACCESS_KEY_ID" in os.environ
    return Backups(start_cluster(), url)


def test_prune_keeps_the_newest_backups_and_frees_the_rest(backups):
    names = [backups.create_backup() for _ in range(5)]
    assert backups.prune_backups(9)["freed_bytes"] == 0
    report = backups.prune_backups(2)
    assert (report["removed_backups"], report["kept_backups"]) == (names[:3], names[3:])
    # Free blocks of a kept file hold the third table, and its header keeps a pack of the first.
    assert report["freed_bytes"] > 12_000_000
    assert backups.prune_backups(2)["freed_bytes"] == 0
    assert backups.assert_backups_restore() == names[3:]
    assert backups.run_command("create")["sent_page_count"] == 0
    arguments = ["backup", "prune", backups.location, "--keep-last", 0]
    assert backups.cluster.run_cli(*arguments, check=False).returncode == 2


def test_backups_keep_their_order_after_the_clock_jumps_back(backups, tmp_path):
    (tmp_path / "wall_clock_offset_seconds").write_text("3600")
    backups.seal_new_blobs()
    config_path = backups.cluster.description["config"]
    environment = {**os.environ, CRASH_POINT_VARIABLE: str(tmp_path)}
    run_cli(config_path, "backup", "create", backups.location, environment=environment)
    names = [backups.create_backup(), backups.run_command("create", "--full")["backup"]]
    assert [entry["backup"] for entry in backups.run_command("list")][1:] == names
    assert backups.prune_backups()["kept_backups"] == names[1:]
    assert backups.assert_backups_restore() == names[1:]


def test_paused_backup_survives_a_prune_after_the_store_clock_jumps_back(cluster, tmp_path):
    backups = Backups(cluster, tmp_path / "backups")
    manifest_path = backups.location / "manifests" / backups.create_backup()
    future_time = manifest_path.stat().st_mtime + 2 * 86_400
    os.utime(manifest_path, (future_time, future_time))
    backups.seal_new_blobs()
    with backups.pause_command("backup.after_prune_check", "create"):
        backups.prune_backups()
    assert len(backups.assert_backups_restore()) == 2


def test_paused_backup_survives_a_prune_after_the_store_clock_jumps_forward(cluster, tmp_path):
    backups = Backups(cluster, tmp_path / "backups")
    backups.create_backup()
    with backups.pause_command("backup.after_prune_check", "create") as reports:
        for path in backups.location.glob("*/*"):
            past_time = path.stat().st_mtime - 2 * 86_400
            os.utime(path, (past_time, past_time))
        backups.seal_new_blobs()
        newer_name = backups.run_command("create", "--full")["backup"]
        backups.prune_backups()
        assert not list((backups.location / "pending").iterdir())
    assert backups.assert_backups_restore() == [reports[0]["backup"], newer_name]


def test_killed_prune_damages_nothing_and_the_next_completes_it(backups):
    for crash_point in find_crash_points("prune"):
        for _ in range(2):
            name = backups.run_command("create", "--full", "--snapshot", backups.seal_new_blobs())[
                "backup"
            ]
        arguments = ["backup", "prune", backups.location, "--keep-last", 1]
        backups.cluster.run_cli_until_crash(crash_point, *arguments)
        assert backups.assert_backups_restore()[-1] == name
        assert backups.prune_backups()["freed_bytes"] > 10_000_000


@pytest.mark.parametrize("crash_point", ["backup.before_manifest", "backup.after_prune_check"])
def test_paused_backup_survives_the_prune_of_its_base(backups, crash_point):
    backups.create_backup()
    with backups.pause_command(crash_point, "create") as reports:
        backups.seal_new_blobs()
        newer_name = backups.run_command("create", "--full")["backup"]
        assert len(backups.prune_backups()["removed_backups"]) == 1
    assert set(backups.assert_backups_restore()) == {newer_name, reports[0]["backup"]}
    # Only a backup that had passed its check protected the objects of its base.
    assert (reports[0]["sent_page_count"] == 0) == (crash_point == "backup.after_prune_check")


def test_backup_uses_no_object_that_a_paused_prune_will_delete(backups):
    old_id = backups.seal_new_blobs()
    backups.run_command("create")
    with backups.pause_command("backup.before_manifest", "create", "--snapshot", old_id):
        backups.seal_new_blobs()
        backups.run_command("create", "--full")
        stack = contextlib.ExitStack()
        stack.enter_context(
            backups.pause_command("prune.before_objects", "prune", "--keep-last", 1)
        )
    stack.close()
    assert len(backups.assert_backups_restore()) == 2


def test_concurrent_backups_and_prunes(backups):
    backups.create_backup()
    snapshot_ids = [backups.seal_new_blobs() for _ in range(3)]
    stop = threading.Event()

    def prune_until_stopped():
        while not stop.is_set():
            backups.prune_backups(2)

    def create_backups(snapshot_id):
        for _ in range(4):
            backups.run_command("create", "--snapshot", snapshot_id)

    with ThreadPoolExecutor() as executor:
        pruner = executor.submit(prune_until_stopped)
        try:
            list(executor.map(create_backups, snapshot_ids))
        finally:
            stop.set()
        pruner.result()
    assert len(backups.assert_backups_restore()) >= 2


@pytest.mark.parametrize("options", [[], ["--full"]])
def test_backup_killed_inside_a_range_resumes_after_a_prune(backups, options):
    backups.create_backup()
    backups.create_backup()
    backups.seal_new_blobs()
    snapshot_ids = list(backups.files_by_snapshot)
    difference = backups.cluster.run_cli_json("snapshot", "diff", snapshot_ids[-2])
    backups.cluster.run_cli_until_crash(
        "backup.after_pack", "backup", "create", backups.location, *options
    )
    backups.prune_backups()
    report = backups.run_command("create", *options)
    changed_count = difference["changed_page_count"] + difference["added_page_count"]
    assert report["sent_page_count"] < (report["page_count"] if options else changed_count)
    backups.prune_backups()
    assert backups.assert_backups_restore() == [report["backup"]]


def test_prune_deletes_old_leftovers_but_no_foreign_file_and_refuses_damage(cluster, tmp_path):
    directory = tmp_path / "backups"
    backups = Backups(cluster, directory)
    backups.create_backup()
    leftovers = [directory / "packs" / name for name in ["0" * 32, "1" * 32 + "#1"]]
    foreign_files = [directory / name / "notes.txt" for name in ["packs", "tables", "manifests"]]
    for path in leftovers + foreign_files:
        path.write_text("text")
        os.utime(path, (0, 0))
    recent_leftover = directory / "packs" / ("2" * 32)
    recent_leftover.write_text("text")
    old_packs = set((directory / "packs").iterdir())
    backups.run_command("create", "--full")
    new_packs = set((directory / "packs").iterdir()) - old_packs
    damaged_path = min(new_packs)
    content = damaged_path.read_bytes()
    damaged_path.write_bytes(content[:-1])
    result = cluster.run_cli("backup", "prune", directory, "--keep-last", 1, check=False)
    assert "nothing was deleted" in result.stderr and damaged_path.name in result.stderr
    assert len(backups.run_command("list")) == 2

    damaged_path.write_bytes(content)
    backups.prune_backups()
    assert set((directory / "packs").iterdir()) == {*new_packs, foreign_files[0], recent_leftover}
    assert all(path.exists() for path in foreign_files)
    assert not [
        path for name in ["parts", "pending", "deletions"] for path in (directory / name).iterdir()
    ]
