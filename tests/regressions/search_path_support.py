"""Sends a write with an idempotency key from a new session."""

from adbc_driver_manager import Error

from tests.regressions.guard_support import execute

KEY_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key"


def write_with_key(cluster, key, session_sql, sql, is_transaction):
    """Runs `session_sql` first, unless it is `None`."""
    with cluster.connect_writer() as connection:
        if session_sql is not None:
            execute(connection, session_sql)
        if is_transaction:
            connection.adbc_connection.set_autocommit(False)
            execute(connection, sql)
            connection.adbc_connection.set_options(**{KEY_OPTION: key})
            connection.adbc_connection.commit()
            return
        with connection.cursor() as cursor:
            cursor.adbc_statement.set_options(**{KEY_OPTION: key})
            cursor.execute(sql).fetchall()


def retry_write(cluster, key, session_sql, sql, is_transaction):
    """Returns false if the gateway refuses `key` as that of a different request."""
    try:
        write_with_key(cluster, key, session_sql, sql, is_transaction)
    except Error as error:
        if "different request" not in str(error):
            raise
        return False
    return True
