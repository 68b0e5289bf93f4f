"""A view that has lost a commented column does not end the term at the next seal."""

import pytest

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    import_database,
    list_log_lines,
)


@pytest.mark.parametrize("name", ["report", "renamed"])
def test_session_survives_the_seal(start_cluster, name):
    cluster = start_cluster(*create_arguments())
    sql = "CREATE TABLE orders (id INTEGER, note TEXT); CREATE VIEW report AS FROM orders"
    import_database(cluster, sql, "STORAGE_VERSION 'v1.2.0'")
    client = create_gateway_client(cluster)
    session_headers = client.open_session()
    # A refusal of any of these is correct.
    client.send_sql("COMMENT ON COLUMN report.note IS 'free text'")
    client.send_sql("ALTER VIEW report RENAME TO renamed" if name == "renamed" else "SELECT 1")
    client.send_sql("ALTER TABLE orders DROP COLUMN note")
    client.send_sql(f"FROM {name}")
    client.send_sql("INSERT INTO orders (id) VALUES (1)")
    cluster.seal()
    check_condition(
        client.is_session_alive(session_headers),
        list_log_lines(cluster, "gateway", "the term has ended"),
    )
