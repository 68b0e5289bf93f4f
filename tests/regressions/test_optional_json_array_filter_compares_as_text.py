"""Over HTTP, a JSON array equals a list with the same items in each form of a comparison."""

import json

import pytest

from tests.regressions.test_json_array_parameter_matches_substrings import post_sql
from tests.test_http import send

# `post_sql` sends `[1, 2]`, and DuckDB's JSON text of the list is `[1,2]`.
TABLE = "(SELECT 1 AS id, [1, 2] AS ids, [[1, 2]] AS lists, '[1, 2]'::JSON AS document)"
CONDITIONS = [
    "$1 IS NULL OR ids = $1",
    "$ids IS NULL OR ids = $ids",
    "$1 IS NOT DISTINCT FROM ids",
    "document = $1 AND ids = $1",
    "id::VARCHAR IN $1 AND ids = $1",
]
UNINFERRED_CONDITIONS = [
    "ids = coalesce($1, ids)",
    "(id, ids) = (1, $1)",
    "(id, ids) IN ((0, NULL), (1, $1))",
    "CASE $1 WHEN ids THEN true END",
    "$1 IN (ids, [3])",
    "NOT ($1 NOT BETWEEN ids AND ids)",
    "nullif(ids, $1) IS NULL",
    "list_contains(lists, $1)",
    "$1 IN lists",
    "ids = (SELECT $1)",
    "ids IN (SELECT $1)",
    "ids IN (VALUES ($1))",
    "lists = [$1]",
    "list_contains(lists, (SELECT $1))",
    "ids = coalesce($1, [])",
    "ids = CASE WHEN id = 1 THEN $1 END",
    "EXISTS (FROM (SELECT $1 AS other) WHERE other IS NOT DISTINCT FROM ids)",
]
JSON_CONDITIONS = [
    "document = (SELECT $1::JSON)",
    "document = coalesce($1::JSON, document)",
    "json_array_length($1) = 2",
    "id IN (SELECT value::INTEGER FROM json_each($1))",
    "EXISTS (FROM (SELECT $1::JSON AS other) WHERE other[0] = id)",
    "$1::VARCHAR = '[1, 2]' AND ids = $1",
]


def select_ids(cluster, condition, is_service=False):
    service_uri = cluster.description["query_services"][0]["http_uri"]
    uri = service_uri if is_service else cluster.endpoints.http_uris[0]
    return post_sql(cluster, uri, f"SELECT id FROM {TABLE} WHERE {condition}", [[1, 2]])


@pytest.mark.parametrize("condition", CONDITIONS + JSON_CONDITIONS)
def test_equal_list_matches(shared_cluster, condition):
    assert select_ids(shared_cluster, condition) == [{"id": 1}]


def test_query_service_infers_the_same_types(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INTEGER)")
    shared_cluster.seal()
    conditions = CONDITIONS + JSON_CONDITIONS + UNINFERRED_CONDITIONS
    results = {item: select_ids(shared_cluster, item, is_service=True) for item in conditions}
    assert results == {
        item: None if item in UNINFERRED_CONDITIONS else [{"id": 1}] for item in conditions
    }


@pytest.mark.parametrize("condition", UNINFERRED_CONDITIONS)
def test_array_without_an_inferred_type_needs_a_cast(shared_cluster, condition):
    body = json.dumps({"sql": f"FROM {TABLE} WHERE {condition}", "parameters": [[1, 2]]})
    _, reply = send(shared_cluster, "/v1/sql", body, {"content-type": "application/json"})[:2]
    assert "cast the parameter, as in ?::INTEGER[]" in str(reply)
    assert select_ids(shared_cluster, condition.replace("$1", "$1::INTEGER[]")) == [{"id": 1}]


def test_parameter_is_stored_as_json_and_compared_as_a_list(shared_cluster, table_name):
    uri, tags = shared_cluster.endpoints.http_uris[0], ["a\nb", "é"]
    shared_cluster.execute(f"CREATE TABLE {table_name} (tags VARCHAR[], document JSON)")
    post_sql(shared_cluster, uri, f"INSERT INTO {table_name} VALUES (?, NULL)", [tags])
    post_sql(shared_cluster, uri, f"UPDATE {table_name} SET document = $1 WHERE tags = $1", [tags])
    assert shared_cluster.execute(f"FROM {table_name}") == [(tags, json.dumps(tags))]


def test_assignment_of_a_row_casts_from_json(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id, [1] AS ids")
    sql = f"UPDATE {table_name} SET (id, ids) = (?, ?) RETURNING ids"
    rows = post_sql(shared_cluster, shared_cluster.endpoints.http_uris[0], sql, [1, [2.2]])
    assert rows == [{"ids": [2]}]
