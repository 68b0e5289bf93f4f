"""The values that a PIVOT has found are not left for the connection's next user."""

import contextlib

import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import execute

PIVOT = "PIVOT customers ON name"
LIST_TYPES = "SELECT labels FROM duckdb_types() WHERE database_name = 'temp' AND NOT internal"


def test_pivot_leaves_no_type(cluster):
    cluster.execute("CREATE TABLE customers AS SELECT 'classified' AS name")
    for autocommit in [True, False]:
        for sql in [
            PIVOT,
            f"EXPLAIN {PIVOT}",
            f"DESCRIBE {PIVOT}",
            f"CREATE OR REPLACE TABLE wide AS {PIVOT}",
            f"INSERT INTO wide {PIVOT}",
            f"{PIVOT} USING max(error(name)::INTEGER)",
        ]:
            outcome = pytest.raises(Error) if "error" in sql else contextlib.nullcontext()
            with cluster.connect_writer(autocommit) as connection, outcome:
                execute(connection, sql)
                if not autocommit:
                    assert execute(connection, LIST_TYPES) == []
                    connection.commit()
            assert cluster.execute(LIST_TYPES) == [], sql
