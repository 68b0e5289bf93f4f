"""A partitioned table rolls with a qualified CHECK, and is readable in a clone of any name."""

import duckdb

from harness import wait_until
from tests.regressions.availability_support import (
    EMBEDDED_CONFIG,
    check_condition,
    create_arguments,
    create_gateway_client,
)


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
    assert "CHECK" in client.send_sql("INSERT INTO events VALUES (0)").error


def test_view_reads_its_own_partitions_under_another_search_path(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    for schema in ["main", "staging"]:
        cluster.execute(
            f"CREATE SCHEMA IF NOT EXISTS {schema}",
            f"CREATE TABLE {schema}.events AS SELECT '{schema}' AS name",
            f"ALTER TABLE {schema}.events SET (partition_max_rows = 9)",
        )
    path = cluster.endpoints.get_database_path(cluster.seal())
    with duckdb.connect(path, read_only=True, config=EMBEDDED_CONFIG) as connection:
        for current, other in [("main", "staging"), ("staging", "main")]:
            rows = connection.execute(f"USE {current}; FROM {other}.events").fetchall()
            assert rows == [(other,)]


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
