"""A JSON number compares with a quoted literal as a number, however many digits it has."""

import json

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.recover_support import call_gateway

COMPARES_AS_TEXT = pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="a number of over 15 digits is bound as text"
)


@pytest.mark.parametrize(
    "number",
    [
        10.12,
        pytest.param(10.123456789012346, marks=COMPARES_AS_TEXT),
        pytest.param(10**20, marks=COMPARES_AS_TEXT),
    ],
)
def test_number_exceeds_nine(shared_cluster, number):
    body = json.dumps({"sql": "SELECT ? > '9' AS is_greater", "parameters": [number]})
    headers = {
        "authorization": f"Bearer {shared_cluster.endpoints.token}",
        "content-type": "application/json",
    }
    reply = call_gateway(shared_cluster, "/v1/sql", body, headers)[2]
    check_one_of(reply["rows"], [{"is_greater": True}])
