"""A transaction that reuses a key, but reads another schema's table, is refused or stored."""

from tests.regressions.availability_support import create_arguments
from tests.regressions.outcome_support import check_one_of
from tests.regressions.search_path_support import retry_write, write_with_key


def test_acknowledged_transaction_is_stored(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute("""
        CREATE TABLE totals (id BIGINT);
        CREATE SCHEMA east; CREATE TABLE east.orders AS SELECT 1 AS id;
        CREATE SCHEMA west; CREATE TABLE west.orders AS SELECT 2 AS id""")
    sql = "INSERT INTO main.totals FROM orders"
    write_with_key(cluster, "nightly", "USE east", sql, is_transaction=True)
    is_acknowledged = retry_write(cluster, "nightly", "USE west", sql, is_transaction=True)
    expected = [(1,), (2,)] if is_acknowledged else [(1,)]
    check_one_of(cluster.execute("FROM totals ORDER BY id"), expected)
