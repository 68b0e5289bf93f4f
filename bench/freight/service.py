"""Clients of the query service."""

import http.client
import json
import select
import ssl
import sys
import time
import urllib.parse
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from bench.freight.dashboards import Execute
from harness.endpoints import Rows

TIMEOUT_SECONDS = 120
RETRY_DELAY_SECONDS = 0.1

Answer = TypeVar("Answer")
# Returns a query's rows, and the id of the snapshot that it read.
Query = Callable[[str], tuple[Rows, int]]


def connect_http(uri: str, token: str, ca_file: Path | None) -> Query:
    parts = urllib.parse.urlsplit(uri)
    connection = http.client.HTTPConnection(parts.netloc, timeout=TIMEOUT_SECONDS)
    if parts.scheme == "https":
        context = ssl.create_default_context(cafile=ca_file)
        connection = http.client.HTTPSConnection(
            parts.netloc, timeout=TIMEOUT_SECONDS, context=context
        )
    headers = {"authorization": f"Bearer {token}"}

    def run_query(sql: str) -> tuple[Rows, int]:
        # The service closes an idle connection. HTTP pools detect that in the same way.
        if connection.sock and select.select([connection.sock], [], [], 0)[0]:
            connection.close()
        try:
            connection.request("POST", "/v1/sql", sql.encode(), headers)
            response = connection.getresponse()
            body = response.read()
        except (http.client.HTTPException, ssl.SSLEOFError) as error:
            raise ConnectionError(f"{uri}: {error!r}") from error
        if response.status != 200:
            error_type = ConnectionError if response.status == 503 else OSError
            raise error_type(f"{uri} answered {response.status}: {body.decode()}")
        reply = json.loads(body)
        return [tuple(row.values()) for row in reply["rows"]], reply["snapshot_id"]

    return run_query


@dataclass
class ServiceSource:
    """One connection in autocommit mode, as a BI tool's pool has."""

    uri: str
    token: str
    ca_file: Path | None = None
    # How long a query is repeated while the service is down or answers 503.
    retry_seconds: float = 0
    query: Query | None = None

    def run_query(self, sql: str) -> tuple[Rows, int]:
        deadline = time.monotonic() + self.retry_seconds
        while True:
            self.query = self.query or connect_http(self.uri, self.token, self.ca_file)
            try:
                return self.query(sql)
            except OSError as error:
                self.query = None
                if not isinstance(error, ConnectionError) or time.monotonic() >= deadline:
                    raise
                print(f"repeating a query at {time.time():.1f}: {error}", file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)

    def run_on_one_snapshot(self, function: Callable[[Execute], Answer]) -> tuple[Answer, int]:
        """Calls `function` again if a publication fell between its queries."""
        snapshot_ids: list[int] = []

        def execute(sql: str) -> Rows:
            rows, snapshot_id = self.run_query(sql)
            if snapshot_ids and snapshot_id < snapshot_ids[-1]:
                raise OSError(f"latest went back from {snapshot_ids[-1]} to {snapshot_id}")
            snapshot_ids.append(snapshot_id)
            return rows

        while True:
            first_index = len(snapshot_ids)
            answer = function(execute)
            if snapshot_ids[first_index] == snapshot_ids[-1]:
                return answer, snapshot_ids[-1]
