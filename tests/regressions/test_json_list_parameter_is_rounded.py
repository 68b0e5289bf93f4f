"""Over HTTP, a JSON array or object equals only a stored value with the same items."""

import pytest

from tests.regressions.test_json_array_parameter_matches_substrings import post_sql


@pytest.mark.parametrize(
    ("stored", "parameter"),
    [
        ("[1, 2]", [1.4, 2]),
        ("[12.50]::DECIMAL(10, 2)[]", [12.504]),
        ("{'price': 12.50}", {"price": 12.504}),
        pytest.param("12.50", 12.504, id="control"),
    ],
)
def test_delete_keeps_an_unequal_row(shared_cluster, table_name, stored, parameter):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT {stored} AS value")
    uri = shared_cluster.endpoints.http_uris[0]
    post_sql(shared_cluster, uri, f"DELETE FROM {table_name} WHERE value = ?", [parameter])
    assert shared_cluster.execute(f"SELECT count(*) FROM {table_name}") == [(1,)]


@pytest.mark.parametrize(
    ("stored", "condition", "parameter"),
    [
        ("MAP {'a': 1}", "value = ?", {"a": 1}),
        ("""'{"a": 1}'::JSON""", "value IN ?", [{"a": 1}]),
        (r"""'[\"é"'""", "value IN ?", [None, '[\\"é"']),
        ("MAP {'b': [1], 'a': NULL}", "value = ?", {"b": [1], "a": None}),
        ("[{'a': 12.5, 'b': true}]", "value = ?", [{"B": True, "a": 12.5}]),
        ("[1, 2]", "value = ?", [1.0, 2]),
        ("[1, 2]", "value = (?)", [1, 2]),
        ("[1, 2]", "value BETWEEN $1::INT[] AND $1::INT[]", [1, 2]),
        ("[1, 2]", "CASE value WHEN ?::INT[] THEN true END", [1, 2]),
        pytest.param("{'a': 1}", "value = ?", {"a": 1}, id="control"),
    ],
)
def test_equal_row_is_found(shared_cluster, table_name, stored, condition, parameter):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT {stored} AS value")
    uri = shared_cluster.endpoints.http_uris[0]
    sql = f"SELECT 1 AS id FROM {table_name} WHERE {condition}"
    assert post_sql(shared_cluster, uri, sql, [parameter]) == [{"id": 1}]


def test_row_of_strings_compares_by_value(shared_cluster):
    sql = "SELECT id FROM (SELECT 1 AS id, TIMESTAMP '2026-01-01' AS time) "
    sql += "WHERE (id, time) = (?, ?)"
    uri = shared_cluster.endpoints.http_uris[0]
    assert post_sql(shared_cluster, uri, sql, [1, "2026-01-01T00:00:00"]) == [{"id": 1}]
