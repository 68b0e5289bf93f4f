"""Gateway failover under load: kills, pauses and crash points (P1, P5, I4 to I6)."""

import contextlib
import itertools
import signal
import threading

import adbc_driver_manager
import psutil
import pyarrow as pa
import pytest

from harness import Cluster, wait_until
from tests.crash_points import find_crash_points

BATCH_ROW_COUNT = 200
OPTIONS = {"seal_interval": "300ms", "publication_delay": "10ms"}

COMMIT_POINTS = find_crash_points("append", "apply", "statement", "commit")
SEAL_POINTS = find_crash_points("seal")
STORAGE_WRITE_POINTS = [
    "storage.before_page_write",
    "storage.after_page_write",
    "storage.after_log_write",
]
FAILOVER_POINTS = find_crash_points("failover", "log")


class Writer(threading.Thread):
    """Sends numbered batches to one gateway, each once, and records which were acknowledged."""

    def __init__(self, cluster, gateway_index, table_name, has_key):
        super().__init__(daemon=True)
        self.cluster, self.gateway_index, self.table_name = cluster, gateway_index, table_name
        self.acknowledged = []
        self.failed = []
        self.is_stopped = threading.Event()
        key = "PRIMARY KEY" if has_key else ""
        cluster.execute(f"CREATE TABLE {table_name} (row_id BIGINT {key}, batch BIGINT)")

    def run(self):
        batches = itertools.count()
        while not self.is_stopped.wait(0.05):
            with (
                contextlib.suppress(adbc_driver_manager.Error),
                self.cluster.endpoints.connect_writer(self.gateway_index) as connection,
                connection.cursor() as cursor,
            ):
                while not self.is_stopped.wait(0.01):
                    self.send_batch(cursor, next(batches))

    def send_batch(self, cursor, batch):
        row_ids = range(batch * BATCH_ROW_COUNT, (batch + 1) * BATCH_ROW_COUNT)
        table = pa.table({"row_id": row_ids, "batch": [batch] * BATCH_ROW_COUNT})
        try:
            cursor.adbc_ingest(self.table_name, table, mode="append")
        except adbc_driver_manager.Error:
            self.failed.append(batch)
            raise
        self.acknowledged.append(batch)

    def read_batches(self, snapshot):
        """Returns the batches in a snapshot, after checking that each is whole and there once."""
        rows = self.cluster.query(
            f"SELECT batch, count(*), count(DISTINCT row_id) FROM {self.table_name} GROUP BY 1",
            snapshot,
        )
        assert [row for row in rows if row[1:] != (BATCH_ROW_COUNT, BATCH_ROW_COUNT)] == []
        return {row[0] for row in rows}


class Load:
    """An append-path writer and a statement-path writer on each gateway."""

    def __init__(self, cluster, prefix):
        self.cluster = cluster
        self.names = [gateway["name"] for gateway in cluster.description["gateways"]]
        self.writers = [
            Writer(cluster, index, f"{prefix}_{index}_{has_key}", has_key)
            for index in range(len(self.names))
            for has_key in (False, True)
        ]
        self.first_snapshot_id = cluster.seal()
        for writer in self.writers:
            writer.start()
        self.wait_for_writes(*self.names)

    def get_roles(self):
        """Returns the names of the active gateway and the standby."""
        active = self.cluster.get_active_gateway()
        return active, next(name for name in self.names if name != active)

    def wait_for_writes(self, *names):
        """Waits until each writer on these gateways has had two more acknowledgments."""
        expected_counts = {
            writer: len(writer.acknowledged) + 2
            for writer in self.writers
            if self.names[writer.gateway_index] in names
        }
        wait_until(
            lambda: all(len(key.acknowledged) >= count for key, count in expected_counts.items()),
            f"writes through {names} are acknowledged",
        )

    def stop(self):
        for writer in self.writers:
            writer.is_stopped.set()
        for writer in self.writers:
            writer.join(60)
            assert not writer.is_alive(), f"a write to {writer.table_name} got no answer"

    def check_history(self):
        """Checks that every acknowledged batch is there, and that each snapshot is a prefix."""
        self.stop()
        last_snapshot_id = self.cluster.seal()
        final_batches = {writer: writer.read_batches(last_snapshot_id) for writer in self.writers}
        for writer, batches in final_batches.items():
            assert set(writer.acknowledged) <= batches
            assert batches <= {*writer.acknowledged, *writer.failed}
        for snapshot_id in range(self.first_snapshot_id, last_snapshot_id):
            # The open connection keeps the DuckDB instance, which the queries share.
            with self.cluster.connect_reader(snapshot_id):
                for writer, batches in final_batches.items():
                    seen = sorted(writer.read_batches(snapshot_id))
                    assert seen == sorted(batches)[: len(seen)], f"snapshot {snapshot_id}"
        return final_batches


@pytest.fixture(scope="module")
def failover_cluster():
    with Cluster(**OPTIONS) as cluster:
        yield cluster
        cluster.run_cli("verify")


@pytest.fixture
def load(failover_cluster, table_name):
    load = Load(failover_cluster, table_name)
    yield load
    print(failover_cluster.format_logs())
    for name in failover_cluster.get_process_names():
        failover_cluster.resume_process(name)
        if failover_cluster.get_process_state(name) == "exited":
            failover_cluster.restart_process(name)
    load.stop()


def get_engine(cluster, name):
    return cluster.get_process_tree(name)[1]


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("crash_point", COMMIT_POINTS + SEAL_POINTS)
def test_gateway_killed_at_a_crash_point_loses_nothing(failover_cluster, load, crash_point):
    active, standby = load.get_roles()
    engine = get_engine(failover_cluster, active)
    failover_cluster.arm_crash_point(active, crash_point, "kill")
    failover_cluster.wait_for_process_state(active, "exited")
    wait_until(lambda: has_exited(engine), "the engine has died with its gateway")
    # The same name takes the lease over at once, on top of its predecessor's stale mount.
    failover_cluster.restart_process(active)
    load.wait_for_writes(active, standby)
    load.check_history()


@pytest.mark.parametrize("crash_point", COMMIT_POINTS + SEAL_POINTS)
def test_replaced_gateway_adds_nothing_when_it_wakes(failover_cluster, load, crash_point):
    active, standby = load.get_roles()
    failover_cluster.arm_crash_point(active, crash_point, "stop")
    failover_cluster.wait_for_process_state(active, "paused")
    load.wait_for_writes(standby)
    snapshot_id = failover_cluster.seal()
    paused_writers = [
        writer for writer in load.writers if load.names[writer.gateway_index] == active
    ]
    recovered = {writer: writer.read_batches(snapshot_id) for writer in paused_writers}
    records = failover_cluster.list_snapshots()

    failover_cluster.resume_process(active)
    load.wait_for_writes(active)
    assert failover_cluster.get_active_gateway() == standby
    final_batches = load.check_history()
    for writer, batches in recovered.items():
        assert final_batches[writer] - batches <= set(writer.acknowledged)
    assert failover_cluster.list_snapshots()[: len(records)] == records


@pytest.mark.parametrize("crash_point", FAILOVER_POINTS)
def test_standby_killed_during_its_recovery_loses_nothing(failover_cluster, load, crash_point):
    active, standby = load.get_roles()
    failover_cluster.arm_crash_point(standby, crash_point, "kill")
    failover_cluster.terminate_process(active)
    failover_cluster.wait_for_process_state(standby, "exited")
    for name in (standby, active):
        failover_cluster.restart_process(name)
    load.wait_for_writes(active, standby)
    load.check_history()


@pytest.mark.parametrize("crash_point", SEAL_POINTS)
def test_storage_node_killed_during_a_seal_leaves_a_whole_snapshot(
    failover_cluster, load, crash_point
):
    active, standby = load.get_roles()
    storage = failover_cluster.get_process_names("storage")[SEAL_POINTS.index(crash_point) % 3]
    failover_cluster.arm_crash_point(active, crash_point, "stop")
    failover_cluster.wait_for_process_state(active, "paused")
    failover_cluster.kill_process(storage)
    failover_cluster.resume_process(active)
    failover_cluster.restart_process(storage)
    load.wait_for_writes(active, standby)
    load.check_history()


@pytest.mark.parametrize("crash_point", STORAGE_WRITE_POINTS)
def test_storage_node_killed_during_its_write_loses_nothing(failover_cluster, load, crash_point):
    storage = failover_cluster.get_process_names("storage")[STORAGE_WRITE_POINTS.index(crash_point)]
    failover_cluster.arm_crash_point(storage, crash_point, "kill")
    failover_cluster.wait_for_process_state(storage, "exited")
    load.wait_for_writes(*load.names)
    load.check_history()


def test_sigterm_hands_over_and_leaves_no_engine_or_mount(failover_cluster, load):
    active, standby = load.get_roles()
    engine = get_engine(failover_cluster, active)
    failover_cluster.terminate_process(active)
    assert has_exited(engine)
    data_directory = failover_cluster.get_process(active)["data_dir"]
    mount_points = [partition.mountpoint for partition in psutil.disk_partitions(all=True)]
    assert [path for path in mount_points if path.startswith(data_directory)] == []
    load.wait_for_writes(standby)
    load.check_history()


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_crashed_or_hung_engine_is_replaced(failover_cluster, load, signal_number):
    active, standby = load.get_roles()
    engine = get_engine(failover_cluster, active)
    engine.send_signal(signal_number)
    wait_until(lambda: has_exited(engine), "the engine is gone")
    load.wait_for_writes(active, standby)
    assert failover_cluster.get_process_state(active) == "running"
    load.check_history()
