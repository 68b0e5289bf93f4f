"""The retry of a keyed transaction is a duplicate, also if its DROP INDEX now finds the index."""

import pytest

from tests.regressions.guard_support import execute
from tests.regressions.search_path_support import KEY_OPTION


@pytest.mark.parametrize("has_index", [False, True], ids=["first_run", "control"])
def test_retry_is_a_duplicate(shared_cluster, table_name, has_index):
    schema = table_name
    shared_cluster.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.orders (id INT)")
    create_index = f"CREATE INDEX order_ids ON {schema}.orders (id)"
    if has_index:
        shared_cluster.execute(create_index)
    for _ in range(2):
        with shared_cluster.connect_writer() as connection:
            execute(connection, "SET TimeZone = 'UTC'")
            connection.adbc_connection.set_autocommit(False)
            execute(connection, f"DROP INDEX IF EXISTS {schema}.order_ids")
            execute(connection, f"INSERT INTO {schema}.orders VALUES (1)")
            execute(connection, create_index)
            connection.adbc_connection.set_options(**{KEY_OPTION: schema})
            connection.adbc_connection.commit()
    assert shared_cluster.execute(f"FROM {schema}.orders") == [(1,)]
