"""A rolling upgrade by the steps in CHANGELOG.md, in place of random faults."""

import contextlib
import http.client
import os
import time
import urllib.parse
from pathlib import Path

from bench.measure import sleep_until
from harness.tools import get_binary_path
from tests.history.maintenance import MaintenanceRunner

# Each mix of releases runs for at least one seal.
STEP_SECONDS = 4


def install_old_release(old_binary, directory):
    """Makes every command run through a link, which the upgrade replaces by `pagelayer.new`."""
    link = Path(directory) / "pagelayer"
    link.with_suffix(".new").symlink_to(get_binary_path())
    link.symlink_to(old_binary.resolve())
    os.environ["PAGELAYER_BINARY"] = str(link)


class UpgradeRunner(MaintenanceRunner):
    def run_schedule(self, period):
        link = Path(os.environ["PAGELAYER_BINARY"])
        self.new_binary = link.with_suffix(".new").resolve()
        get_names = self.cluster.get_process_names
        sleep_until(period.start_time + STEP_SECONDS)
        for name in get_names("metadata") + get_names("storage"):
            self.upgrade_process(name)
        standby_name, active_name = sorted(
            get_names("gateway"),
            key=lambda name: self.cluster.sum_metric("pagelayer_gateway_active", name),
        )
        self.upgrade_process(standby_name)
        self.cluster.seal()
        self.upgrade_process(active_name)
        link.with_suffix(".new").replace(link)
        for name in get_names("mount"):
            self.upgrade_process(name)
        for role in self.lane_locks:
            self.restart_exited_processes(role)

    def upgrade_process(self, name):
        self.cluster.get_process(name)["command"][0] = str(self.new_binary)
        self.restart_in_turn(name)
        time.sleep(STEP_SECONDS)

    def is_step_complete(self, name):
        """`status` needs the release of the metadata leader, so this asks the process."""
        address = urllib.parse.urlsplit(self.cluster.get_process(name)["metrics_uri"]).netloc
        with (
            contextlib.suppress(OSError),
            contextlib.closing(http.client.HTTPConnection(address, timeout=10)) as connection,
        ):
            connection.request("GET", "/ready")
            return connection.getresponse().status == 200
