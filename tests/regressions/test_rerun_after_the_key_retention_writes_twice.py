"""A job that repeats its write with the same key stores it once, however late it does so."""

from harness import wait_until
from tests.regressions.availability_support import create_arguments
from tests.regressions.outcome_support import check_one_of
from tests.regressions.recover_support import call_gateway


def test_rerun_stores_no_second_row(start_cluster):
    cluster = start_cluster(*create_arguments("--idempotency-key-retention=1s"))
    cluster.execute("CREATE TABLE payments (id INTEGER)")

    def send_write(sql, key):
        return call_gateway(cluster, "/v1/sql", sql, {"idempotency-key": key})[2]

    assert "error" not in send_write("INSERT INTO payments SELECT 1", "job")
    wait_until(
        lambda: send_write("INSERT INTO payments SELECT 1", "job").get("is_duplicate") is not True,
        "the key expires",
        120,
    )
    check_one_of(cluster.execute("FROM payments"), [(1,)])
