"""`table restore` handles a self-referencing foreign key, and a snapshot of another block size."""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
    import_database,
)


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="one INSERT stores parents and children, and --as fails"
)
def test_table_with_a_foreign_key_to_itself(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE TABLE locations (id INT PRIMARY KEY, parent_id INT REFERENCES locations (id))",
        "INSERT INTO locations VALUES (1, NULL)",
        "INSERT INTO locations VALUES (2, 1)",
    )
    arguments = ["table", "restore", "locations", "--from", cluster.seal()]
    results = [
        cluster.run_cli(*arguments, *options, check=False) for options in [[], ["--as", "copy"]]
    ]
    check_condition(
        any(result.returncode == 0 for result in results), [result.stderr for result in results]
    )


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
