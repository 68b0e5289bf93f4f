"""A connection keeps its temporary tables after a statement in a transaction is interrupted."""

import duckdb
import pytest

from tests.clients.support import connect
from tests.regressions.python_package_support import run_in_background, wait_for_statement

ENDLESS_QUERY = "SELECT count(*) AS endless FROM range(1000000000000000) t(i) WHERE hash(i) % 7 = 0"


@pytest.mark.parametrize("prefix", ["", "INSERT INTO totals "])
def test_temporary_table_survives_the_rollback(start_cluster, prefix):
    def interrupt_statement():
        wait_for_statement(cluster, "endless")
        connection.interrupt()

    cluster = start_cluster("--gateway-arg=--engine-threads=2")
    with connect(cluster) as connection:
        connection.execute("CREATE TEMP TABLE scratch AS SELECT 1; CREATE TABLE totals (n BIGINT)")
        connection.execute("BEGIN; INSERT INTO totals VALUES (1)")
        with run_in_background(interrupt_statement), pytest.raises(duckdb.InterruptException):
            connection.execute(prefix + ENDLESS_QUERY)
        connection.rollback()
        connection.execute("INSERT INTO totals SELECT 2 FROM scratch")
    assert cluster.execute("FROM totals") == [(2,)]
