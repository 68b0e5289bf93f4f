"""A JSON number of 16 or more digits keeps its value in every position, or is refused."""

import json
import urllib.error
import urllib.request
from decimal import Decimal

import pytest

NUMBER = "2.4000000000000004"


@pytest.fixture(params=["gateways", "query_services"])
def evaluate(shared_cluster, request):
    shared_cluster.seal()
    uri = shared_cluster.description[request.param][0]["http_uri"] + "/v1/sql"
    token = shared_cluster.description["token"]
    headers = {"authorization": f"Bearer {token}", "content-type": "application/json"}

    def evaluate(expression, *parameters):
        sql = f"""SELECT ({expression})::VARCHAR AS value FROM
            (SELECT 2 AS quantity, {NUMBER}::DOUBLE AS weight, 12.50::DECIMAL(10, 2) AS price)"""
        body = f'{{"sql": {json.dumps(sql)}, "parameters": [{", ".join(parameters)}]}}'
        with urllib.request.urlopen(urllib.request.Request(uri, body.encode(), headers)) as reply:
            return json.load(reply)["rows"][0]["value"]

    return evaluate


def test_number_keeps_its_digits(evaluate):
    assert evaluate("weight * ? > 1 AND quantity < ?", "2", NUMBER) == "true"
    assert evaluate("weight * ? > 1 AND weight = ?", "2", NUMBER) == "true"
    assert evaluate("weight * ? > 1 AND quantity < ?", "2", "2.4000000000000004e0") == "true"
    assert Decimal(evaluate("quantity * ?", NUMBER)) == 2 * Decimal(NUMBER)
    assert Decimal(evaluate("price * ?", NUMBER)) == Decimal("12.5") * Decimal(NUMBER)
    assert float(evaluate("weight * ?", NUMBER)) == float(NUMBER) ** 2
    assert evaluate("greatest(?, ?)", "9" * 20, "1" + "0" * 20) == "1" + "0" * 20


@pytest.mark.parametrize("expression", ["quantity < ?", "quantity * ?"])
def test_fraction_of_over_38_digits_is_refused(evaluate, expression):
    with pytest.raises(urllib.error.HTTPError) as error:
        evaluate(expression, "2.4" + "0" * 40 + "1")
    assert "38 digits" in json.load(error.value)["error"]
