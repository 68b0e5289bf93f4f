"""A JSON number compares with a quoted literal as a number, however many digits it has."""

import json

import pytest

from tests.regressions.recover_support import call_gateway


def select_value(cluster, sql, *parameters):
    body = json.dumps({"sql": f"SELECT ({sql}) AS value", "parameters": parameters})
    headers = {
        "authorization": f"Bearer {cluster.endpoints.token}",
        "content-type": "application/json",
    }
    reply = call_gateway(cluster, "/v1/sql", body, headers)[2]
    return reply["rows"][0]["value"] if "rows" in reply else reply


@pytest.mark.parametrize("number", [10.12, 10.123456789012346, 10**20])
@pytest.mark.parametrize(
    "condition",
    ["$2 > '9'", "'9' < $2", "NOT $2 BETWEEN '0' AND '9'", "$2 NOT IN ('1', '2')", "$2 > $$9$$"],
)
def test_number_exceeds_nine(shared_cluster, condition, number):
    for prefix in ["$1 = 1", "$1 + 1 = 2 AND INTERVAL '1' DAY IS NOT NULL"]:
        assert select_value(shared_cluster, f"{prefix} AND {condition}", 1, number) is True


@pytest.mark.parametrize("number", [10.123456789012346, 10**20, 10**40])
def test_number_beside_a_text_column_is_text(shared_cluster, number):
    sql = f"""SELECT count(*) FROM (VALUES ('a', 1), ('{number!r}', 1)) t(code, id)
        WHERE id = '1' AND code = ?"""
    assert select_value(shared_cluster, sql, number) == 1


def test_integer_that_no_decimal_holds_is_refused(shared_cluster):
    assert "cast the parameter" in str(select_value(shared_cluster, "? > '9'", 10**40))
    assert select_value(shared_cluster, "?::DOUBLE > '9'", 10**40) is True
