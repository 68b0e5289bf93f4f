"""One round: a new cluster, the clients and the faults of one seed, and a final audit."""

import contextlib
import datetime
import functools
import itertools
import pickle
import shutil
import tempfile
import threading
import traceback
from collections import Counter

from bench.freight import clients
from bench.freight.records import Write
from bench.freight.systems import GatewaySink, create_execute
from bench.freight.workload import Workload
from bench.workers import Failure, Task, run_tasks
from harness import Cluster, wait_until
from harness.crashing_statement import import_crashing_value
from tests.history import (
    blocker,
    clones,
    isolation,
    old_package,
    operations,
    order,
    queries,
    readers,
    sessions,
    shared_work,
    streams,
    table_restores,
    timeouts,
    upgrade,
    writers,
)
from tests.history.checkers import find_violations
from tests.history.faults import QUERY_MOUNT_NAMES, FaultInjector
from tests.history.maintenance import INITIAL_STORAGE_NODE_COUNT, MaintenanceRunner
from tests.history.query_clients import CLIENT_TYPES
from tests.history.records import Fault, History, PinnedRead, SnapshotRead

LEASE_SECONDS = 20
RETENTION_SECONDS = 8
JOBS_PER_PROCESS = 30
PARTITION_ROW_COUNT = 2000
UP_ARGUMENTS = [
    "--seal-interval=3s",
    f"--retention={RETENTION_SECONDS}s",
    f"--lease-duration={LEASE_SECONDS}s",
    "--gateway-arg=--max-partitions=3",
    # Below the size of the bulk loads, and of the result of a long rebuild.
    "--gateway-arg=--staging-threshold=1MiB",
    f"--query-services={len(QUERY_MOUNT_NAMES)}",
    # Small caches, so that pinned readers fetch old page versions from the storage nodes.
    "--mount-arg=--memory-cache-size=64MiB",
    "--mount-arg=--disk-cache-size=128MiB",
]
# Small tables get partial results too.
QUERY_ARGUMENTS = ["--reuse-min-rows=0"]
# The summary shows that these paths ran. A restart resets a counter, so each is a lower bound.
PATH_COUNTERS = {
    "mount": ["delta_pages", "peer_pages", "referred_pages", "peer_hedges", "peer_errors"],
    "gateway": ["repeated_cuts", "staged_loads", "forked_seals", "long_queries"],
    "query": ["cache_hits", "cache_misses", "forwarded", "hedges", "copied_partial_bytes"],
}
INTERMEDIATE_CHECKPOINT_COUNT = (
    'pagelayer_gateway_seal_step_seconds_count{step="intermediate_checkpoint"}'
)


def list_process_names(storage_node_count, mount_count):
    counts = {"metadata": 3, "storage": storage_node_count, "gateway": 2, "mount": mount_count}
    counts["query"] = len(QUERY_MOUNT_NAMES)
    return [f"{role}-{index}" for role, count in counts.items() for index in range(count)]


def create_tasks(cluster, workload):
    endpoints, config_path, seed = cluster.endpoints, cluster.description["config"], workload.seed
    process_count = max(2, workload.job_count // JOBS_PER_PROCESS)
    tasks = [
        Task(writers.run_mover, (endpoints, writers.get_mover_index(workload))),
        Task(writers.run_rebuilder, (endpoints,)),
        Task(readers.poll_command, (config_path, "status", 0.3)),
        Task(readers.poll_command, (config_path, "list", 1)),
        Task(readers.poll_command, (config_path, "seal", 7)),
        Task(readers.audit_snapshots, (endpoints, workload, 0)),
    ]
    for index in range(process_count):
        tasks.append(Task(writers.run_freight_jobs, (endpoints, workload, index, process_count)))
    for index in writers.get_model_job_indexes(workload):
        tasks.append(Task(writers.run_model_job, (endpoints, seed, index)))
    for index in writers.get_producer_indexes(workload):
        tasks.append(Task(writers.run_producer, (endpoints, index)))
    for index, mount_name in enumerate(cluster.get_process_names("mount")):
        tasks.append(Task(readers.poll_mount, (endpoints, index)))
        for hold_seconds in [2, 6 * RETENTION_SECONDS]:
            tasks.append(Task(readers.read_pinned_ranges, (endpoints, seed, index, hold_seconds)))
            if mount_name in QUERY_MOUNT_NAMES:
                arguments = (endpoints, workload, index, hold_seconds)
                tasks.append(Task(readers.query_pinned_snapshots, arguments))
    return tasks


def create_feature_tasks(cluster, workload):
    """The clients of single features and invariants. They need the current Python package."""
    endpoints, config_path, seed = cluster.endpoints, cluster.description["config"], workload.seed
    tasks = [
        Task(sessions.run_session_jobs, (endpoints, workload.seed)),
        Task(order.run_writer, (endpoints, seed)),
        Task(order.run_observer, (endpoints,)),
        Task(clones.run_clone_cycles, (endpoints, config_path, seed)),
        Task(blocker.run_blocker, (endpoints, workload)),
        Task(timeouts.run_timed_writes, (endpoints, seed)),
        Task(streams.read_gateway_streams, (endpoints, seed)),
        Task(streams.read_complete_gateway_streams, (endpoints,)),
    ]
    first_snapshot_id = cluster.get_status()["latest_snapshot_id"]
    for table_name in table_restores.TABLE_NAMES:
        arguments = (endpoints, config_path, seed, first_snapshot_id, table_name)
        tasks.append(Task(table_restores.run_restore_job, arguments))
    tokens = shared_work.create_tokens(cluster, workload)
    for index in range(len(QUERY_MOUNT_NAMES)):
        arguments = (cluster.description, workload, index, tokens, first_snapshot_id)
        tasks.append(Task(shared_work.refresh_panels, arguments))
        # Not the service's own mount, if there are enough.
        mount_index = len(endpoints.mounts) - 1 - index
        tasks.append(Task(queries.record_mount_answers, (endpoints, workload, mount_index)))
        tasks.append(Task(readers.find_wal_files, (endpoints, mount_index)))
        tasks.append(Task(streams.read_service_streams, (cluster.description, seed, index)))
        for protocol, hold_seconds in itertools.product(CLIENT_TYPES, [0, 6 * RETENTION_SECONDS]):
            arguments = (cluster.description, workload, index, protocol, hold_seconds)
            tasks.append(Task(queries.query_service, arguments))
    return tasks


def create_tables(cluster, workload):
    clients.create_tables(GatewaySink(cluster.endpoints), workload)
    for index in writers.get_model_job_indexes(workload):
        cluster.execute(*operations.format_setup(f"model_{index}"))
    cluster.execute(*writers.QUEUE_SETUP, *order.SETUP, *sessions.SETUP, *table_restores.SETUP)
    cluster.execute(*blocker.SETUP, *queries.SETUP, *timeouts.SETUP)
    model_tables = [f"model_{index}_log" for index in writers.get_model_job_indexes(workload)]
    for table_name in [workload.jobs[1].table_name, "archive", *model_tables[:2]]:
        cluster.run_cli("table", "partition", table_name, "--max-rows", PARTITION_ROW_COUNT)
    cluster.seal()


def audit_final_state(emit, cluster, injector, workload):
    """Checks every row of a last snapshot, and that every replica is repaired."""
    snapshot_id = readers.run_command(emit, cluster.description["config"], "seal")
    mount_index = len(QUERY_MOUNT_NAMES) - 1
    with cluster.connect_reader(snapshot_id, mount_index) as connection:
        execute = create_execute(connection)
        execute("SET enable_progress_bar = false")
        first_event_ids = dict.fromkeys(range(workload.job_count), 0)
        states, defects = readers.read_states(execute, workload, first_event_ids)
        emit(SnapshotRead(snapshot_id, QUERY_MOUNT_NAMES[mount_index], states, defects))
        for archival in readers.read_archivals(execute):
            emit(archival)
        for row in [*sessions.read_session_rows(execute), *timeouts.read_timed_rows(execute)]:
            emit(row)

    wait_until(injector.is_cluster_healthy, "`status` reports every node healthy", 90, 0.5)
    # The first pass finds corrupt copies that nothing has read yet, which starts their repair.
    for _ in range(5):
        result = cluster.run_cli("verify", check=False)
        if result.returncode == 0:
            return
        wait_until(injector.is_cluster_healthy, "corrupt copies are repaired", 90, 3)
    emit(Failure(f"`pagelayer verify` failed: {result.stdout[-2000:]}{result.stderr[-2000:]}"))


def record_history(cluster, network, workload, arguments, injector_type):
    import_crashing_value(cluster)
    create_tables(cluster, workload)
    injector = injector_type(cluster, network, workload.seed, LEASE_SECONDS, arguments.fault_kind)
    threads = []

    def inject_faults(period):
        with record_exception(injector.records.append, "fault injection"):
            injector.run_schedule(period)

    def start_injector(period, _records):
        if not threads:
            threads.append(threading.Thread(target=inject_faults, args=(period,), daemon=True))
            threads[0].start()

    tasks = create_tasks(cluster, workload)
    if arguments.old_package:
        tasks = [old_package.wrap_task(task, arguments.old_package) for task in tasks]
    tasks += create_feature_tasks(cluster, workload)
    period, records = run_tasks(tasks, arguments.duration, None, start_injector)
    threads[0].join()
    with record_exception(records.append, "the final audit"):
        audit_final_state(records.append, cluster, injector, workload)
    mount_names = cluster.get_process_names("mount")
    records += injector.records
    return History(workload, period, mount_names, LEASE_SECONDS, records)


@contextlib.contextmanager
def record_exception(emit, description):
    try:
        yield
    except Exception:
        emit(Failure(f"{description} failed: {traceback.format_exc()}"))


def read_path_counters(cluster):
    gateway_logs = map(cluster.read_log, cluster.get_process_names("gateway"))
    counts = Counter(terms=sum(log.count("acquired the gateway lease") for log in gateway_logs))
    for role, counter_names in PATH_COUNTERS.items():
        for name, counter_name in itertools.product(cluster.get_process_names(role), counter_names):
            # `check_recovery` reports a process that is down.
            with contextlib.suppress(OSError):
                metric_name = f"pagelayer_{role}_{counter_name}_total"
                counts[counter_name] += round(cluster.sum_metric(metric_name, name))
    for name in cluster.get_process_names("gateway"):
        with contextlib.suppress(OSError):
            step_count = cluster.get_metrics(name).get(INTERMEDIATE_CHECKPOINT_COUNT, 0)
            counts["intermediate_checkpoints"] += round(step_count)
    return counts


def summarize_history(history, violations, path_counts):
    writes = history.select(Write)
    jobs = history.workload.jobs
    row_count = sum(jobs[w.job_index].batch_row_count for w in writes if w.job_index < len(jobs))
    acknowledgment_times = sorted(write.acknowledged_at for write in writes)
    gaps = [later - earlier for earlier, later in itertools.pairwise(acknowledgment_times)]
    faults, pinned_reads = history.select(Fault), history.select(PinnedRead)
    return {
        "rows_per_second": round(
            row_count / (acknowledgment_times[-1] - history.period.start_time)
        ),
        "max_write_gap_seconds": round(max(gaps), 1),
        "seed": history.workload.seed,
        "faults": Counter(fault.kind for fault in faults),
        "counts": {
            **Counter(type(record).__name__ for record in history.records),
            **path_counts,
            "snapshots": len({read.snapshot_id for read in history.select(SnapshotRead)}),
            "freight_rows": row_count,
            "retried_writes": sum(write.attempt_count > 1 for write in writes),
            "failed_pinned_reads": sum(bool(read.error) for read in pinned_reads),
            "reads_past_retention": sum(
                not read.error and read.started_at > read.opened_at + 2 * RETENTION_SECONDS
                for read in pinned_reads
            ),
            "timed_out_writes": sum(
                write.outcome == "timed out" for write in history.select(timeouts.TimedWrite)
            ),
            "interrupted_streams": sum(
                bool(result.error) and 0 < result.row_count < result.expected_row_count
                for result in history.select(streams.StreamedResult)
            ),
            "faults_after_load": sum(f.started_at > history.period.end_time for f in faults),
        },
        "violation_count": sum(map(len, violations.values())),
        "violations": {promise: messages[:3] for promise, messages in violations.items()},
    }


def run_round(arguments, seed):
    """Returns a summary. Saves the history and the logs under `arguments.output_directory`."""
    workload = Workload(seed, arguments.jobs, arguments.rows_per_second, history_seconds=1)
    # With 4 nodes, log segments move and pages have different replica sets.
    storage_node_count = INITIAL_STORAGE_NODE_COUNT if arguments.maintenance else 3 + seed % 2
    process_names = list_process_names(storage_node_count, arguments.mounts)
    output_directory = arguments.output_directory / f"seed-{seed}"
    shutil.rmtree(output_directory, ignore_errors=True)
    with tempfile.TemporaryDirectory() as library_directory:
        injector_type = MaintenanceRunner if arguments.maintenance else FaultInjector
        query_arguments = QUERY_ARGUMENTS
        if arguments.upgrade_from:
            installation = upgrade.Installation(arguments.upgrade_from, library_directory)
            injector_type = functools.partial(upgrade.UpgradeRunner, installation, QUERY_ARGUMENTS)
            query_arguments = []
        cluster = Cluster(
            *UP_ARGUMENTS,
            *(f"--query-arg={argument}" for argument in query_arguments),
            f"--mounts={arguments.mounts}",
            storage_nodes=storage_node_count,
            environment={"LD_PRELOAD": str(isolation.build_preload_library(library_directory))},
        )
        network = isolation.Network(cluster, process_names)
        for name in process_names:
            if name.startswith(("metadata", "storage")):
                isolation.mount_disk(cluster.data_directory / name)
        with cluster:
            try:
                history = record_history(cluster, network, workload, arguments, injector_type)
                path_counts = read_path_counters(cluster)
            finally:
                shutil.copytree(cluster.data_directory / "logs", output_directory)
    (output_directory / "history.pickle").write_bytes(pickle.dumps(history))
    (output_directory / "faults.txt").write_text(format_faults(history))
    return summarize_history(history, find_violations(history), path_counts)


def format_faults(history):
    def format_time(seconds):
        return datetime.datetime.fromtimestamp(seconds, datetime.UTC).strftime("%T.%f")[:-3]

    return "".join(
        f"{format_time(fault.started_at)} to {format_time(fault.ended_at)} {fault.kind} "
        f"{','.join(fault.targets)} {fault.detail}\n"
        for fault in sorted(history.select(Fault), key=lambda fault: fault.started_at)
    )
