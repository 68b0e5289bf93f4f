"""A failed SET VARIABLE leaves no copy of the previous value."""

import pytest
from adbc_driver_manager import Error

from tests.regressions.guard_support import execute


def test_failed_statement_leaves_no_variable(shared_cluster):
    with shared_cluster.connect_writer() as connection:
        execute(connection, "SET VARIABLE step = 1")
        with pytest.raises(Error, match="invalid"):
            execute(connection, "SET VARIABLE step = (SELECT error('invalid') FROM range(1))")
        assert execute(connection, "SELECT name, value FROM duckdb_variables()") == [("step", "1")]
