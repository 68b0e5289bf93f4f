"""`import` accepts a valid file whose block size differs from the database's current one."""

from harness import CommandError
from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    import_database,
)


def test_import_of_16_kib_blocks(start_cluster):
    cluster = start_cluster(*create_arguments())
    sql = "CREATE TABLE events AS SELECT hash(i) AS value FROM range(1000000) t(i)"
    error = None
    try:
        import_database(cluster, sql, "BLOCK_SIZE 16384")
    except CommandError as import_error:
        error = import_error
    check_condition(error is None, error)
    assert create_gateway_client(cluster).execute("SELECT count(*) FROM events").rows == [
        (1_000_000,)
    ]
