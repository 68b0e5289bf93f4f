"""Keyed writes on one cursor of stock ADBC succeed, or fail with an error that names the remedy."""

import uuid

import pytest
from adbc_driver_manager import Error
from pagelayer.writer import IDEMPOTENCY_KEY_OPTION, close_cursor

from harness.endpoints import connect_flight
from tests.regressions.outcome_support import (
    check_outcome,
)

WRITE_COUNT = 500


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize(("key_bytes", "is_refused"), [(32, False), (1024, True)])
def test_each_write_with_a_new_key_is_stored(
    shared_cluster, table_name, key_bytes, is_refused, is_forwarded
):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INTEGER)")
    uri = shared_cluster.endpoints.flight_uris[
        shared_cluster.get_active_gateway_index() ^ is_forwarded
    ]
    stored_count, message = 0, None
    with connect_flight(uri, shared_cluster.endpoints.token) as connection:
        cursor = connection.cursor()
        try:
            for index in range(WRITE_COUNT):
                key = uuid.uuid4().hex.ljust(key_bytes, "~")
                cursor.adbc_statement.set_options(**{IDEMPOTENCY_KEY_OPTION: key})
                cursor.adbc_statement.set_sql_query(f"INSERT INTO {table_name} VALUES ({index})")
                cursor.adbc_statement.execute_update()
                stored_count += 1
        except Error as error:
            message = str(error)
        close_cursor(cursor)
    assert shared_cluster.execute(f"SELECT count(*) FROM {table_name}") == [(stored_count,)]
    check_outcome(
        "new cursor" in (message or "") if is_refused else message is None, (stored_count, message)
    )
