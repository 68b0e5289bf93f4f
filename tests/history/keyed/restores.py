"""Repeats earlier keys after each kind of restore. Jobs stop for a restore, as the manual says."""

import random
import tempfile
from pathlib import Path

from tests.history.keyed.jobs import RETRYABLE_REASONS, TABLE_NAMES, create_request
from tests.history.keyed.model import ViolationError

REPEATED_KEY_COUNT = 48


def write_and_seal(jobs, generator):
    """Returns the rows of two snapshots by id. The first one is sealed beside the jobs."""
    jobs.write_new_rows(generator.randint(1, 3))
    with jobs.write_in_background(interval_seconds=0.2):
        snapshot_ids = [jobs.cluster.seal()]
    jobs.write_new_rows(generator.randint(1, 3))
    snapshot_ids.append(jobs.cluster.seal())
    return {snapshot_id: jobs.check_snapshot(snapshot_id) for snapshot_id in snapshot_ids}


def repeat_keys(jobs, generator, description):
    """Repeats only some keys, so that later snapshots differ in more than a suffix."""
    jobs.check_gateway(f"after {description}")
    if generator.random() < 0.25:
        jobs.cluster.restart_process(jobs.cluster.get_active_gateway())
        jobs.model.counts["failovers"] += 1
    # The number of keys depends on timing, and must not change the later steps.
    keys, key_generator = sorted(jobs.sent_keys), random.Random(generator.random())
    try:
        jobs.write_rows(key_generator.sample(keys, min(len(keys) // 2, REPEATED_KEY_COUNT)))
    except ViolationError as error:
        raise ViolationError(f"after {description}: {error}") from error
    jobs.check_gateway(f"after {description} and the repeated keys")


def fence_attempt(jobs):
    """Returns a write that the gateway has promised not to commit: its retry has got `unused`."""
    key = jobs.create_key(TABLE_NAMES[0])
    path, body = create_request(key)
    body += " WHERE (SELECT count(*) FROM later_table) = 0"
    headers = {"idempotency-key": str(key), "idempotency-fence": f"fence-{key}"}
    jobs.send_with_retries("/v1/sql", "DROP TABLE IF EXISTS later_table", {})
    reply, _ = jobs.send_with_retries(path, body, {**headers, "idempotency-key-age": "1"})
    if reply["key_state"] != "unused":
        raise ViolationError(f"the failed retry of {key} got {reply}")
    return path, body, headers


def check_delayed_attempts(jobs, requests):
    jobs.send_with_retries("/v1/sql", "CREATE OR REPLACE TABLE later_table (id BIGINT)", {})
    for request in requests:
        reply, _ = jobs.send_with_retries(*request, RETRYABLE_REASONS - {"conflict"})
        if reply.get("reason") != "conflict":
            raise ViolationError(f"the fenced attempt {request[2]} got {reply} after a restore")


def restore_database(jobs, snapshots, snapshot_id):
    restored_id = jobs.cluster.run_cli_json("restore", snapshot_id)["snapshot_id"]
    jobs.model.rows = dict(snapshots[snapshot_id])
    snapshots[restored_id] = jobs.check_snapshot(restored_id)
    jobs.model.counts["restores"] += 1


def run_restores(jobs, generator, cycle_count, _start_cluster):
    snapshots, fenced_requests = {}, []
    for _ in range(cycle_count):
        snapshots |= write_and_seal(jobs, generator)
        fenced_requests.append(fence_attempt(jobs))
        snapshot_id = generator.choice(list(snapshots))
        restore_database(jobs, snapshots, snapshot_id)
        repeat_keys(jobs, generator, f"`restore {snapshot_id}`")
        check_delayed_attempts(jobs, fenced_requests)


def restore_table(jobs, table_name, snapshot_id, source_rows):
    result = jobs.cluster.run_cli(
        "table", "restore", table_name, "--from", snapshot_id, check=False
    )
    if result.returncode == 0:
        jobs.model.restore_table(table_name, source_rows)
        jobs.model.counts["table_restores"] += 1
    elif "--as NAME" in result.stderr and jobs.model.list_undone_keys(table_name, source_rows):
        jobs.model.counts["refused_table_restores"] += 1
    else:
        raise ViolationError(f"`table restore {table_name} --from {snapshot_id}`: {result.stderr}")


def run_table_restores(jobs, generator, cycle_count, _start_cluster):
    """Every second cycle restores the database first, so a source can be on another branch."""
    snapshots = {}
    for index in range(cycle_count):
        snapshots |= write_and_seal(jobs, generator)
        if index % 2:
            restore_database(jobs, snapshots, generator.choice(list(snapshots)))
        sources = {
            name: generator.choice(list(snapshots)) for name in generator.sample(TABLE_NAMES, 3)
        }
        for table_name, snapshot_id in sources.items():
            restore_table(jobs, table_name, snapshot_id, snapshots[snapshot_id])
        repeat_keys(jobs, generator, f"`table restore` of {sources}")


def run_moves(is_backup, jobs, generator, cycle_count, start_cluster):
    """Moves a snapshot to a new cluster in each cycle."""
    command = ["backup", "restore"] if is_backup else ["import"]
    for _ in range(cycle_count):
        snapshots = write_and_seal(jobs, generator)
        snapshot_id = generator.choice(list(snapshots))
        jobs.write_new_rows(1)
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "copy.duckdb"
            if is_backup:
                jobs.cluster.run_cli("backup", "create", path, "--snapshot", snapshot_id)
            else:
                jobs.cluster.run_cli("export", snapshot_id, path)
            jobs.cluster = start_cluster()
            jobs.cluster.run_cli(*command, path, "--state-dir", directory)
        jobs.model.rows = snapshots[snapshot_id]
        jobs.model.counts["moves"] += 1
        repeat_keys(jobs, generator, f"`{' '.join(command)}`")
