"""Over HTTP, an array or object that a write stores keeps its items in a JSON item or field."""

import json

import pytest

from tests.regressions.outcome_support import check_one_of, create_schema
from tests.regressions.test_json_array_parameter_matches_substrings import post_sql

VALUES = [
    ("JSON[]", [{"id": 1}, [2]]),
    ("STRUCT(payload JSON)", {"payload": "12"}),
    ("MAP(VARCHAR, JSON)", {"code": "12", "flag": "true"}),
    ("JSON[2]", ["a\n", {"id": [1]}]),
    ("STRUCT(items JSON[], other JSON)[]", [{"items": ['"', {"a": None}], "other": None}]),
]
STATEMENTS = {
    "coalesce": "UPDATE {table} SET value = coalesce(?::JSON, value)",
    "case": "UPDATE {table} SET value = CASE WHEN id = 1 THEN ?::JSON ELSE value END",
    "merge": """MERGE INTO {table} USING (SELECT 1 AS id) USING (id)
        WHEN MATCHED THEN UPDATE SET value = ? WHEN NOT MATCHED THEN DO NOTHING""",
}


def check_stored_value(cluster, statement, type_name, value):
    with create_schema(cluster) as schema:
        table = f"{schema}.documents"
        cluster.execute(f"CREATE TABLE {table} AS SELECT 1 AS id, NULL::{type_name} AS value")
        uri = cluster.endpoints.http_uris[0]
        assert post_sql(cluster, uri, statement.format(table=table), [value]) is not None
        [(text,)] = cluster.execute(f"SELECT to_json(value)::VARCHAR FROM {table}")
        check_one_of(json.loads(text), value)


@pytest.mark.parametrize(("type_name", "value"), VALUES)
@pytest.mark.parametrize("name", STATEMENTS)
def test_write_stores_the_value(shared_cluster, name, type_name, value):
    check_stored_value(shared_cluster, STATEMENTS[name], type_name, value)


@pytest.mark.parametrize(("type_name", "value"), VALUES)
def test_plain_assignment_stores_the_value(shared_cluster, type_name, value):
    check_stored_value(shared_cluster, "UPDATE {table} SET value = ?", type_name, value)


@pytest.mark.parametrize(
    ("type_name", "value"),
    [("JSON[]", [1, None]), ("UNION(id INT, code VARCHAR)[]", [{"id": 1}]), ("VARIANT[]", [1])],
)
def test_value_without_an_exact_literal_is_refused(shared_cluster, type_name, value):
    sql = f"SELECT value = ? FROM (SELECT NULL::{type_name} AS value)"
    assert post_sql(shared_cluster, shared_cluster.endpoints.http_uris[0], sql, [value]) is None


def test_merge_rounds_as_a_plain_assignment_does(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT 1 AS id, [1.25] AS value")
    sql = STATEMENTS["merge"].format(table=table_name)
    post_sql(shared_cluster, shared_cluster.endpoints.http_uris[0], sql, [[0.1 + 0.2]])
    assert shared_cluster.execute(f"SELECT value::VARCHAR FROM {table_name}") == [("[0.30]",)]
