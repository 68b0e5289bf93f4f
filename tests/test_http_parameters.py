"""Over HTTP, an array or object has the type of a cast, a JSON function or one column."""

import json

import pytest

from tests.test_http import send

TIME = "2026-01-01T00:00:00"
UUID = "00000000-0000-0000-0000-000000000001"
TABLE = f"""(
    SELECT 1 AS id, [1, 2] AS ids, [[1, 2]] AS lists, '[1, 2]'::JSON AS document, '007' AS code,
        TIMESTAMP '2026-01-01' AS time, [time] AS times, {{'id': id, 'time': time}} AS key,
        'a'::ENUM('a', 'b') AS kind, '{UUID}'::UUID AS uuid, 12.50 AS price,
        1::BIGNUM AS number, 'a'::VARIANT AS variant
) AS t"""
CAST_ADVICE = "cast the parameter, as in"


def post_sql(cluster, sql, *parameters, **headers):
    body = json.dumps({"sql": sql, "parameters": parameters})
    return send(cluster, "/v1/sql", body, {"content-type": "application/json", **headers})[1]


def check_refusal(reply, message=CAST_ADVICE):
    assert (message in reply.get("error", ""), reply.get("outcome")) == (True, "not_applied"), reply


@pytest.mark.parametrize(
    ("condition", "parameters"),
    [
        ("t.ids = ?", [[1, 2]]),
        ('? >= "ids"', [[1, 2]]),
        ("ids IS NOT DISTINCT FROM (?)", [[1.0, 2]]),
        ("ids IN (?, ?)", [[3], [1, 2]]),
        ("key = ? AND times = ?", [{"time": TIME, "id": 1}, [TIME]]),
        ("$ids IS NULL OR ids = $ids", [[1, 2]]),
        ("document = $1 AND ids = $1 AND id IN $1 AND json_array_length($1) = 2", [[1, 2]]),
        ("? + 1 = 2" + " AND ids = ?" * 40, [1, *[[1, 2]] * 40]),
        ("id IN ?", [[3, 1]]),
        ("id NOT IN ?", [[]]),
        ("id NOT IN ?", [[11, 21]]),
        ("time IN ? AND uuid IN ? AND price IN ?", [[TIME], [UUID], [12.5]]),
        ("code IN ? AND code NOT IN ?", [["007"], [7, "0"]]),
        ("number IN ? AND variant IN ?", [[1], ["a"]]),
        ("($1, $2) = (id, 1) OR ($1, $2) = (code, 1)", ["007", 1]),
        ("kind IN ?", [["a", "unknown"]]),
        ("ids IN ?", [[[1, 2], []]]),
        ("lower(code) IN ?", [["007"]]),
        ("contains(?, id) AND list_contains(?, time)", [[1], [TIME]]),
        ("id IN (SELECT value::INTEGER FROM json_each(?))", [[1]]),
        ("(? ->> 'code') = code", [{"code": "007"}]),
        ("len(CAST(? AS INTEGER[])) = 2", [[10, 20]]),
        ("code IN [?, ?] AND key[?] = 1", ["a", "007", "id"]),
        ("times = [?]::TIMESTAMP[]", [TIME]),
    ],
    ids=lambda value: value[:40] if isinstance(value, str) else "",
)
def test_parameter_has_a_type(shared_cluster, condition, parameters):
    reply = post_sql(shared_cluster, f"SELECT id FROM {TABLE} WHERE {condition}", *parameters)
    assert reply.get("rows") == [{"id": 1}], reply


@pytest.mark.parametrize(
    "condition",
    [
        "ids = coalesce(?, ids)",
        "ids = coalesce(?, [])",
        "ids = (SELECT ?)",
        "ids = CASE WHEN true THEN ? END",
        "CASE ? WHEN ids THEN true END",
        "ids BETWEEN $1 AND $1",
        "(id, ids) = (1, ?)",
        "lists = [?]",
        "? IN lists",
        "? IN (ids, [3])",
        "[1, 2] = ?",
        "ids || [] = ?",
        "list_contains(lists, ?)",
        "len(?) = 2",
        "id + 0 IN ?",
        "EXISTS (SELECT ids INTERSECT SELECT ?)",
    ],
)
def test_other_use_needs_a_cast(shared_cluster, condition):
    sql = f"SELECT id FROM {TABLE} WHERE {condition}"
    check_refusal(post_sql(shared_cluster, sql, [1, 2]))
    sql = sql.replace("?", "$1").replace("$1", "$1::INTEGER[]")
    assert post_sql(shared_cluster, sql, [1, 2]).get("rows") == [{"id": 1}]


@pytest.mark.parametrize(
    ("condition", "value", "message"),
    [
        ("id IN ?", [1.4], "more decimal places"),
        ("number IN ?", [1.4], "more decimal places"),
        ("variant IN ?", [1], "only for strings"),
        ("id IN ?", {"id": 1}, "an object is no list"),
        ("code IN (?)", ["007"], "write `column IN ?`"),
        ("missing = ?", [1], 'column "missing" not found'),
        ("times = [(?)]", TIME, "[?::TIMESTAMP]"),
        ("[(id, time)] = [(1, ?)]", TIME, "[?::TIMESTAMP]"),
        ("(?, 1) IN ((id, 1), (code, 1))", "007", "several rows"),
    ],
)
def test_refusal_names_its_cause(shared_cluster, condition, value, message):
    check_refusal(post_sql(shared_cluster, f"FROM {TABLE} WHERE {condition}", value), message)


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO {} VALUES (1, ?)",
        "INSERT INTO {} VALUES (1, ?), (2, [current_date])",
        "INSERT INTO {} (times, id) SELECT ?, 1 WHERE true",
        "INSERT INTO {} VALUES (0, ?), (2, [current_date]) ON CONFLICT DO UPDATE SET id = 1, "
        "times = excluded.times",
        "UPDATE {} SET (id, times) = (1, ?)",
        "MERGE INTO {} USING (SELECT 1 AS id) AS s USING (id) "
        "WHEN NOT MATCHED THEN INSERT VALUES (1, ?)",
    ],
)
def test_stored_value_has_the_type_of_its_column(shared_cluster, table_name, statement):
    shared_cluster.execute(
        f"CREATE TABLE {table_name} (id INTEGER PRIMARY KEY, times TIMESTAMP[])",
        f"INSERT INTO {table_name} VALUES (0, NULL)",
    )
    reply = post_sql(shared_cluster, statement.format(table_name), ["2026-01-01 10:00:00"])
    rows = shared_cluster.execute(f"SELECT times::VARCHAR FROM {table_name} WHERE id = 1")
    assert rows == [("['2026-01-01 10:00:00']",)], reply


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO {} (times) SELECT coalesce(?, [current_date])",
        "INSERT INTO {} (times) SELECT ? UNION ALL SELECT [current_date]",
        "UPDATE {} SET times = if(true, ?, [current_date])",
        "UPDATE {} SET times = CASE WHEN id = 1 THEN ? ELSE times END",
        "UPDATE {} SET times = coalesce(times, ?)",
        "UPDATE {} SET is_equal = (coalesce(?, times)) = times",
    ],
)
def test_value_in_a_stored_expression_needs_a_cast(shared_cluster, table_name, statement):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INT, times TIMESTAMP[], is_equal BOOL)")
    sql = statement.format(table_name)
    check_refusal(post_sql(shared_cluster, sql, [TIME]))
    assert "error" not in post_sql(shared_cluster, sql.replace("?", "?::TIMESTAMP[]"), [TIME])


@pytest.mark.parametrize(
    ("condition", "value", "type_name"),
    [
        ("[code] <> [?]", "'; \\", "VARCHAR"),
        ("[code] <> [?]", "long" * 100, "VARCHAR"),
        ("[code] = [?]", "007", "VARCHAR"),
        ("[kind] = [?]", "a", "VARCHAR"),
        ("{'id': id, 'code': code} = {'code': ?, 'id': 1}", "007", "VARCHAR"),
        ("to_json([code]) = [?]", "007", "VARCHAR"),
        ("[time, time] = [?, time]", TIME, "TIMESTAMP"),
        ("[id]::VARCHAR[] = [?]", "1", "VARCHAR"),
    ],
    ids=lambda value: value[:40],
)
def test_string_in_a_compared_literal_needs_a_cast(shared_cluster, condition, value, type_name):
    sql = f"SELECT id FROM {TABLE} WHERE {condition}"
    check_refusal(post_sql(shared_cluster, sql, value))
    reply = post_sql(shared_cluster, sql.replace("?", f"?::{type_name}"), value)
    assert reply.get("rows") == [{"id": 1}], reply


@pytest.mark.parametrize(
    ("type_name", "literal"),
    [
        ("STRUCT(amount JSON)", "{'amount': '[12345678901234567890.123]'}"),
        ("MAP(VARCHAR, JSON)", "MAP {'amount': '0.12345678901234567890123'}"),
    ],
)
def test_update_keeps_the_values_of_other_rows(shared_cluster, table_name, type_name, literal):
    shared_cluster.execute(
        f"CREATE TABLE {table_name} AS SELECT range AS id, {literal}::{type_name} AS value "
        "FROM range(2)"
    )
    query = f"SELECT value::VARCHAR FROM {table_name} WHERE id = 0"
    expected = shared_cluster.execute(query)
    sql = f"UPDATE {table_name} SET value = CASE WHEN id = 1 THEN ? ELSE value END"
    check_refusal(post_sql(shared_cluster, sql, {"amount": 1}))
    sql = sql.replace("?", f"?::JSON::{type_name}")
    assert "error" not in post_sql(shared_cluster, sql, {"amount": 1})
    assert shared_cluster.execute(query) == expected


def test_stored_numbers_keep_their_digits(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (amounts DECIMAL(30, 10)[], ids HUGEINT[])")
    texts = "[12345678901234567.0123456789]", "[123456789012345678901234567890]"
    sql = f"INSERT INTO {table_name} VALUES (?, ?)"
    body = f'{{"sql": "{sql}", "parameters": [{", ".join(texts)}]}}'
    send(shared_cluster, "/v1/sql", body, {"content-type": "application/json"})
    assert shared_cluster.execute(f"SELECT COLUMNS(*)::VARCHAR FROM {table_name}") == [texts]


def test_deeply_nested_parameters_are_refused(shared_cluster):
    sql = f"SELECT {'(' * 20_000}coalesce({', '.join(['$1'] * 20_000)}){')' * 20_000}"
    check_refusal(post_sql(shared_cluster, sql, [1]))
