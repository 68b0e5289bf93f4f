"""Replays a day of seals at speed, while pins accumulate and cold readers check every byte.

A control cluster keeps the state after the first seal. The final timings alternate between the
two clusters, so that both see the same machine load.
"""

import argparse
import hashlib
import json
import os
import random
import statistics
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import adbc_driver_flightsql.dbapi as flight_sql

from harness import Cluster, wait_until

TABLE_COUNT = 64
TABLE_ROW_COUNT = 30_000
HEADER_BYTES = 12_288
BLOCK_BYTES = 262_144
PIN_MOUNT, COLD_MOUNT = 0, 1
TIMING_ROUND_COUNT = 200
SNAPSHOTS_PER_COLD_START = 4
REPLICA_COUNT = 3
FIXED_BYTES_PER_NODE = 50e6
COLLECTION_TIMEOUT_SECONDS = 120

Report = dict[str, Any]


@dataclass(frozen=True)
class Pin:
    snapshot_id: int
    descriptor: int
    digest: str


class Writer:
    """Overwrites one table for each seal. A few tables are far busier than the rest."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.connection: flight_sql.Connection = cluster.connect_writer()
        self.random = random.Random(0)
        self.versions = [0] * TABLE_COUNT
        for index in range(TABLE_COUNT):
            self.execute(f"CREATE TABLE t{index} (version INTEGER, value UBIGINT)")
            self.replace_rows(index)
        self.first_snapshot_id = cluster.seal()

    def execute(self, statement: str) -> None:
        with self.connection.cursor() as cursor:
            cursor.execute(statement)

    def replace_rows(self, index: int) -> None:
        version = self.versions[index]
        self.execute(
            f"CREATE OR REPLACE TABLE t{index} AS SELECT {version} AS version,"
            f" hash(range, {index}, {version}) AS value FROM range({TABLE_ROW_COUNT})"
        )

    def overwrite_and_seal(self) -> tuple[int, float]:
        """Returns the snapshot's id and the duration of its seal in seconds."""
        weights = [1 / (rank + 1) for rank in range(TABLE_COUNT)]
        [index] = self.random.choices(range(TABLE_COUNT), weights)
        self.versions[index] += 1
        self.replace_rows(index)
        started_at = time.monotonic()
        return self.cluster.seal(), time.monotonic() - started_at

    def check_versions(self, snapshot_id: int) -> None:
        query = " UNION ALL ".join(
            f"SELECT {index}, min(version), count(*) FROM t{index}" for index in range(TABLE_COUNT)
        )
        expected = [
            (index, version, TABLE_ROW_COUNT) for index, version in enumerate(self.versions)
        ]
        assert sorted(self.cluster.query(query, snapshot_id, PIN_MOUNT)) == expected


def get_path(cluster: Cluster, snapshot_id: int, mount_index: int) -> Path:
    return Path(cluster.endpoints.get_database_path(snapshot_id, mount_index))


def hash_file(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def pin_snapshot(writer: Writer, snapshot_id: int) -> Pin:
    path = get_path(writer.cluster, snapshot_id, PIN_MOUNT)
    descriptor = os.open(path, os.O_RDONLY)
    writer.check_versions(snapshot_id)
    return Pin(snapshot_id, descriptor, hash_file(path))


def restart_cold_mount(cluster: Cluster) -> None:
    name = f"mount-{COLD_MOUNT}"
    cluster.terminate_process(name)
    cluster.wipe_process(name)
    cluster.restart_process(name)
    directory = get_path(cluster, 0, COLD_MOUNT).parent.parent
    wait_until(lambda: os.path.isdir(directory), f"{name} serves", interval_seconds=0.01)


def reread_pins(cluster: Cluster, pins: list[Pin]) -> None:
    restart_cold_mount(cluster)
    for pin in pins:
        digest = hash_file(get_path(cluster, pin.snapshot_id, COLD_MOUNT))
        assert digest == pin.digest, f"snapshot {pin.snapshot_id} has changed"


def reread_until_stopped(cluster: Cluster, pins: list[Pin], stop: threading.Event) -> int:
    generator, read_count = random.Random(1), 0
    while not stop.wait(0.5):
        reread_pins(cluster, generator.choices(pins, k=SNAPSHOTS_PER_COLD_START))
        read_count += SNAPSHOTS_PER_COLD_START
    return read_count


def sample_layer_counts(cluster: Cluster, stop: threading.Event) -> int:
    max_layer_count = 0
    while not stop.wait(0.1):
        max_layer_count = max(max_layer_count, cluster.get_status()["layer_count"])
    return max_layer_count


def replay_day(writer: Writer, seal_count: int, pin_count: int) -> tuple[list[Pin], Report]:
    cluster, stop = writer.cluster, threading.Event()
    pins = [pin_snapshot(writer, writer.first_snapshot_id)]
    pinned_indexes = set(random.Random(2).sample(range(seal_count), pin_count - 1))
    started_at = time.monotonic()
    with ThreadPoolExecutor() as executor:
        reader = executor.submit(reread_until_stopped, cluster, pins, stop)
        sampler = executor.submit(sample_layer_counts, cluster, stop)
        try:
            for index in range(seal_count):
                snapshot_id, _ = writer.overwrite_and_seal()
                if index in pinned_indexes:
                    pins.append(pin_snapshot(writer, snapshot_id))
                if index % 500 == 0:
                    seconds = time.monotonic() - started_at
                    raft_mb = get_allocated_bytes(cluster, "metadata") / REPLICA_COUNT / 1e6
                    print(f"seal {index}: {seconds:.0f} s, Raft {raft_mb:.1f} MB", flush=True)
                if reader.done():
                    break
        finally:
            stop.set()
    return pins, {
        "cold_reread_count": reader.result(),
        "seal_count": seal_count,
        "pin_count": len(pins),
        "replay_seconds": round(time.monotonic() - started_at),
        "max_layer_count": sampler.result(),
    }


def time_cold_read(cluster: Cluster, snapshot_id: int, block_id: int) -> tuple[float, float]:
    """Times the first read of a data block on a new mount: alone, and together with its open."""
    restart_cold_mount(cluster)
    opened_at = time.monotonic()
    with get_path(cluster, snapshot_id, COLD_MOUNT).open("rb", buffering=0) as file:
        started_at = time.monotonic()
        block = os.pread(file.fileno(), BLOCK_BYTES, HEADER_BYTES + block_id * BLOCK_BYTES)
        assert len(block) == BLOCK_BYTES
        return time.monotonic() - started_at, time.monotonic() - opened_at


def get_medians_ms(samples: list[dict[str, float]]) -> dict[str, float]:
    return {
        name: round(statistics.median(sample[name] for sample in samples) * 1000, 2)
        for name in samples[0]
    }


def compare_with_control(writer: Writer, control: Writer) -> Report:
    cases = {
        "first_seal": (control.cluster, control.first_snapshot_id),
        "latest": (writer.cluster, writer.cluster.get_status()["latest_snapshot_id"]),
        "oldest": (writer.cluster, writer.first_snapshot_id),
    }
    read_samples = [
        {name: time_cold_read(*case, index % TABLE_COUNT) for name, case in cases.items()}
        for index in range(TIMING_ROUND_COUNT)
    ]
    seal_samples = [
        {"first_seals": control.overwrite_and_seal()[1], "after": writer.overwrite_and_seal()[1]}
        for _ in range(TIMING_ROUND_COUNT)
    ]
    return {
        **{
            figure: get_medians_ms([{name: s[name][index] for name in cases} for s in read_samples])
            for index, figure in enumerate(["cold_read_p50_ms", "cold_open_and_read_p50_ms"])
        },
        "seal_p50_ms": get_medians_ms(seal_samples),
        "load_average": round(os.getloadavg()[0], 1),
    }


def get_allocated_bytes(cluster: Cluster, role: str = "storage") -> int:
    allocated_bytes = 0
    for name in cluster.get_process_names(role):
        for entry in os.scandir(cluster.get_process(name)["data_dir"]):
            try:
                allocated_bytes += entry.stat().st_blocks * 512
            except FileNotFoundError:
                continue
    return allocated_bytes


def release_pins(cluster: Cluster, pins: list[Pin]) -> Report:
    names = cluster.get_process_names("storage")
    retained_bytes = cluster.get_status()["size_bytes"]
    limit_bytes = 1.3 * retained_bytes * REPLICA_COUNT + FIXED_BYTES_PER_NODE * len(names)
    pinned_bytes = get_allocated_bytes(cluster)
    for pin in pins:
        os.close(pin.descriptor)
    started_at = time.monotonic()
    wait_until(
        lambda: get_allocated_bytes(cluster) <= limit_bytes,
        "the space has returned",
        COLLECTION_TIMEOUT_SECONDS,
    )
    collection_seconds = time.monotonic() - started_at
    time.sleep(15)
    return {
        "pinned_mb": round(pinned_bytes / 1e6),
        "retained_file_mb": round(retained_bytes / 1e6),
        "limit_mb": round(limit_bytes / 1e6),
        "seconds_until_below_limit": round(collection_seconds, 1),
        "final_mb": round(get_allocated_bytes(cluster) / 1e6),
    }


def measure_write_amplification(cluster: Cluster) -> Report:
    names = cluster.get_process_names("storage")
    written_bytes = {
        kind: cluster.sum_metric(f"pagelayer_storage_{kind}_written_bytes_total", *names)
        for kind in ["page", "compaction", "relocation", "index"]
    }
    overhead_bytes = sum(written_bytes.values()) - written_bytes["page"]
    return {
        "written_mb": {kind: round(count / 1e6, 1) for kind, count in written_bytes.items()},
        "bytes_per_page_byte": round(overhead_bytes / written_bytes["page"], 3),
    }


def create_cluster() -> Cluster:
    return Cluster(mounts=2, seal_interval="1h", publication_delay="0s", retention="0s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seals", type=int, default=8640)
    parser.add_argument("--pins", type=int, default=800)
    arguments = parser.parse_args()
    with create_cluster() as cluster:
        writer = Writer(cluster)
        pins, report = replay_day(writer, arguments.seals, arguments.pins)
        reread_pins(cluster, pins)
        cluster.run_cli("verify")
        print(report, flush=True)
        with create_cluster() as control_cluster:
            report |= compare_with_control(writer, Writer(control_cluster))
        print(report, flush=True)
        report |= release_pins(cluster, pins)
        writer.check_versions(cluster.seal())
        report |= measure_write_amplification(cluster)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
