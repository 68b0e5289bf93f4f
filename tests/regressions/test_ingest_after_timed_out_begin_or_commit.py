"""After a begin or a commit of stock ADBC times out, an ingest is refused or has the right mode."""

import contextlib
from urllib.parse import urlsplit

import pyarrow as pa
import pytest
from adbc_driver_manager import Error
from pagelayer.writer import close_cursor

from harness import wait_until
from harness.endpoints import connect_flight
from tests.regressions.nodes_support import SERVERS_ONLY
from tests.regressions.outcome_support import (
    PausableLink,
    check_one_of,
)

TIMEOUT_OPTION = "adbc.flight.sql.rpc.timeout_seconds.update"


@contextlib.contextmanager
def connect_through_link(cluster, autocommit, is_forwarded):
    uri = cluster.endpoints.flight_uris[cluster.get_active_gateway_index() ^ is_forwarded]
    with PausableLink(urlsplit(uri).port) as link:
        connection = connect_flight(f"grpc://{link.address}", cluster.endpoints.token, autocommit)
        cursor = connection.cursor()
        try:
            yield link, connection, cursor
        finally:
            close_cursor(cursor)
            with contextlib.suppress(Error):
                connection.close()


def call_until_timeout(link, connection, function):
    """The gateway runs the call, but its reply arrives after the driver's timeout."""
    connection.adbc_connection.set_options(**{TIMEOUT_OPTION: "4"})
    link.is_open.clear()
    with pytest.raises(Error, match=r"(?i)deadline"):
        function()
    link.is_open.set()
    connection.adbc_connection.set_options(**{TIMEOUT_OPTION: "60"})


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_acknowledged_ingest_after_a_timed_out_begin_is_stored(start_cluster, is_forwarded):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    expected = []
    with connect_through_link(cluster, True, is_forwarded) as (link, connection, cursor):
        call_until_timeout(
            link, connection, lambda: connection.adbc_connection.set_autocommit(False)
        )
        with contextlib.suppress(Error):
            cursor.adbc_ingest("events", pa.table({"id": [1]}), mode="append")
            expected = [(1,)]
    check_one_of(cluster.execute("FROM events"), expected)


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_uncommitted_ingest_after_a_timed_out_commit_is_not_stored(start_cluster, is_forwarded):
    cluster = start_cluster(**SERVERS_ONLY)
    cluster.execute("CREATE TABLE events (id BIGINT)")
    with connect_through_link(cluster, False, is_forwarded) as (link, connection, cursor):
        cursor.adbc_ingest("events", pa.table({"id": [1]}), mode="append")
        call_until_timeout(link, connection, connection.commit)
        wait_until(lambda: cluster.execute("FROM events"), "the first row is committed")
        with contextlib.suppress(Error):
            cursor.adbc_ingest("events", pa.table({"id": [2]}), mode="append")
            connection.rollback()
    check_one_of(cluster.execute("FROM events"), [(1,)])
