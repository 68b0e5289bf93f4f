"""After the answer `unused`, no earlier attempt of that write commits, also after `recover`."""

import pytest

from tests.regressions.recover_support import call_gateway, halt_and_recover, trim_log

INSERT_PAYMENT = """INSERT INTO payments SELECT 1
    WHERE (SELECT CASE WHEN is_open THEN true ELSE error('closed') END FROM ledger)"""
HEADERS = {"idempotency-key": "payment-1", "idempotency-fence": "7f3a9c"}


@pytest.mark.parametrize(
    "is_fence_sealed",
    [True, False],
)
def test_fenced_attempt_does_not_commit_after_recover(start_cluster, tmp_path, is_fence_sealed):
    cluster = start_cluster(mounts=0)
    cluster.execute("CREATE TABLE payments (id INTEGER)")
    cluster.execute("CREATE TABLE ledger AS SELECT false AS is_open")
    trim_log(cluster)
    retry_headers = {**HEADERS, "idempotency-key-age": "1"}
    _, headers, reply = call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, retry_headers)
    if headers["idempotency-key-state"] != "unused":
        pytest.fail(f"the retry was not answered with `unused`: {reply}")
    if is_fence_sealed:
        trim_log(cluster)

    halt_and_recover(cluster, tmp_path)
    cluster.execute("UPDATE ledger SET is_open = true")
    # This request stands for the first attempt, which a paused proxy has delayed.
    call_gateway(cluster, "/v1/sql", INSERT_PAYMENT, HEADERS)
    assert cluster.execute("FROM payments") == []
