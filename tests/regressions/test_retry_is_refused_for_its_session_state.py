"""A retry is a duplicate if its session's state changes none of the tables that the write uses."""

from tests.regressions.availability_support import create_arguments
from tests.regressions.outcome_support import check_one_of
from tests.regressions.search_path_support import retry_write, write_with_key

SETUP = """
    CREATE SCHEMA sales; CREATE TABLE sales.orders (id BIGINT);
    CREATE TABLE rates AS SELECT 1 AS id"""
SCRIPT = "CREATE TABLE sales.totals (id BIGINT); INSERT INTO sales.totals VALUES (1)"
# By key: the statements of both sessions, the write, and whether it runs in a transaction.
WRITES = {
    "time_zone": (None, "SET TimeZone = 'UTC'", "INSERT INTO sales.orders VALUES (1)", True),
    "qualified_script": ("USE sales", None, SCRIPT, False),
    "copy": ("USE sales", "USE sales", "CREATE OR REPLACE TABLE sales.rates AS FROM rates", False),
}


def test_retry_is_a_duplicate(start_cluster):
    cluster = start_cluster(*create_arguments())
    cluster.execute(SETUP)
    refused_keys = []
    for key, (first_sql, retry_sql, *write) in WRITES.items():
        write_with_key(cluster, key, first_sql, *write)
        if not retry_write(cluster, key, retry_sql, *write):
            refused_keys.append(key)
    assert cluster.execute("FROM sales.orders, sales.totals, sales.rates") == [(1, 1, 1)]
    check_one_of(refused_keys, [])
