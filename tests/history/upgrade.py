"""A rolling upgrade by the steps in CHANGELOG.md, in place of random faults."""

import contextlib
import os
import shutil
import time
from pathlib import Path

from bench.measure import sleep_until
from bench.workers import Failure
from harness import wait_until
from harness.tools import get_binary_path, send_get_request
from tests.history.faults import QUERY_MOUNT_NAMES
from tests.history.maintenance import MaintenanceRunner

# Each mix of releases runs for at least one seal.
STEP_SECONDS = 4
RELEASE_FILE_NAMES = ["pagelayer", "pagelayer-engine", "libduckdb.so"]


class Installation:
    """The servers run from `directory`/installed, and commands through the link `command`."""

    def __init__(self, old_binary, directory):
        self.old_binary, self.new_binary = old_binary.resolve(), get_binary_path().resolve()
        self.directory = Path(directory) / "installed"
        self.command_link = Path(directory) / "command"
        self.copy_release(self.old_binary)
        # `pagelayer up` starts the servers with its own executable.
        self.select_command(self.directory / "pagelayer")
        os.environ["PAGELAYER_BINARY"] = str(self.command_link)

    def copy_release(self, binary):
        self.directory.mkdir()
        for name in RELEASE_FILE_NAMES:
            shutil.copy(binary.with_name(name), self.directory)

    def select_command(self, binary):
        self.command_link.with_suffix(".new").symlink_to(binary)
        self.command_link.with_suffix(".new").replace(self.command_link)

    def install_new_release(self):
        """A running process finds its release's engine in the renamed directory."""
        self.directory.rename(self.directory.with_suffix(".old"))
        self.copy_release(self.new_binary)


class UpgradeRunner(MaintenanceRunner):
    def __init__(self, installation, new_query_arguments, *arguments):
        super().__init__(*arguments)
        self.installation, self.new_query_arguments = installation, new_query_arguments
        installation.select_command(installation.old_binary)

    def run_schedule(self, period):
        get_names = self.cluster.get_process_names
        sleep_until(period.start_time + 2 * STEP_SECONDS)
        self.installation.install_new_release()
        for name in get_names("metadata") + get_names("storage"):
            self.upgrade_process(name)
        for name in sorted(
            get_names("gateway"),
            key=lambda name: self.cluster.sum_metric("pagelayer_gateway_active", name),
        ):
            self.upgrade_process(name)
        self.installation.select_command(self.installation.new_binary)
        self.upgrade_query_hosts()
        for name in get_names("mount")[len(QUERY_MOUNT_NAMES) :]:
            self.upgrade_process(name)
        for role in self.lane_locks:
            self.restart_exited_processes(role)
        self.cluster.run_cli("raise-format-level")
        time.sleep(STEP_SECONDS)
        if time.time() > period.end_time:
            self.records.append(Failure("the upgrade outlasted the clients: raise --duration"))

    def upgrade_process(self, name):
        self.restart_in_turn(name)
        time.sleep(STEP_SECONDS)

    def upgrade_query_hosts(self):
        names = self.cluster.get_process_names("query")
        for name, mount_name in zip(names, QUERY_MOUNT_NAMES, strict=True):
            self.cluster.get_process(name)["command"] += self.new_query_arguments
            with self.record_step("restart", name):
                self.cluster.terminate_process(name)
                self.restart_in_turn(mount_name)
                self.cluster.restart_process(name)
            time.sleep(2 * STEP_SECONDS)
        self.wait_for_peer_count(len(names) - 1)

    def wait_for_peer_count(self, peer_count):
        names = self.cluster.get_process_names("query")
        wait_until(
            lambda: all(
                self.cluster.sum_metric("pagelayer_query_peers", name) == peer_count
                for name in names
            ),
            f"each query service has {peer_count} peers",
        )

    def is_step_complete(self, name):
        uri = self.cluster.get_process(name)["metrics_uri"].removesuffix("/metrics")
        with contextlib.suppress(OSError):
            return send_get_request(f"{uri}/ready")[0] == 200
