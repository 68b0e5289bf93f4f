"""dbt builds beside the ingest jobs. Each is compared with the same build on a local file."""

import itertools
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pagelayer

from bench.freight.systems import GatewaySink
from bench.measure import sleep_until, summarize_latencies
from bench.workers import Failure, Period
from bench.writes.loads import Emit, LoadReport
from harness import dbt_project

SCANS_PER_BUILD = 200_000
BUILD_INTERVAL_SECONDS = 100
# A failover fails the build, and a scheduler would repeat it.
MAXIMUM_ATTEMPT_COUNT = 3


def build_with_retries(project: Path, config_path: Path, index: int) -> tuple[object, int]:
    """Returns the relations' digests and the number of attempts."""
    for attempt_count in itertools.count(1):
        try:
            dbt_project.build_project(project, index)
            with pagelayer.connect(config_path) as connection:
                return dbt_project.read_digests(connection), attempt_count
        except Exception as error:
            if attempt_count == MAXIMUM_ATTEMPT_COUNT:
                raise
            print(f"attempt {attempt_count} of build {index} failed: {error}", file=sys.stderr)
    raise AssertionError("itertools.count ended")


def run_builds(emit: Emit, period: Period, sink: GatewaySink, config_path: Path) -> None:
    """Starts a build every `BUILD_INTERVAL_SECONDS`. Its latency includes the digests."""
    build_count = max(1, int(period.duration_seconds // BUILD_INTERVAL_SECONDS))
    with sink, tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(1) as executor:
        # After the period, the local builds would delay the next run.
        local_builds = executor.submit(
            dbt_project.compute_expected_digests, Path(directory), build_count, SCANS_PER_BUILD
        )
        target = dbt_project.get_cluster_target("freight", config_path.resolve())
        project = dbt_project.create_project(Path(directory, "cluster"), target)
        sink.execute("DROP SCHEMA IF EXISTS marts CASCADE; DROP SCHEMA IF EXISTS raw CASCADE")
        digests, latencies, attempt_counts = [], [], []
        for index in range(build_count):
            sleep_until(period.start_time + index * BUILD_INTERVAL_SECONDS)
            started_at = time.time()
            dbt_project.add_scans(sink, index, SCANS_PER_BUILD)
            digest, attempt_count = build_with_retries(project, config_path, index)
            latencies.append(time.time() - started_at)
            digests.append(digest)
            attempt_counts.append(attempt_count)
        row_count, summary = build_count * SCANS_PER_BUILD, summarize_latencies(latencies)
        emit(LoadReport("dbt", row_count, sum(latencies), summary, max(attempt_counts)))
        expected_digests = local_builds.result()
    for index, (actual, expected) in enumerate(zip(digests, expected_digests, strict=True)):
        if actual != expected:
            emit(Failure(f"dbt build {index} has the digests {actual}, expected {expected}"))
