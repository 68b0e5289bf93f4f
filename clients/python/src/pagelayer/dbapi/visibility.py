"""Waits until readers can see the writes that have been acknowledged."""

import http.client
import json
import time
import urllib.parse
from collections.abc import Iterator
from typing import Any

import duckdb

from pagelayer.dbapi.session import EMPTY_WRITE
from pagelayer.discovery import (
    DATABASE_HEADER,
    ClusterConfig,
    Gateway,
    create_tls_context,
    refresh_gateways,
)
from pagelayer.writer import create_key

# Limits one attempt, so that a gateway that hangs is abandoned.
ATTEMPT_TIMEOUT_SECONDS = 15
RETRYABLE_STATUSES = (409, 429, 503, 504)


def cycle_gateways(cluster: ClusterConfig, gateways: list[Gateway]) -> Iterator[Gateway]:
    while True:
        yield from list(gateways)
        refresh_gateways(cluster, gateways)


def wait_for_snapshot(
    cluster: ClusterConfig, gateways: list[Gateway], timeout_seconds: float
) -> int:
    """ADBC hides a write's commit sequence, so this waits for that of a later, empty write."""
    deadline = time.monotonic() + timeout_seconds
    commit_sequence, reason = None, "no attempt was made"
    for gateway in cycle_gateways(cluster, gateways):
        timeout = min(deadline - time.monotonic(), ATTEMPT_TIMEOUT_SECONDS)
        if timeout <= 0:
            break
        try:
            if commit_sequence is None:
                reply = call_gateway(cluster, gateway, "/v1/sql", EMPTY_WRITE, timeout)
                commit_sequence = reply["commit_sequence"]
            path = f"/v1/snapshot?commit_sequence={commit_sequence}"
            return int(call_gateway(cluster, gateway, path, None, timeout)["snapshot_id"])
        except (OSError, http.client.HTTPException) as error:
            reason = str(error)
            time.sleep(0.1)
    raise TimeoutError(f"no snapshot with the writes within {timeout_seconds} s: {reason}")


def call_gateway(
    cluster: ClusterConfig, gateway: Gateway, path: str, body: str | None, timeout_seconds: float
) -> Any:
    uri = urllib.parse.urlsplit(gateway.http_uri)
    connection = http.client.HTTPConnection(uri.netloc, timeout=timeout_seconds)
    if uri.scheme == "https":
        context = create_tls_context(cluster)
        connection = http.client.HTTPSConnection(
            uri.netloc, timeout=timeout_seconds, context=context
        )
    headers = {"authorization": f"Bearer {cluster.token}", "idempotency-key": create_key(None)}
    headers[DATABASE_HEADER] = cluster.database
    try:
        connection.request("POST" if body else "GET", path, body, headers)
        response = connection.getresponse()
        text = response.read().decode()
    finally:
        connection.close()
    if response.status in RETRYABLE_STATUSES:
        raise ConnectionError(text)
    if response.status != 200:
        raise duckdb.ConnectionException(f"Connection Error: {gateway.http_uri}{path}: {text}")
    return json.loads(text)
