"""A keyed load stores the fingerprint with which a gateway of 0.3.0 recognizes its retry."""

import pytest

from tests.regressions.availability_support import CheckError, check_condition, create_arguments
from tests.regressions.recover_support import call_gateway

# What release 0.3.0 stores for this load. It compares all 64 bits.
EXPECTED_FINGERPRINT = 18427098374772848823


@pytest.mark.xfail(strict=True, raises=CheckError, reason="the file's hash replaces 32 bits")
def test_fingerprint_equals_that_of_the_previous_release(start_cluster):
    cluster = start_cluster(*create_arguments(mounts=1))
    cluster.execute("CREATE TABLE events (id BIGINT)")
    headers = {"idempotency-key": "file-1"}
    reply = call_gateway(cluster, "/v1/load?table=events&format=csv", "id\n1\n", headers)[2]
    assert reply["is_duplicate"] is False
    rows = cluster.query("SELECT fingerprint FROM __pagelayer.idempotency_keys_v1", cluster.seal())
    check_condition((EXPECTED_FINGERPRINT,) in rows, rows)
