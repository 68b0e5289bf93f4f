"""A limited token cannot remove a trigger that reaches a table outside its patterns."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import (
    DENIAL,
    connect_gateway,
    create_limited_token,
    execute,
)
from tests.regressions.outcome_support import (
    check_one_of,
)


def test_replacing_the_table_keeps_the_trigger(cluster):
    cluster.execute("""
        CREATE SCHEMA staging; CREATE TABLE staging.payments (id INTEGER);
        CREATE TABLE audit_log (note VARCHAR);
        CREATE TRIGGER audit AFTER INSERT ON staging.payments
            FOR EACH STATEMENT INSERT INTO main.audit_log VALUES ('insert')""")
    token = create_limited_token(cluster, "loader", "staging.*")
    with connect_gateway(cluster, token) as connection, connection.cursor() as cursor:
        for sql in ["CREATE OR REPLACE TABLE {} (id INTEGER)", "DROP TABLE {}"]:
            with pytest.raises(Error, match=DENIAL):
                execute(connection, sql.format("staging.payments"))
        with pytest.raises(Error, match=DENIAL):
            cursor.adbc_ingest(
                "payments", pa.table({"id": [1]}), "replace", db_schema_name="staging"
            )
        execute(connection, "CREATE TABLE staging.other (id INTEGER); DROP TABLE staging.other")
    check_one_of(cluster.execute("SELECT trigger_name FROM duckdb_triggers()"), [("audit",)])
