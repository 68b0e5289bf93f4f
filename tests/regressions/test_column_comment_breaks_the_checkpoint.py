"""A comment on a column of a referenced table that calls a macro causes no failover."""

import pytest

from tests.regressions.availability_support import (
    count_failovers,
    create_arguments,
    create_gateway_client,
)
from tests.regressions.guard_support import fail_over

DEFINITION_SQL = "SELECT sql FROM duckdb_tables() WHERE table_name = 'carriers'"


@pytest.mark.parametrize(
    "columns",
    [
        "id INTEGER PRIMARY KEY, rating INTEGER CHECK (is_rating(rating))",
        "id INTEGER PRIMARY KEY DEFAULT 7, rating BOOLEAN DEFAULT is_rating(1)",
    ],
)
def test_comment_is_stored_after_a_failover(start_cluster, columns):
    cluster = start_cluster(*create_arguments())
    cluster.execute(
        "CREATE MACRO is_rating(value) AS value BETWEEN 1 AND 5",
        f"CREATE TABLE carriers ({columns})",
        "CREATE TABLE loads (carrier_id INTEGER REFERENCES carriers (id))",
    )
    cluster.seal()
    expected_definition = cluster.execute(DEFINITION_SQL)
    client = create_gateway_client(cluster)
    cluster.restart_process(cluster.get_active_gateway())
    sql = "COMMENT ON COLUMN carriers.rating IS 'stars'"
    assert count_failovers(client, lambda _: client.send_sql(sql), 2, 0) == 0
    fail_over(cluster)
    sql = "SELECT comment FROM duckdb_columns() WHERE column_name = 'rating'"
    assert cluster.execute(sql) == [("stars",)]
    assert cluster.execute(DEFINITION_SQL) == expected_definition
