"""Over HTTP, `IN ?` with a JSON array tests membership, and does not search the JSON text."""

import json
import urllib.error
import urllib.request

import pytest

CODES = ["A", "A1", "A10", "B2"]
CONDITIONS = [
    "code IN ?",
    "code IN ?::VARCHAR[]",
    "code IN $1",
    "code IN $codes",
    "NOT code NOT IN ?",
    "contains(?, code)",
    "contains((?), code)",
    "(?::VARCHAR[]).contains(code)",
]


def post_sql(cluster, uri, sql, parameters):
    """Returns the rows, or None after a refusal."""
    headers = {
        "Authorization": f"Bearer {cluster.endpoints.token}",
        "Content-Type": "application/json",
    }
    body = json.dumps({"sql": sql, "parameters": parameters}).encode()
    try:
        with urllib.request.urlopen(
            urllib.request.Request(f"{uri}/v1/sql", body, headers)
        ) as reply:
            return json.load(reply)["rows"]
    except urllib.error.HTTPError as error:
        with error:
            assert error.code == 400
            return None


@pytest.fixture
def table(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT unnest({CODES}) AS code")
    return table_name


@pytest.mark.parametrize("condition", CONDITIONS)
def test_delete_removes_only_the_listed_rows(shared_cluster, table, condition):
    uri = shared_cluster.endpoints.http_uris[0]
    post_sql(shared_cluster, uri, f"DELETE FROM {table} WHERE {condition}", [["A10"]])
    remaining = [code for (code,) in shared_cluster.execute(f"FROM {table} ORDER BY code")]
    assert remaining == ["A", "A1", "B2"]


@pytest.mark.parametrize("condition", CONDITIONS)
def test_query_returns_only_the_listed_rows(shared_cluster, table, condition):
    shared_cluster.seal()
    uri = shared_cluster.description["query_services"][0]["http_uri"]
    rows = post_sql(shared_cluster, uri, f"FROM {table} WHERE {condition}", [["A10"]])
    assert rows == [{"code": "A10"}]


@pytest.mark.parametrize("condition", ["? IN ?", "$text IN $texts"])
def test_array_is_decoded(shared_cluster, condition):
    uri, text = shared_cluster.endpoints.http_uris[0], 'é", "\\'
    sql = f"SELECT {condition} AS is_member"
    assert post_sql(shared_cluster, uri, sql, [text, ["x", text]]) == [{"is_member": True}]
    assert post_sql(shared_cluster, uri, sql, ["b", "abc"]) == [{"is_member": True}]


@pytest.mark.parametrize(
    "condition", ["{} = ?", "? = {}", "{} IN (?)", "NOT {} <> ?"], ids=range(4)
)
def test_nested_column_compares_by_value(shared_cluster, table_name, condition):
    uri = shared_cluster.endpoints.http_uris[0]
    values = {
        "ids": [1, 2],
        "tags": ['é", \\', "null", None, "a\nb"],
        "size": {"height": 2, "unit": "é"},
    }
    columns = "ids INTEGER[], tags VARCHAR[], size STRUCT(unit VARCHAR, height DOUBLE)"
    shared_cluster.execute(
        f"CREATE TABLE {table_name} ({columns})", f"INSERT INTO {table_name} DEFAULT VALUES"
    )
    sql = f"UPDATE {table_name} SET ids = ?, tags = ?, size = ?"
    assert post_sql(shared_cluster, uri, sql, list(values.values())) is not None
    for column, value in values.items():
        sql = f"FROM {table_name} WHERE {condition.format(column)}"
        assert post_sql(shared_cluster, uri, sql, [value]) == [values]
