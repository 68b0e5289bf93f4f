"""A limited token's ingest is refused if a foreign key reaches a table outside its patterns."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import (
    connect_gateway,
    create_limited_token,
)
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_outcome,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="an ingest skips the foreign key rule"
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
