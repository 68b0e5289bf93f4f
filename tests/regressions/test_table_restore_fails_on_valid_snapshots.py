"""`table restore` handles a self-referencing foreign key, and a snapshot of another block size."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    import_database,
)
from tests.regressions.guard_support import fail_over


@pytest.mark.parametrize("table", ["locations", "sales.locations"])
def test_table_with_a_foreign_key_to_itself(start_cluster, table):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE SCHEMA sales",
        f"""CREATE TABLE {table} (id INT PRIMARY KEY, parent_id INT REFERENCES {table} (id),
            depth INT REFERENCES {table} (id))""",
    )
    empty_id = cluster.seal()
    # The longest chain of row 2 has both keys, and row 5 precedes its parent in the file.
    for values in ["9, NULL, NULL", "5, NULL, NULL", "3, 9, NULL", "4, NULL, 3", "2, 9, 4"]:
        cluster.execute(f"INSERT INTO {table} VALUES ({values})")
    cluster.execute(f"UPDATE {table} SET parent_id = 2 WHERE id = 5")
    query = f"FROM {table} ORDER BY id"
    expected_rows, snapshot_id = cluster.execute(query), cluster.seal()
    cluster.run_cli("table", "restore", table, "--from", empty_id)
    assert cluster.execute(query) == []
    assert (
        "restored 5 rows"
        in cluster.run_cli("table", "restore", table, "--from", snapshot_id).stdout
    )
    fail_over(cluster)
    assert cluster.execute(query) == expected_rows
    with pytest.raises(Error, match="foreign key"):
        cluster.execute(f"INSERT INTO {table} VALUES (7, 8, NULL)")


def test_snapshot_with_another_block_size(start_cluster):
    cluster = start_cluster(*create_arguments())
    empty_snapshot_id = cluster.seal()
    sql = "CREATE TABLE events AS SELECT hash(range) AS id FROM range(100000)"
    snapshot_id = import_database(cluster, sql, "BLOCK_SIZE 16384")
    cluster.run_cli("restore", empty_snapshot_id)
    create_gateway_client(cluster)
    result = cluster.run_cli("table", "restore", "events", "--from", snapshot_id, check=False)
    output = result.stdout + result.stderr
    check_condition(result.returncode == 0 and "restored 100000 rows" in output, output)
