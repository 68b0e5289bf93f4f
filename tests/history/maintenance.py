"""Planned operations in place of random faults. No read may fail during any of them."""

import contextlib
import time

from bench.measure import sleep_until
from harness import wait_until
from harness.membership import remove_node, start_metadata_node, start_storage_node
from tests.history.faults import FaultInjector
from tests.history.records import Fault

INITIAL_STORAGE_NODE_COUNT = 3
FINAL_STORAGE_NODE_COUNT = 6


class MaintenanceRunner(FaultInjector):
    def run_schedule(self, period):
        # By then there are old snapshots to move.
        sleep_until(period.start_time + period.duration_seconds / 8)
        self.add_storage_nodes()
        with self.record_step("drain_node", "storage-0"):
            self.cluster.run_cli("node", "drain", "storage-0")
            remove_node(self.cluster, "storage-0")
        self.replace_metadata_leader()
        for name in self.cluster.get_process_names():
            self.restart_in_turn(name)
        for role in self.lane_locks:
            self.restart_exited_processes(role)

    @contextlib.contextmanager
    def record_step(self, kind, name):
        started_at = time.time()
        yield
        wait_until(lambda: self.is_step_complete(name), f"{kind} of {name} is complete")
        self.records.append(Fault(kind, (name,), started_at, time.time()))

    def is_step_complete(self, _name):
        return self.is_cluster_healthy()

    def add_storage_nodes(self):
        for index in range(INITIAL_STORAGE_NODE_COUNT, FINAL_STORAGE_NODE_COUNT):
            name = f"storage-{index}"
            with self.record_step("add_node", name):
                start_storage_node(self.cluster, name)
                self.cluster.run_cli("node", "add", name)

    def replace_metadata_leader(self):
        leader_name = self.cluster.get_status()["metadata_leader"]
        with self.record_step("replace_node", leader_name):
            address = start_metadata_node(self.cluster, "metadata-3")
            self.cluster.run_cli("node", "add", "metadata-3", "--metadata-address", address)
            remove_node(self.cluster, leader_name)

    def restart_in_turn(self, name):
        with self.record_step("restart", name):
            if self.get_role(name) == "mount":
                # SIGTERM would unmount. The supervisor keeps the open files of a killed mount.
                self.cluster.kill_process(name, descendants=False)
            else:
                self.cluster.terminate_process(name)
            self.cluster.restart_process(name)
            wait_until(lambda: self.is_serving(name), f"{name} serves its metrics")

    def is_serving(self, name):
        with contextlib.suppress(OSError):
            return self.cluster.get_metrics(name) is not None
