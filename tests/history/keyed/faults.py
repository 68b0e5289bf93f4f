"""Faults under which every acknowledged write must be stored once."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import wait_until
from harness.storage import wait_for_replication
from tests.history.keyed.model import ViolationError
from tests.regressions.nodes_support import exchange_addresses

MEMORY_ARGUMENTS = ["--gateway-arg=--engine-memory-limit=128MiB"]
MEMORY_CYCLE_SECONDS = 5
QUERY_CLIENT_COUNT = 4
# Each needs more than the limit: at once, or by growing.
LARGE_QUERIES = [
    *["SELECT bit_count(bitstring_agg(range, 0, {})) FROM range(1)"] * 7,
    "SELECT len(list(range)) FROM range({})",
]
ADDRESS_ARGUMENTS = ["--storage-nodes=6"]
PARTIAL_START_SECONDS = 20


def count_log_messages(cluster, *messages):
    logs = [cluster.read_log(name) for name in cluster.get_process_names("gateway")]
    return sum(log.count(message) for log in logs for message in messages)


def run_large_queries(jobs, generator, cycle_count, _start_cluster):
    """No other client's write may be lost or repeated, and the gateway must keep its term (I22)."""

    def repeat_query(template, deadline):
        reasons = []
        while not reasons or time.monotonic() < deadline:
            # A new text avoids a quarantine.
            sql = template.format(999_000_000 + next(jobs.row_ids))
            reasons.append(jobs.send_request("/v1/sql", sql, {}, len(reasons)).get("reason"))
        return reasons.count("resource_exhausted")

    for _ in range(cycle_count):
        templates = generator.choices(LARGE_QUERIES, k=QUERY_CLIENT_COUNT)
        deadlines = [time.monotonic() + MEMORY_CYCLE_SECONDS] * QUERY_CLIENT_COUNT
        with jobs.write_in_background(0), ThreadPoolExecutor(QUERY_CLIENT_COUNT) as executor:
            failure_count = sum(executor.map(repeat_query, templates, deadlines))
        jobs.model.counts["exhausted_queries"] += failure_count
        jobs.check_gateway("after the large queries")
        jobs.check_snapshot(jobs.cluster.seal())
    if not jobs.model.counts["exhausted_queries"]:
        raise ViolationError("no query has exhausted the memory")
    if term_count := count_log_messages(jobs.cluster, "the term has ended"):
        raise ViolationError(f"{term_count} terms have ended without a fault")


def find_newest_segment_id(cluster, name):
    paths = Path(cluster.get_process(name)["data_dir"]).glob("log-*")
    return max((int(path.name.split("-")[1]) for path in paths), default=-1)


def restart_on_other_addresses(cluster, generator):
    """The nodes without the newest log segment start first, on the addresses of those with it."""
    gateways, metadata_nodes, names = map(
        cluster.get_process_names, ["gateway", "metadata", "storage"]
    )
    for name in gateways + metadata_nodes + names:
        cluster.kill_process(name)
    generator.shuffle(names)
    names.sort(key=lambda name: find_newest_segment_id(cluster, name))
    early_names, late_names = names[: len(names) // 2], names[len(names) // 2 :]
    for pair in zip(early_names, late_names, strict=True):
        exchange_addresses(cluster, *pair)
    messages = ["recovered", "log recovery waits"]
    previous_count = count_log_messages(cluster, *messages)
    for name in early_names + metadata_nodes + gateways:
        cluster.restart_process(name)
    with contextlib.suppress(TimeoutError):
        wait_until(
            lambda: count_log_messages(cluster, *messages) > previous_count,
            "a gateway has asked for the log",
            PARTIAL_START_SECONDS,
        )
    for name in late_names:
        cluster.restart_process(name)


def run_address_exchanges(jobs, generator, cycle_count, _start_cluster):
    for _ in range(cycle_count):
        wait_for_replication(jobs.cluster)
        jobs.write_new_rows(generator.randint(1, 5))
        with jobs.write_in_background(interval_seconds=0.02):
            time.sleep(generator.uniform(0.1, 1))
            restart_on_other_addresses(jobs.cluster, generator)
        jobs.model.counts["exchanges"] += 1
        jobs.check_gateway("after the exchange of addresses")
        jobs.check_snapshot(jobs.cluster.seal())
