"""A JSON integer above 64 bits compares with a text column as text, also after arithmetic."""

import json

import pytest

from harness.query import QueryClient


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="without a described type the integer is a DECIMAL, so DuckDB casts the column",
)
def test_tracking_number_matches(cluster):
    number = 12345678901234567890
    cluster.execute(
        f"CREATE TABLE parcels AS FROM (VALUES (1, '{number}'), (2, 'none')) AS rows(id, code)"
    )
    cluster.seal()
    sql = "SELECT id FROM parcels WHERE id + ? > 0 AND code = ?"
    body = json.dumps({"sql": sql, "parameters": [1, number]})
    connection = QueryClient(cluster).start_request(body, {"content-type": "application/json"})
    reply = json.load(connection.getresponse())
    connection.close()
    assert reply.get("rows") == [{"id": 1}], reply
