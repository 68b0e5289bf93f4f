"""A limited token's ingest is refused if a foreign key reaches a table outside its patterns."""

import pyarrow as pa
from adbc_driver_manager import Error

from tests.regressions.guard_support import (
    connect_gateway,
    create_limited_token,
)
from tests.regressions.outcome_support import (
    check_outcome,
)


def test_ingest_is_refused_for_present_and_absent_keys(cluster):
    cluster.execute(
        "CREATE TABLE patients (name VARCHAR PRIMARY KEY)",
        "INSERT INTO patients VALUES ('ann')",
        "CREATE TABLE visits (name VARCHAR REFERENCES patients (name))",
    )
    token, replies = create_limited_token(cluster, "loader", "main.visits"), []
    with connect_gateway(cluster, token) as connection, connection.cursor() as cursor:
        for name in ["ann", "bob"]:
            try:
                cursor.adbc_ingest("visits", pa.table({"name": [name]}), mode="append")
                replies.append("stored")
            except Error as error:
                replies.append(str(error))
    check_outcome(all("UNAUTHORIZED" in reply for reply in replies), replies)


def test_ingest_into_a_referenced_table_is_allowed(cluster):
    cluster.execute(
        "CREATE TABLE patients (name VARCHAR PRIMARY KEY)",
        "CREATE TABLE visits (name VARCHAR REFERENCES patients (name))",
    )
    token = create_limited_token(cluster, "loader", "main.patients")
    with connect_gateway(cluster, token) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest("patients", pa.table({"name": ["ann"]}), mode="append")
    assert cluster.execute("FROM patients") == [("ann",)]
