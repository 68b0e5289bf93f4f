"""Sends keyed writes over HTTP, retries them as docs/reference/errors.md says, and checks them."""

import contextlib
import http.client
import itertools
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from tests.history.keyed.model import Key, Model, ViolationError, check_rows

RETRY_TIMEOUT_SECONDS = 120
CALL_TIMEOUT_SECONDS = 60
RETRYABLE_REASONS = {"interrupted", "gateway_lost", "unavailable", "conflict", "resource_exhausted"}
# The first word of a name is the kind of request that writes to that table.
TABLE_NAMES = [f"{kind}_{index}" for kind in ("insert", "load") for index in range(3)]
ROWS_QUERY = " UNION ALL ".join(f"SELECT '{name}' AS name, id FROM {name}" for name in TABLE_NAMES)


def create_request(key):
    """Returns the path and the body of a write on the statement path or the append path."""
    if key.table_name.startswith("insert"):
        return "/v1/sql", f"INSERT INTO {key.table_name} SELECT {key.row_id} FROM range(1)"
    return f"/v1/load?table={key.table_name}&mode=append&format=csv", f"id\n{key.row_id}\n"


class Jobs:
    """One job for each table. Set `cluster` to continue on another one."""

    def __init__(self, cluster):
        self.cluster, self.model, self.lock = cluster, Model(), threading.Lock()
        self.sent_keys, self.row_ids = set(), itertools.count()
        cluster.execute(*(f"CREATE TABLE {name} (id BIGINT)" for name in TABLE_NAMES))

    def send_request(self, path, body, headers, gateway_index):
        """Returns the reply, with the header `idempotency-key-state` as `key_state`."""
        endpoints = self.cluster.endpoints
        address = urlsplit(endpoints.http_uris[gateway_index % len(endpoints.http_uris)]).netloc
        headers = {"authorization": f"Bearer {endpoints.token}", **headers}
        connection = http.client.HTTPConnection(address, timeout=CALL_TIMEOUT_SECONDS)
        with contextlib.closing(connection):
            try:
                connection.request("POST", path, body, headers)
                response = connection.getresponse()
                key_state = response.getheader("idempotency-key-state")
                return {**json.load(response), "key_state": key_state}
            except TimeoutError as error:
                raise ViolationError(f"no reply to {body!r} in {CALL_TIMEOUT_SECONDS} s") from error
            except (OSError, http.client.HTTPException) as error:
                outcome = "not_applied" if isinstance(error, ConnectionRefusedError) else "unknown"
                return {"error": repr(error), "reason": "unavailable", "outcome": outcome}

    def send_with_retries(self, path, body, headers, retryable_reasons=RETRYABLE_REASONS):
        """Returns the last reply, and whether an earlier attempt may have committed."""
        deadline, has_unknown_attempt = time.monotonic() + RETRY_TIMEOUT_SECONDS, False
        for attempt_index in itertools.count():
            reply = self.send_request(path, body, headers, len(body) + attempt_index)
            if reply.get("reason") not in retryable_reasons:
                return reply, has_unknown_attempt
            if time.monotonic() > deadline:
                raise ViolationError(f"{body!r} fails after {RETRY_TIMEOUT_SECONDS} s: {reply}")
            has_unknown_attempt |= reply["outcome"] != "not_applied"
            time.sleep(min(0.01 * attempt_index, 0.2))

    def write_row(self, key):
        with self.lock:
            self.sent_keys.add(key)
            previous_sequence = max(self.model.rows.values(), default=0)
        result = self.send_with_retries(*create_request(key), {"idempotency-key": str(key)})
        with self.lock:
            self.model.apply_reply(key, *result, previous_sequence)

    def create_key(self, table_name):
        return Key(table_name, next(self.row_ids))

    def write_rows(self, keys):
        with ThreadPoolExecutor(len(TABLE_NAMES)) as executor:
            list(executor.map(self.write_row, keys))

    def write_new_rows(self, count_per_table):
        self.write_rows(map(self.create_key, TABLE_NAMES * count_per_table))

    @contextlib.contextmanager
    def write_in_background(self, interval_seconds):
        is_finished = threading.Event()

        def run_job(table_name):
            while not is_finished.wait(interval_seconds):
                self.write_row(self.create_key(table_name))
                # This applies a pending append.
                self.send_request("/v1/sql", f"FROM {table_name} LIMIT 1", {}, 0)

        with ThreadPoolExecutor(len(TABLE_NAMES)) as executor:
            futures = [executor.submit(run_job, name) for name in TABLE_NAMES]
            try:
                yield
            finally:
                is_finished.set()
        for future in futures:
            future.result()

    def check_gateway(self, description):
        """Call it while no job writes."""
        reply, _ = self.send_with_retries("/v1/sql", ROWS_QUERY, {})
        if "error" in reply:
            raise ViolationError(f"the query {description} got {reply}")
        rows = [row.values() for row in reply["rows"]]
        check_rows(f"the gateway {description}", self.model.rows, rows)

    def check_snapshot(self, snapshot_id):
        """Returns the model's rows at `snapshot_id`. Call it before any later restore."""
        snapshots = {entry["snapshot_id"]: entry for entry in self.cluster.list_snapshots()}
        rows = self.model.get_rows_at(snapshots[snapshot_id]["commit_sequence"])
        check_rows(f"snapshot {snapshot_id}", rows, self.cluster.query(ROWS_QUERY, snapshot_id))
        return rows
