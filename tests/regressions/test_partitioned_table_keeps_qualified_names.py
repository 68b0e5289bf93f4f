"""A partitioned table rolls with a qualified CHECK, and is readable in a clone of any name."""

import duckdb
import pytest

from harness import wait_until
from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
)


@pytest.mark.xfail(strict=True, raises=CheckError, reason="the copied CHECK names another table")
def test_table_with_a_qualified_check_rolls(start_cluster):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE events (weight INTEGER, CHECK (events.weight > 0))")
    is_refused = (
        client.send_sql("ALTER TABLE events SET (partition_max_rows = 2)").reason == "invalid"
    )
    for _ in range(3):
        client.execute("INSERT INTO events VALUES (1), (2)")
        cluster.seal()
    [(partition_count,)] = client.execute(
        "SELECT count(*) FROM duckdb_tables() WHERE table_name LIKE 'events%'"
    ).rows
    check_condition(is_refused or partition_count == 4, f"{partition_count=}")


@pytest.mark.xfail(
    strict=True, raises=CheckError, reason="the view's schema name is ambiguous in the clone"
)
def test_table_is_readable_in_a_clone_with_its_schemas_name(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    cluster.execute("CREATE SCHEMA staging", "CREATE TABLE staging.events AS SELECT 1 AS id")
    cluster.run_cli("table", "partition", "staging.events")
    cluster.seal()
    if cluster.run_cli("clone", "latest", "staging", check=False).returncode != 0:
        return
    path = cluster.endpoints.mounts[0] / "staging/latest/staging.duckdb"
    wait_until(path.exists, "the mount has the clone")
    with duckdb.connect(path, read_only=True, config=EMBEDDED_CONFIG) as connection:
        try:
            result = connection.execute("FROM staging.staging.events").fetchall()
        except duckdb.Error as error:
            result = error
    check_condition(result == [(1,)], result)
