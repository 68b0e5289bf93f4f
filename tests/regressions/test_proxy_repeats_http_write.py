"""A proxy that retries after an empty response cannot apply an HTTP write twice."""

import contextlib
import http.client
import json
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from harness import wait_until
from harness.membership import reserve_address
from harness.tools import is_listening
from tests.regressions.guard_support import (
    execute,
)
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)

CONFIGURATION = """
global
    nbthread 1
    maxconn 64
listen http
    mode http
    timeout connect 10s
    timeout client 2m
    timeout server 2m
    option http-buffer-request
    option redispatch 1
    retry-on conn-failure empty-response
    balance roundrobin
    {option}
    bind {0}
    server standby {1}
    server active {2}
"""


def send_update(address, headers):
    """Returns the reply's body, or `None` if it is lost."""
    connection = http.client.HTTPConnection(address, timeout=120)
    with contextlib.closing(connection), contextlib.suppress(OSError, http.client.HTTPException):
        sql = "UPDATE accounts SET balance = balance + 100"
        connection.request("POST", "/v1/sql", sql, headers)
        return connection.getresponse().read().decode()


def is_update_running(cluster):
    return "balance + 100" in cluster.run_cli("--json", "statement", "list").stdout


def run_repeated_update(cluster, option, headers):
    """Kills the standby that has forwarded the update before it replies. Returns the reply."""
    headers = {"authorization": f"Bearer {cluster.endpoints.token}", **headers}
    cluster.execute("CREATE TABLE accounts AS SELECT 0 AS balance")
    standby_index, address = 1 - cluster.get_active_gateway_index(), reserve_address()
    addresses = [urlsplit(uri).netloc for uri in cluster.endpoints.http_uris]
    path = cluster.directory / "haproxy.cfg"
    path.write_text(
        CONFIGURATION.format(
            address, addresses[standby_index], addresses[1 - standby_index], option=option
        )
    )
    cluster.spawn_process("haproxy", ["haproxy", "-db", "-f", path])
    wait_until(lambda: is_listening("127.0.0.1", int(address.split(":")[1])), "haproxy listens")
    with ThreadPoolExecutor() as pool:
        # The table's lock delays the write until the standby is paused.
        with cluster.connect_writer(autocommit=False) as connection:
            execute(connection, "DELETE FROM accounts")
            write = pool.submit(send_update, address, headers)
            wait_until(lambda: write.done() or is_update_running(cluster), "the write arrives")
            cluster.pause_process(f"gateway-{standby_index}")
            connection.rollback()
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: write.done() or cluster.execute("FROM accounts") != [(0,)],
                "the write commits",
                30,
            )
        cluster.kill_process(f"gateway-{standby_index}")
        return write.result()


OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="nothing shows that a proxy has sent the request"
)


def test_write_with_a_key_is_applied_once(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    reply = run_repeated_update(cluster, "option forwardfor", {"idempotency-key": "update"})
    assert json.loads(reply)["is_duplicate"] is True
    assert cluster.execute("FROM accounts") == [(100,)]


def test_write_without_a_key_is_refused(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    assert "came through a proxy" in run_repeated_update(cluster, "option forwardfor", {})
    assert cluster.execute("FROM accounts") == [(0,)]


@OPEN_BUG
def test_write_without_a_key_is_applied_at_most_once(start_cluster):
    cluster = start_cluster(**SERVERS_ONLY)
    run_repeated_update(cluster, "", {})
    check_one_of(cluster.execute("FROM accounts"), [(0,)], [(100,)])
