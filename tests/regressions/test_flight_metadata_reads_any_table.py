"""Flight SQL's catalog commands run no view of a client, and show the session's own tables."""

import pytest

from harness.query import QueryClient
from tests.regressions.guard_support import connect_gateway, create_limited_token, execute

SHADOWING_STATEMENTS = [
    "CREATE TEMPORARY TABLE salaries (amount VARCHAR)",
    """CREATE TEMPORARY VIEW duckdb_views AS SELECT 'a' AS database_name, 'main' AS schema_name,
        error(amount) AS view_name, '' AS comment FROM salaries""",
    "DROP TABLE temp.salaries",
    "CREATE TEMPORARY TABLE scratch (id INTEGER)",
    "USE hr",
]


@pytest.mark.parametrize("server", ["gateway", "service"])
def test_temporary_view_does_not_run_in_get_tables(cluster, server):
    cluster.execute(
        "CREATE TABLE events (id INTEGER); CREATE VIEW event_view AS FROM events",
        "CREATE SCHEMA hr; CREATE TABLE hr.salaries AS SELECT 'classified' AS amount",
    )
    cluster.seal()
    token = create_limited_token(cluster, "job", "main.event*")
    if server == "gateway":
        connection = connect_gateway(cluster, token)
    else:
        connection = QueryClient(cluster, token=token).connect_flight(autocommit=False)
    with connection:
        for sql in SHADOWING_STATEMENTS:
            execute(connection, sql)
        catalogs = connection.adbc_get_objects(depth="tables").read_all().to_pylist()
    tables = {
        (table["table_name"], table["table_type"])
        for catalog in catalogs
        for schema in catalog["catalog_db_schemas"]
        for table in schema["db_schema_tables"]
    }
    assert tables == {("events", "TABLE"), ("event_view", "VIEW")}
