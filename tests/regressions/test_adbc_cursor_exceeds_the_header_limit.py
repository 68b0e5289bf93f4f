"""Keyed writes on one cursor of stock ADBC succeed, or fail with an error that names the remedy."""

import uuid

import pytest
from adbc_driver_manager import Error
from pagelayer.writer import IDEMPOTENCY_KEY_OPTION, close_cursor

from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_outcome,
)

WRITE_COUNT = 500


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the repeated header exceeds the HTTP/2 limit"
)
def test_each_write_with_a_new_key_is_stored(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INTEGER)")
    stored_count, message = 0, None
    with shared_cluster.connect_writer() as connection:
        cursor = connection.cursor()
        try:
            for index in range(WRITE_COUNT):
                cursor.adbc_statement.set_options(**{IDEMPOTENCY_KEY_OPTION: uuid.uuid4().hex})
                cursor.adbc_statement.set_sql_query(f"INSERT INTO {table_name} VALUES ({index})")
                cursor.adbc_statement.execute_update()
                stored_count += 1
        except Error as error:
            message = str(error)
        close_cursor(cursor)
    assert shared_cluster.execute(f"SELECT count(*) FROM {table_name}") == [(stored_count,)]
    check_outcome(message is None or "cursor" in message, (stored_count, message))
