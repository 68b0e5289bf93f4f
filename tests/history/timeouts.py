"""Writes to one table whose statement timeouts race with their commits, and their checker.

Short writes to one table share an engine transaction, so a timeout must not affect its neighbours.
"""

import contextlib
import http.client
import itertools
import math
import random
import time
import urllib.parse
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import NamedTuple

from tests.history.writers import RETRYABLE_HTTP_STATUSES

SETUP = [
    "CREATE TABLE timed_rows (write_id BIGINT, row_index INT, PRIMARY KEY (write_id, row_index))"
]
THREAD_COUNT = 3
CALL_TIMEOUT_SECONDS = 10
# The number of rows that the final snapshot may have of a write, by its outcome.
ALLOWED_ROW_COUNTS = {"acknowledged": {2}, "timed out": {0}, "refused": {0}, "unknown": {0, 2}}


class TimedWrite(NamedTuple):
    write_id: int
    outcome: str


class TimedRow(NamedTuple):
    """A row of the final snapshot."""

    write_id: int


def send_timed_write(uri, token, sql, timeout_ms):
    """Returns the outcome of a single attempt."""
    headers = {"authorization": f"Bearer {token}", "statement-timeout": f"{timeout_ms}ms"}
    address = urllib.parse.urlsplit(uri).netloc
    with contextlib.closing(
        http.client.HTTPConnection(address, timeout=CALL_TIMEOUT_SECONDS)
    ) as connection:
        try:
            connection.request("POST", "/v1/sql", sql, headers)
            response = connection.getresponse()
            status, reply = response.status, response.read().decode()
        except (OSError, http.client.HTTPException):
            return "unknown"
    if status == 200:
        return "acknowledged"
    if "cancelled after its statement timeout" in reply:
        return "timed out"
    if status not in RETRYABLE_HTTP_STATUSES:
        raise RuntimeError(f"{sql} with a timeout of {timeout_ms} ms returned {status}: {reply}")
    return "unknown" if status == 503 else "refused"


def run_timed_writes(emit, period, endpoints, seed):
    def run_thread(thread_index):
        generator, timeout_ms = random.Random(f"{seed}-timed-{thread_index}"), 16
        for write_id in itertools.count(thread_index, THREAD_COUNT):
            time.sleep(generator.expovariate(20))
            if time.time() > period.end_time:
                return
            insert, rows = "INSERT INTO timed_rows VALUES", [f"({write_id}, {n})" for n in (0, 1)]
            sql = f"{insert} {rows[0]}, {rows[1]}"
            if generator.random() < 0.2:
                sql = f"{insert} {rows[0]}; SELECT sleep_ms(20); {insert} {rows[1]}"
            uri = generator.choice(endpoints.http_uris)
            outcome = send_timed_write(uri, endpoints.token, sql, math.ceil(timeout_ms))
            emit(TimedWrite(write_id, outcome))
            # The timeout stays near the time that a write takes.
            timeout_ms *= {"acknowledged": 0.7, "timed out": 1.4}.get(outcome, 1)

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(run_thread, range(THREAD_COUNT)))


def read_timed_rows(execute):
    return map(TimedRow._make, execute("SELECT write_id FROM timed_rows"))


def check_timed_writes(history):
    """A write that reports its timeout or a refusal has no effect, and none has a partial one."""
    writes = history.select(TimedWrite)
    row_counts = Counter(row.write_id for row in history.select(TimedRow))
    for write in writes:
        if row_counts[write.write_id] not in ALLOWED_ROW_COUNTS[write.outcome]:
            yield f"{write} has {row_counts[write.write_id]} rows in the final snapshot"
    for outcome in {"acknowledged", "timed out"} - {write.outcome for write in writes}:
        if not history.is_upgrade:
            yield f"no write had the outcome {outcome!r}"
