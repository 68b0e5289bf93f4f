"""Sends real signals at seeded times to this process's writes, and checks each outcome.

For a long run: python -m tests.regressions.signal_job WRITER_CONFIG SEED WRITE_COUNT
"""

import collections
import gc
import os
import random
import signal
import sys
import threading
import time
import traceback

import duckdb
import pagelayer
import pyarrow as pa
from pagelayer import discovery

from tests.clients.support import LOCAL_CONFIG

ROW_COUNT = 500


class Job:
    def __init__(self, config_file, seed):
        config = discovery.load_config(config_file)
        uris = [gateway.flight_uri for gateway in discovery.list_gateways(config)]
        self.table, self.random = f"signals_{os.urandom(8).hex()}", random.Random(seed)
        self.connection, self.stateful, self.observer = [
            pagelayer.connect(config_file, config=LOCAL_CONFIG) for _ in range(3)
        ]
        self.writer = pagelayer.Writer(uris, config.token)
        self.observer.execute(f"CREATE TABLE {self.table} (id BIGINT)")
        self.stateful.execute("SET VARIABLE has_state = 1")
        for connection in [self.connection, self.stateful]:
            connection.create_function("keep", lambda value: value, ["BIGINT"], "BIGINT")
        self.observer.execute("CREATE TABLE IF NOT EXISTS signal_rows AS FROM range(500) t(id)")
        self.is_signal_handled, self.signal_stack = False, traceback.StackSummary()
        # Python discards an exception in a finalizer, in any program.
        self.is_signal_discarded = False
        self.counts, self.expected_counts = collections.Counter(), {}

    def handle_signal(self, number, frame):
        self.is_signal_handled, self.signal_stack = True, traceback.extract_stack(frame)
        raise KeyboardInterrupt if number == signal.SIGINT else SystemExit

    def list_writes(self, write_id):
        rows, insert = pa.table({"id": [write_id] * ROW_COUNT}), f"INSERT INTO {self.table}"
        select, key = f"{insert} SELECT {write_id} FROM signal_rows", f"{self.table} {write_id}"
        stream = pa.RecordBatchReader.from_batches(rows.schema, iter(rows.to_batches(10)))
        connection, writer = self.connection, self.writer
        for item in [connection, self.stateful]:
            item.register("frame", rows)
        return {
            "statement": lambda: connection.execute(select),
            "parameter": lambda: connection.execute(
                f"{insert} SELECT ? FROM signal_rows", [write_id]
            ),
            "frame": lambda: connection.execute(f"{insert} FROM frame"),
            "upload": lambda: connection.execute(
                f"{insert} FROM frame WHERE id IN (FROM frame UNION FROM signal_rows)"
            ),
            "function": lambda: connection.execute(
                f"{insert} SELECT keep(id) - id + {write_id} FROM signal_rows"
            ),
            "stateful": lambda: self.stateful.execute(f"{insert} FROM frame"),
            "transaction": lambda: connection.execute(f"BEGIN; {select}; COMMIT"),
            "commit": connection.commit,
            "execute": lambda: writer.execute(select),
            "stream": lambda: writer.ingest(self.table, stream),
            "keyed": lambda: writer.ingest(self.table, rows, idempotency_key=key),
        }

    def run_with_signal(self, write, delay_seconds):
        """Returns whether `write` has returned. Fails if the signal has stopped nothing."""
        number = self.random.choice([signal.SIGINT, signal.SIGINT, signal.SIGTERM])
        may_start = threading.Lock()
        may_start.acquire()

        def send_signal():
            may_start.acquire()
            time.sleep(delay_seconds)
            os.kill(os.getpid(), number)

        has_returned = self.is_signal_handled = self.is_signal_discarded = False
        (thread := threading.Thread(target=send_signal)).start()
        try:
            may_start.release()
            write()
            has_returned, deadline = True, time.monotonic() + delay_seconds + 10
            while not self.is_signal_handled and time.monotonic() < deadline:
                time.sleep(0.001)
            assert self.is_signal_discarded, "".join(
                ["the job has not stopped\n", *self.signal_stack.format()]
            )
        except (KeyboardInterrupt, SystemExit):
            pass
        except (RuntimeError, duckdb.Error) as error:
            # DuckDB's own errors for a signal during a local query and during a Python function.
            words = ["Query interrupted", "KeyboardInterrupt", "SystemExit"]
            if not (self.is_signal_handled and any(word in str(error) for word in words)):
                raise
        thread.join()
        return has_returned

    def run_write(self, write_id, name, delay_seconds):
        """Returns the duration of the write. Without `delay_seconds`, it gets no signal."""
        writes = self.list_writes(write_id)
        if name == "commit":
            self.connection.begin()
            writes["statement"]()
        started_at = time.monotonic()
        if delay_seconds is None:
            writes[name]()
            has_returned = True
        else:
            has_returned = self.run_with_signal(writes[name], delay_seconds)
        duration_seconds = time.monotonic() - started_at
        expected = {ROW_COUNT} if has_returned else {0, ROW_COUNT}
        if name == "keyed":
            writes[name]()
            expected = {ROW_COUNT}
        elif name == "commit" and not has_returned:
            try:
                self.connection.commit()
                expected = {ROW_COUNT}
            except duckdb.TransactionException:
                expected = {0}
        if name in ("commit", "transaction"):
            try:
                self.connection.rollback()
                assert not has_returned
                expected = {0}
            except duckdb.TransactionException:
                pass
        query = f"SELECT count(*) FROM {self.table} WHERE id = {write_id}"
        [(row_count,)] = self.observer.execute(query).fetchall()
        assert row_count in expected, f"{name} has stored {row_count} rows: expected {expected}"
        self.expected_counts[write_id] = row_count
        self.counts["returned" if has_returned else "stored" if row_count else "stopped"] += 1
        return duration_seconds

    def run_writes(self, write_count):
        names, durations = list(self.list_writes(0)), {}
        for write_id, name in enumerate(names * 2):
            durations[name] = self.run_write(write_id, name, None)
        self.counts.clear()
        for write_id in range(2 * len(names), 2 * len(names) + write_count):
            name = names[write_id % len(names)]
            self.run_write(write_id, name, self.random.uniform(0, durations[name]))
            if self.random.random() < 0.1:
                gc.collect()
        # No interrupted write has committed after its check.
        rows = self.observer.execute(f"SELECT id, count(*) FROM {self.table} GROUP BY id")
        assert dict(rows.fetchall()) == {
            key: count for key, count in self.expected_counts.items() if count
        }


def run_job(config_file, seed, write_count):
    job = Job(config_file, int(seed))
    sys.unraisablehook = lambda _: setattr(job, "is_signal_discarded", True)
    for number in [signal.SIGINT, signal.SIGTERM]:
        signal.signal(number, job.handle_signal)
    job.run_writes(int(write_count))
    job.writer.close()
    print(dict(job.counts))


if __name__ == "__main__":
    run_job(*sys.argv[1:])
