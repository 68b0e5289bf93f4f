"""A commit that is refused for its idempotency key ends the transaction."""

import pytest
from adbc_driver_manager import Error

KEY_OPTION = "adbc.flight.sql.rpc.call_header.idempotency-key"


@pytest.mark.parametrize("is_too_long", [False, True])
def test_refused_commit_releases_its_locks(shared_cluster, table_name, is_too_long):
    cluster = shared_cluster
    sql = f"CREATE TABLE {table_name} AS SELECT 1 AS price"
    cluster.run_cli("sql", sql, "--idempotency-key", table_name)
    with cluster.connect_writer(autocommit=False) as connection:
        connection.execute(f"UPDATE {table_name} SET price = 2").close()
        key = "k" * 2000 if is_too_long else table_name
        connection.adbc_connection.set_options(**{KEY_OPTION: key})
        with pytest.raises(Error, match="idempotency key"):
            connection.commit()
        statements = cluster.run_cli_json("statement", "list")
        assert [entry for entry in statements if table_name in entry["sql"]] == []
    assert cluster.execute(f"FROM {table_name}") == [(1,)]
