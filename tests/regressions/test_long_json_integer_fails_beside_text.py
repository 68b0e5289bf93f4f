"""A JSON integer above 64 bits compares with a text column as text, also after arithmetic."""

import json

import pytest

from harness.query import QueryClient

NUMBER = 12345678901234567890


@pytest.mark.parametrize(
    ("condition", "parameters"),
    [
        ("id + ? > 0 AND code = ?", [1, NUMBER]),
        ("code IN ($3, $2) AND id + $1 > 0 AND '?' <> $4", [1, NUMBER, NUMBER + 1, "a"]),
        ("id * ? > 0 AND code = ?", [NUMBER, NUMBER]),
        ("id + ? = 2 AND greatest(?, ?) > 1e19", [1, "9", NUMBER]),
        ("id + ? = 2 AND greatest(?, ?) > 1e20", [1, 9 * 10**19, 2 * 10**20]),
    ],
)
def test_tracking_number_matches(cluster, condition, parameters):
    cluster.execute(
        f"CREATE TABLE parcels AS FROM (VALUES (1, '{NUMBER}'), (2, 'none')) AS rows(id, code)"
    )
    cluster.seal()
    sql = f"SELECT id FROM parcels WHERE {condition}"
    body = json.dumps({"sql": sql, "parameters": parameters})
    connection = QueryClient(cluster).start_request(body, {"content-type": "application/json"})
    reply = json.load(connection.getresponse())
    connection.close()
    assert reply.get("rows") == [{"id": 1}], reply
