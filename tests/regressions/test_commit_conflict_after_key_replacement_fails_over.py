"""A commit that conflicts on a definition does not end the term, also if it has replaced a key."""

import contextlib

import adbc_driver_manager
import pytest

from tests.regressions.availability_support import (
    check_condition,
    create_arguments,
    create_gateway_client,
    list_log_lines,
    open_transaction,
)
from tests.test_exact_recovery import run

DELETION = "DELETE FROM shipments WHERE id = 1"


def check_conflicting_commit(cluster, *statements):
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE shipments (id INTEGER PRIMARY KEY); CREATE SCHEMA scratch")
    client.execute("INSERT INTO shipments VALUES (1)")
    session_headers = client.open_session()
    connection = cluster.connect_writer(autocommit=False)
    for statement in [*statements, "DROP SCHEMA scratch"]:
        run(connection, statement)
    client.execute("CREATE TABLE scratch.other_job (id INTEGER)")
    with pytest.raises(adbc_driver_manager.Error):
        connection.commit()
    with contextlib.suppress(adbc_driver_manager.Error):
        connection.close()
    check_condition(
        client.is_session_alive(session_headers),
        list_log_lines(cluster, "gateway", "the term has ended"),
    )


def test_session_survives_a_conflict_after_a_replaced_key(start_cluster):
    cluster = start_cluster(*create_arguments())
    check_conflicting_commit(cluster, DELETION, "INSERT INTO shipments VALUES (1)")


def test_session_survives_a_conflict_after_another_key(start_cluster):
    cluster = start_cluster(*create_arguments())
    check_conflicting_commit(cluster, DELETION, "INSERT INTO shipments VALUES (2)")


def test_session_survives_a_conflict_of_a_trigger(start_cluster):
    cluster = start_cluster(*create_arguments())
    client = create_gateway_client(cluster)
    client.execute("CREATE TABLE shipments (id INTEGER PRIMARY KEY, tags INTEGER[])")
    client.execute("INSERT INTO shipments VALUES (1, []); CREATE TABLE audit (id INTEGER)")
    client.execute("CREATE TABLE events (id INTEGER)")
    session_headers = client.open_session()
    statements = [
        "UPDATE shipments SET tags = [1]",
        "CREATE TRIGGER log AFTER INSERT ON events FOR EACH STATEMENT INSERT INTO audit VALUES (1)",
    ]
    with open_transaction(cluster, *statements) as connection:
        client.execute("DROP TABLE audit")
        with pytest.raises(adbc_driver_manager.Error):
            connection.commit()
    assert client.is_session_alive(session_headers)
    client.execute("CREATE TABLE audit (id INTEGER)")
    with open_transaction(cluster, *statements) as connection:
        connection.commit()
