"""The seeded fault schedule.

Each role has a lane that injects one fault at a time, and the lanes run concurrently. The seed
fixes each lane's sequence of faults, but not how the lanes interleave. The schedule stays within
the design's assumption of one damaged disk in a group: after a wiped, rolled-back or corrupted
disk, the role's next such fault waits until `status` reports that the role has recovered.
"""

import contextlib
import functools
import os
import random
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psutil

from bench.measure import sleep_until
from bench.workers import Failure
from harness import CommandError, wait_until
from harness.crashing_statement import create_crashing_statement
from tests.crash_points import find_crash_points
from tests.history import isolation
from tests.history.records import Fault

# Most outages outlast a gateway's lease and a Raft election, and none of them a reader's lease.
MAXIMUM_OUTAGE_SECONDS = 3.5
# Longer than a gateway's stall timeout and the timeout of every request.
LONG_OUTAGE_SECONDS = 13
# Longer than P3 allows from `sealed_at` to publication.
SLOW_CHECKPOINT_SECONDS = 16
# A seal starts within this time, unless another fault delays it.
SEAL_START_SECONDS = 5
# These run DuckDB and a query service. The other mounts only read byte ranges, and are their peers.
QUERY_MOUNT_NAMES = ["mount-0", "mount-1"]
DISK_RECOVERY_SECONDS = 10
DISK_DAMAGE = {"wipe", "roll_back", "flip_bytes"}
PROCESS_FAULTS = {"kill": 3, "terminate": 1, "pause": 3, "isolate": 2, "partition_one_way": 3}
SERVER_FAULTS = {"wipe": 3, "roll_back": 3, "flip_bytes": 3, "fill_disk": 2, "isolate_long": 1}
FAULT_WEIGHTS = {
    "gateway": {
        **PROCESS_FAULTS,
        "crash_point": 6,
        "kill_children": 2,
        "pause_children": 1,
        "crashing_statement": 2,
        "slow_checkpoint": 1,
        "isolate_long": 1,
        "wipe": 1,
    },
    "storage": {**PROCESS_FAULTS, **SERVER_FAULTS, "crash_point": 2, "kill_two": 1},
    "metadata": {**PROCESS_FAULTS, **SERVER_FAULTS, "crash_point": 1, "kill_two": 1},
    "mount": {
        **PROCESS_FAULTS,
        "kill": 1,
        "kill_parent": 4,
        "kill_children": 1,
        "crash_point": 3,
        "flip_bytes": 1,
        "expire_lease": 2,
    },
    "query": {**PROCESS_FAULTS, "kill": 2, "kill_children": 5, "pause_children": 1},
    "cluster": {"jump_clock": 6, "kill_all": 1, "fill_all_disks": 1},
}
MEAN_GAP_SECONDS = {
    "gateway": 6,
    "storage": 3,
    "metadata": 4,
    "mount": 4,
    "query": 6,
    "cluster": 10,
}
CRASH_POINT_GROUPS = {
    "gateway": [
        "append",
        "apply",
        "transaction",
        "statement",
        "commit",
        "seal",
        "log",
        "failover",
        "staging",
        "fork",
        "intermediate",
        "checkpointed_commit",
        "partition",
        "table_restore",
    ],
    "storage": ["storage", "compaction"],
    "metadata": ["metadata"],
    "mount": ["mount"],
}


class FaultInjector:
    """Each method `inject_<kind>(name, generator)` injects a fault and undoes it.

    It may return a `Fault`'s field values, or False if it had no effect.
    """

    def __init__(self, cluster, network, seed, lease_seconds, kinds=None):
        self.cluster = cluster
        self.network = network
        self.seed = seed
        self.lease_seconds = lease_seconds
        self.kinds = kinds
        self.records = []
        self.lane_locks = {role: threading.Lock() for role in FAULT_WEIGHTS if role != "cluster"}
        self.damaged_at = {}

    def run_schedule(self, period):
        with ThreadPoolExecutor(len(FAULT_WEIGHTS)) as executor:
            list(executor.map(lambda role: self.run_lane(role, period), FAULT_WEIGHTS))
        for role in self.lane_locks:
            self.restart_exited_processes(role)

    def run_lane(self, role, period):
        schedule = random.Random(f"{self.seed}-{role}")
        weights = {
            kind: weight
            for kind, weight in FAULT_WEIGHTS[role].items()
            if self.kinds is None or kind in self.kinds
        }
        sleep_until(period.start_time)
        while weights:
            time.sleep(schedule.uniform(0.3, 1.7) * MEAN_GAP_SECONDS[role])
            [kind] = schedule.choices(list(weights), list(weights.values()))
            generator = random.Random(schedule.random())
            if time.time() > period.end_time - MAXIMUM_OUTAGE_SECONDS:
                return
            with self.lane_locks.get(role, contextlib.nullcontext()):
                if role in self.lane_locks:
                    self.restart_exited_processes(role)
                if kind in DISK_DAMAGE and role in self.damaged_at and not self.has_recovered(role):
                    kind = generator.choice(list(PROCESS_FAULTS))
                name = self.choose_target(role, generator)
                started_at = time.time()
                fields = getattr(self, f"inject_{kind}")(name, generator)
                if fields is not False:
                    fault = Fault(kind, (name,), started_at, time.time())
                    self.records.append(fault._replace(**fields or {}))
                if kind in DISK_DAMAGE and role in ("storage", "metadata"):
                    self.damaged_at[role] = time.time()

    def get_status(self):
        with contextlib.suppress(CommandError):
            return self.cluster.get_status()

    def choose_target(self, role, generator):
        """Prefers the active gateway, the metadata leader and the mounts that run DuckDB."""
        name = generator.choice(self.cluster.get_process_names(None if role == "cluster" else role))
        if role == "mount" and generator.random() < 0.5:
            return generator.choice(QUERY_MOUNT_NAMES)
        key = {"gateway": "active_gateway", "metadata": "metadata_leader"}.get(role)
        if key and generator.random() < 0.7:
            return (self.get_status() or {}).get(key) or name
        return name

    def has_recovered(self, role):
        if time.time() < self.damaged_at[role] + DISK_RECOVERY_SECONDS:
            return False
        status = self.get_status()
        return status is not None and is_role_healthy(status, role)

    def is_cluster_healthy(self):
        status = self.get_status()
        roles = ["metadata", "storage"]
        return (
            status
            and status["active_gateway"]
            and all(is_role_healthy(status, role) for role in roles)
        )

    def restart_exited_processes(self, role):
        for name in self.cluster.get_process_names(role):
            if self.cluster.get_process_state(name) == "exited":
                last_lines = "\n".join(self.cluster.read_log(name).splitlines()[-5:])
                self.records.append(Failure(f"{name} exited by itself:\n{last_lines}"))
                self.cluster.restart_process(name)

    def get_peers(self, name):
        return [peer for peer in self.cluster.get_process_names() if peer != name]

    def get_role(self, name):
        return self.cluster.get_process(name)["role"]

    def get_data_directory(self, name):
        return self.cluster.get_process(name)["data_dir"]

    def restart_after_outage(self, names, generator):
        for name in names:
            self.cluster.signal_process(name, signal.SIGKILL)
        wait_for_outage(generator)
        for name in names:
            self.cluster.restart_process(name)
        return {"targets": tuple(names)}

    # Processes

    def inject_kill(self, name, generator):
        self.restart_after_outage([name], generator)

    def inject_terminate(self, name, generator):
        self.cluster.terminate_process(name)
        self.restart_after_outage([name], generator)

    def inject_kill_two(self, name, generator):
        names = self.cluster.get_process_names(self.get_role(name))
        return self.restart_after_outage(generator.sample(names, 2), generator)

    def inject_kill_all(self, _name, generator):
        with contextlib.ExitStack() as stack:
            for lock in self.lane_locks.values():
                stack.enter_context(lock)
            started_at = time.time()
            fields = self.restart_after_outage(self.cluster.get_process_names(), generator)
            return {**fields, "started_at": started_at}

    def inject_pause(self, name, generator):
        self.cluster.pause_process(name)
        wait_for_outage(generator)
        self.cluster.resume_process(name)

    def inject_kill_children(self, name, _generator):
        """Kills the engines of a gateway or a query service, or a mount's supervisor."""
        children = self.cluster.get_process_tree(name)[1:]
        signal_processes(children, signal.SIGKILL)
        return None if children else False

    def inject_kill_parent(self, name, generator):
        """Kills a mount but not its supervisor, so its open files must survive."""
        self.cluster.kill_process(name, descendants=False)
        wait_for_outage(generator)
        self.cluster.restart_process(name)

    def inject_pause_children(self, name, generator):
        children = self.cluster.get_process_tree(name)[1:]
        signal_processes(children, signal.SIGSTOP)
        time.sleep(generator.uniform(1, 3 * MAXIMUM_OUTAGE_SECONDS))
        signal_processes(children, signal.SIGCONT)
        return None if children else False

    def inject_crash_point(self, name, generator):
        """Kills or pauses a process at a named step. A failover's steps need a failover first."""
        role = self.get_role(name)
        crash_point = generator.choice(find_crash_points(*CRASH_POINT_GROUPS[role]))
        action = generator.choice(["kill", "stop"])
        names = self.cluster.get_process_names(role) if role == "gateway" else [name]
        paths = {name: self.cluster.arm_crash_point(name, crash_point, action) for name in names}

        def wait_for_trigger():
            with contextlib.suppress(TimeoutError):
                return wait_until(lambda: not all(map(os.path.exists, paths.values())), "", 4)

        if not wait_for_trigger() and role == "gateway":
            self.cluster.restart_process(name)
            wait_for_trigger()
        triggered_names = []
        for armed_name, path in paths.items():
            try:
                path.unlink()
            except FileNotFoundError:
                triggered_names.append(armed_name)
        time.sleep(generator.uniform(1, MAXIMUM_OUTAGE_SECONDS) if triggered_names else 0)
        for triggered_name in triggered_names:
            recover = (
                self.cluster.restart_process if action == "kill" else self.cluster.resume_process
            )
            recover(triggered_name)
        if triggered_names:
            return {"targets": tuple(triggered_names), "detail": f"{action} at {crash_point}"}
        return {"kind": "kill"} if role == "gateway" else False

    def inject_crashing_statement(self, _name, generator):
        """Sends statements that crash DuckDB. Each has a new template, so ends a term."""
        statement_count = generator.choice([1, 1, 3])
        for _ in range(statement_count):
            sql = create_crashing_statement(generator.randrange(10**9))
            wait_until(functools.partial(self.is_quarantined, sql), f"{sql} is refused", 120)
        names = tuple(self.cluster.get_process_names("gateway"))
        return {"targets": names, "detail": f"{statement_count} statements"}

    def is_quarantined(self, sql):
        with contextlib.suppress(subprocess.TimeoutExpired):
            return "has crashed the engine" in self.cluster.run_cli("sql", sql, check=False).stderr

    def inject_slow_checkpoint(self, _name, generator):
        """Delays up to three cuts of a seal. The next fault may hit the last of them."""
        names = self.cluster.get_process_names("gateway")
        paths = [
            self.cluster.create_crash_point_directory(name) / "seal.before_checkpoint.delay_seconds"
            for name in names
        ]
        cut_count = generator.choice([1, 1, 2, 3])
        for path in paths:
            path.write_text(str(SLOW_CHECKPOINT_SECONDS))
        time.sleep(SEAL_START_SECONDS + (cut_count - 1) * SLOW_CHECKPOINT_SECONDS)
        for path in paths:
            path.unlink()
        time.sleep(generator.choice([0, 1, 1]) * SLOW_CHECKPOINT_SECONDS)
        return {"targets": tuple(names), "detail": f"{cut_count} cuts"}

    def inject_jump_clock(self, name, generator):
        offset_seconds = generator.choice([-1, 1]) * generator.choice([5, 120, 86_400])
        self.cluster.set_clock_offset(name, offset_seconds)
        time.sleep(generator.uniform(2, 6))
        self.cluster.set_clock_offset(name, 0)
        return {"detail": f"{offset_seconds:+} s"}

    # Network

    def inject_isolate(self, name, generator):
        """Cuts the process off from all others, or from those of one role."""
        role = generator.choice([None, "metadata", "storage"])
        peers = [peer for peer in self.cluster.get_process_names(role) if peer != name]
        with self.network.drop_packets(create_links(name, peers)):
            wait_for_outage(generator)
        return {"detail": f"from {role or 'all'}"}

    def inject_isolate_long(self, name, _generator):
        """A gateway keeps its route to the metadata nodes, so it must give up its lease itself."""
        role = "storage" if self.get_role(name) == "gateway" else None
        peers = [peer for peer in self.cluster.get_process_names(role) if peer != name]
        with self.network.drop_packets(create_links(name, peers)):
            time.sleep(LONG_OUTAGE_SECONDS)

    def inject_partition_one_way(self, name, generator):
        peers = self.get_peers(name)
        peers = generator.sample(peers, generator.choice([len(peers) // 2, len(peers)]))
        is_outgoing = generator.random() < 0.5
        links = [(name, peer) if is_outgoing else (peer, name) for peer in peers]
        with self.network.drop_packets(links):
            wait_for_outage(generator)
        return {"detail": f"{'to' if is_outgoing else 'from'} {' '.join(sorted(peers))}"}

    def inject_expire_lease(self, name, _generator):
        """Cuts a mount off from the metadata nodes for longer than its lease."""
        links = create_links(name, self.cluster.get_process_names("metadata"))
        with self.network.drop_packets(links):
            started_at = time.time()
            time.sleep(self.lease_seconds + 3)
            return {"started_at": started_at, "ended_at": time.time()}

    # Disks

    def inject_wipe(self, name, generator):
        self.cluster.wipe_process(name)
        self.restart_after_outage([name], generator)

    def inject_roll_back(self, name, generator):
        """Restores a copy of the data directory that is a few seconds old."""
        copy_directory = self.cluster.directory / f"{name}-copy"
        isolation.mount_disk(copy_directory)
        self.cluster.pause_process(name)
        time.sleep(0.1)
        isolation.copy_disk(self.get_data_directory(name), copy_directory)
        self.cluster.resume_process(name)
        time.sleep(generator.uniform(1, 5))
        self.cluster.wipe_process(name)
        isolation.copy_disk(copy_directory, self.get_data_directory(name))
        self.cluster.restart_process(name)
        isolation.run_program("umount", copy_directory)
        shutil.rmtree(copy_directory)

    def inject_flip_bytes(self, name, generator):
        """A restart then makes the process read its files."""
        is_restarted = generator.random() < 0.5 and self.get_role(name) != "mount"
        if is_restarted:
            self.cluster.kill_process(name)
        locations = isolation.flip_bytes(self.get_data_directory(name), generator, 8)
        if is_restarted:
            self.cluster.restart_process(name)
        return {"detail": " ".join(locations)} if locations else False

    def inject_fill_disk(self, name, generator):
        self.fill_disks([name], generator)

    def inject_fill_all_disks(self, _name, generator):
        with self.lane_locks["storage"]:
            return self.fill_disks(self.cluster.get_process_names("storage"), generator)

    def fill_disks(self, names, generator):
        started_at = time.time()
        with contextlib.ExitStack() as stack:
            for name in names:
                stack.enter_context(isolation.fill_disk(self.get_data_directory(name)))
            wait_for_outage(generator)
        return {"targets": tuple(names), "started_at": started_at}


def signal_processes(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def wait_for_outage(generator):
    time.sleep(generator.uniform(0.1, MAXIMUM_OUTAGE_SECONDS))


def create_links(name, peers):
    return [link for peer in peers for link in [(name, peer), (peer, name)]]


def is_role_healthy(status, role):
    states = {node["state"] for node in status["nodes"] if node["role"] == role}
    if role == "storage":
        return states == {"up"} and status["under_replicated_page_count"] == 0
    return states == {"leader", "follower"}
