"""The gateway repeats a write only if it is rolled back completely."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from harness import wait_until
from tests.test_outcomes import create_writer, post_sql

JOB_COUNT = 12
QUERY_COUNT = 4
LOAD_SECONDS = 20


def test_writes_are_stored_once_beside_a_query_that_runs_out_of_memory(start_cluster):
    cluster = start_cluster("--gateway-arg=--engine-memory-limit=128MiB", mounts=0)
    cluster.execute(*(f"CREATE TABLE t{job} (batch BIGINT)" for job in range(JOB_COUNT)))
    is_finished = threading.Event()

    def write_batches(job):
        """Even jobs use the statement path. The query of an odd job applies its append."""
        acknowledged = set()
        with create_writer(cluster) as writer:
            for batch in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
                with contextlib.suppress(Error):
                    if job % 2:
                        writer.ingest(f"t{job}", pa.table({"batch": [batch]}))
                    else:
                        writer.execute(f"INSERT INTO t{job} SELECT {batch} FROM range(1)")
                    acknowledged.add(batch)
                    if job % 2:
                        post_sql(cluster, f"FROM t{job} LIMIT 1")
        return acknowledged

    def repeat_query(index):
        """Each query asks for the whole limit at once. A new text avoids a quarantine."""
        deadline, reasons = time.monotonic() + LOAD_SECONDS, []
        while time.monotonic() < deadline:
            bit_count = 999_000_000 + len(reasons) * QUERY_COUNT + index
            sql = f"SELECT bit_count(bitstring_agg(range, 0, {bit_count})) FROM range(1)"
            reply = post_sql(cluster, sql)
            if "reason" not in reply:
                # It can succeed while a commit raises the limit.
                assert [list(row.values()) for row in reply["rows"]] == [[1]]
            reasons.append(reply.get("reason"))
        return reasons

    with ThreadPoolExecutor(JOB_COUNT + QUERY_COUNT) as executor:
        jobs = [executor.submit(write_batches, job) for job in range(JOB_COUNT)]
        try:
            reasons = set().union(*executor.map(repeat_query, range(QUERY_COUNT)))
        finally:
            is_finished.set()
    assert "resource_exhausted" in reasons
    wait_until(lambda: "error" not in post_sql(cluster, "SELECT 1"), "a gateway serves")
    for job, future in enumerate(jobs):
        counts = dict(cluster.execute(f"SELECT batch, count(*) FROM t{job} GROUP BY batch"))
        assert future.result()
        assert future.result() <= counts.keys()
        assert [batch for batch, count in counts.items() if count > 1] == []


def test_script_whose_commit_conflicts_does_not_repeat_its_temporary_write(start_cluster):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE t (id INT PRIMARY KEY, job TEXT)")
    script = """INSERT INTO steps VALUES (1);
        INSERT INTO t SELECT 1, 'script' WHERE NOT EXISTS (FROM t);
        SELECT sleep_ms(5000)"""

    def is_script_running():
        return any(
            "sleep_ms" in entry["sql"] for entry in cluster.run_cli_json("statement", "list")
        )

    with cluster.connect_writer() as connection, ThreadPoolExecutor(1) as executor:
        connection.execute("CREATE TEMPORARY TABLE steps (id INT)").close()
        attempt = executor.submit(lambda: connection.execute(script).close())
        wait_until(lambda: is_script_running() or attempt.done(), "the script runs")
        # Unless the machine stalls, this commits between the script's snapshot and its commit.
        post_sql(cluster, "INSERT INTO t VALUES (1, 'other')")
        if attempt.exception() is None:
            assert connection.execute("FROM steps").fetchall() == [(1,)]
        else:
            with pytest.raises(Error, match="session has lost"):
                connection.execute("FROM steps")
            assert cluster.execute("FROM t") == [(1, "other")]
