"""A job that repeats its write with the same key stores it once, however late it does so."""

import pytest

from harness import wait_until
from tests.regressions.availability_support import create_arguments
from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.recover_support import call_gateway


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="the key has expired")
def test_rerun_stores_no_second_row(start_cluster):
    cluster = start_cluster(*create_arguments("--idempotency-key-retention=1s"))
    cluster.execute("CREATE TABLE payments (id INTEGER)")

    def send_write(sql, key):
        return call_gateway(cluster, "/v1/sql", sql, {"idempotency-key": key})[2]

    def is_marker_new():
        cluster.seal()
        return send_write("DELETE FROM payments WHERE false", "marker").get("is_duplicate") is False

    assert "error" not in send_write("INSERT INTO payments SELECT 1", "job")
    # The marker's key is newer than the job's.
    wait_until(is_marker_new, "the marker's key is committed", timeout_seconds=120)
    wait_until(is_marker_new, "the keys expire", timeout_seconds=120)
    send_write("INSERT INTO payments SELECT 1", "job")
    check_one_of(cluster.execute("FROM payments"), [(1,)])
