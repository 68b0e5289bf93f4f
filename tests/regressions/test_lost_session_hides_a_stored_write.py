"""A statement of `connect` that loses its session reports whether it has taken effect.

Tools such as dlt run a statement again after any connection error.
"""

import pagelayer
import pyarrow as pa
import pytest

from tests.clients.support import connect

STATEMENTS = {
    "literal": ("INSERT INTO scans VALUES (1), (2)", None),
    "parameters": ("INSERT INTO scans VALUES (?), (?)", [1, 2]),
    "upload": ("INSERT INTO scans FROM frame", None),
}


def connect_with_state(cluster, crash_point):
    cluster.execute(
        "CREATE SCHEMA raw; CREATE TABLE raw.scans (id INT); CREATE TABLE scans (id INT)"
    )
    connection = connect(cluster).execute("SET search_path = 'raw'")
    connection.register("frame", pa.table({"id": [1, 2]})).execute("FROM frame, scans")
    cluster.arm_crash_point(cluster.get_active_gateway(), crash_point, "kill")
    return connection


@pytest.mark.parametrize("form", STATEMENTS)
def test_stored_write_returns_and_the_next_call_reports_the_loss(cluster, form):
    with connect_with_state(cluster, "commit.before_acknowledgment") as connection:
        assert connection.execute(*STATEMENTS[form]).fetchall() == [(2,)]
        with pytest.raises(pagelayer.SessionLostError, match="had no effect"):
            connection.execute("DELETE FROM scans")
    assert cluster.execute("FROM raw.scans ORDER BY id") == [(1,), (2,)]
    assert cluster.execute("FROM main.scans") == []


def test_lost_write_is_reported_without_effect(cluster):
    with (
        connect_with_state(cluster, "statement.before_commit") as connection,
        pytest.raises(pagelayer.SessionLostError, match="had no effect"),
    ):
        connection.execute(*STATEMENTS["literal"])
    assert cluster.execute("FROM raw.scans UNION ALL FROM main.scans") == []


def test_lost_rows_of_a_stored_write_are_reported(cluster):
    with (
        connect_with_state(cluster, "commit.before_acknowledgment") as connection,
        pytest.raises(pagelayer.ResultLostError),
    ):
        connection.execute("INSERT INTO scans VALUES (1) RETURNING id")
    assert cluster.execute("FROM raw.scans") == [(1,)]
