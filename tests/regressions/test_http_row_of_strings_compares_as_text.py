"""Over HTTP, a string parameter in a compared row has the type of the other row's field."""

import json

import pytest

from tests.regressions.outcome_support import check_one_of
from tests.regressions.test_json_array_parameter_matches_substrings import post_sql
from tests.test_http import send

TIME = "2026-01-01T00:00:00"
TABLE = """(
    SELECT 1 AS id, TIMESTAMP '2026-01-01' AS time, {'id': id, 'time': time} AS key,
        '007' AS code, 'a'::ENUM('a', 'b') AS kind
) AS t"""


@pytest.mark.parametrize(
    ("condition", "parameters"),
    [
        ("(id, time) = (?, ?)", [1, TIME]),
        ("(?, ?) == (t.id, t.time)", ["01", TIME]),
        ("ROW(time) = ROW((?))", [TIME]),
        ("NOT (id, time) <> ($id, $time)", [1, TIME]),
        ("(id, time) IS NOT DISTINCT FROM (?2, ?1)", [TIME, 1]),
        ("(id, time) IN ((?, ?), (?, ?))", [2, TIME, 1, TIME]),
        ("NOT ((id, time) NOT IN ((?, ?)))", [1, TIME]),
        ("(?, ?) IN ((id, time))", [1, TIME]),
        ("(id, (code, time)) = (?, (?, ?))", [1, "007", TIME]),
        ("(?, time + to_days(?)) = (id, ?)", [1, 1, "2026-01-02T00:00:00"]),
        ("(?, ?) = (id, date_trunc(?, time))", [1, TIME, "day"]),
        ("key = (?, ?)", [1, TIME]),
        ("CASE (id, time) WHEN (0, ?) THEN false WHEN (1, ?) THEN true END", [TIME, TIME]),
        ("(id, time) = (?, ?::TIMESTAMP)", [1, TIME]),
        ("(?, ?) IN (SELECT 1, TIMESTAMP '2026-01-01')", [1, TIME]),
        ("(id, code) <> (?, ?)", [1, "7"]),
        ("(id, kind) <> (?, ?)", [1, "unknown"]),
        ("(?, ?) = (?, ?)", [1, "a", 1, "a"]),
        ("(NULL, ?) IS DISTINCT FROM (id, NULL)", ["a"]),
    ],
)
def test_row_matches(shared_cluster, condition, parameters):
    sql = f"SELECT id FROM {TABLE} WHERE {condition}"
    uri = shared_cluster.endpoints.http_uris[0]
    assert post_sql(shared_cluster, uri, sql, parameters) == [{"id": 1}]


def test_update_assigns_a_row_and_compares_a_row(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} AS SELECT id, time, code FROM {TABLE}")
    sql = f"""UPDATE {table_name} AS t SET time = time, (id, code) = (?, ?)
        FROM (SELECT 'other' AS code) WHERE (t.id, t.time) = (?, ?) RETURNING id, code"""
    uri = shared_cluster.endpoints.http_uris[0]
    assert post_sql(shared_cluster, uri, sql, [2, "new", 1, TIME]) == [{"id": 2, "code": "new"}]


def test_long_list_of_rows(shared_cluster):
    sql = f"SELECT id FROM {TABLE} WHERE (id, time) IN ({', '.join(['(?, ?)'] * 500)})"
    parameters = [value for index in range(500) for value in (index, TIME)]
    uri = shared_cluster.endpoints.http_uris[0]
    assert post_sql(shared_cluster, uri, sql, parameters) == [{"id": 1}]


def test_quadratic_comparison_is_refused(shared_cluster):
    row = f"({' + '.join(['id'] * 20_000)}, time)"
    sql = f"SELECT id FROM {TABLE} WHERE {row} IN ({', '.join(['(1, $1)'] * 20_000)})"
    body = json.dumps({"sql": sql, "parameters": [TIME]})
    status, reply = send(shared_cluster, "/v1/sql", body, {"content-type": "application/json"})
    assert (status, "the compared rows are too long" in reply["error"]) == (400, True)


@pytest.mark.parametrize(
    "condition",
    [
        "[time] = [?]",
        "key = {'id': 1, 'time': ?}",
        "key = struct_pack(time := ?, id := 1)",
        "[time] IN (list_value(?), [NULL])",
        "MAP {'a': time} = MAP {'a': ?}",
        "(id, [time]) = (1, [?])",
        "EXISTS (SELECT [time] INTERSECT SELECT [?])",
    ],
)
def test_string_in_a_list_or_struct_matches(shared_cluster, condition):
    sql = f"SELECT id FROM {TABLE} WHERE {condition}"
    uri = shared_cluster.endpoints.http_uris[0]
    check_one_of(post_sql(shared_cluster, uri, sql, [TIME]), [{"id": 1}], None)
    assert post_sql(shared_cluster, uri, sql.replace("?", "?::TIMESTAMP"), [TIME]) == [{"id": 1}]


@pytest.mark.parametrize("condition", ["key[$2] = 1", "struct_extract(key, $2) = 1"])
def test_string_in_a_list_is_checked_beside_a_field_name(shared_cluster, condition):
    sql = f"SELECT id FROM {TABLE} WHERE [time] = [$1] AND {condition}"
    uri, parameters = shared_cluster.endpoints.http_uris[0], [TIME, "id"]
    check_one_of(post_sql(shared_cluster, uri, sql, parameters), [{"id": 1}], None)
    sql = sql.replace("$1", "$1::TIMESTAMP")
    assert post_sql(shared_cluster, uri, sql, parameters) == [{"id": 1}]


@pytest.mark.parametrize(
    ("condition", "value"),
    [
        ("code IN [?]", "007"),
        ("to_json(key)[?] = 1", "id"),
    ],
)
def test_string_in_a_list_or_struct_needs_no_cast(shared_cluster, condition, value):
    sql = f"SELECT id FROM {TABLE} WHERE {condition}"
    uri = shared_cluster.endpoints.http_uris[0]
    assert post_sql(shared_cluster, uri, sql, [value]) == [{"id": 1}]


@pytest.mark.parametrize("is_partitioned", [False, True])
def test_write_stores_a_string_item_but_does_not_compare_it(
    shared_cluster, table_name, is_partitioned
):
    uri = shared_cluster.endpoints.http_uris[0]
    shared_cluster.execute(f"CREATE TABLE {table_name} (time TIMESTAMP, times TIMESTAMP[])")
    if is_partitioned:
        shared_cluster.execute(f"ALTER TABLE {table_name} SET (partition_max_rows = 1000000)")
    for sql in [
        f"INSERT INTO {table_name} SELECT $1, [$1]",
        f"UPDATE {table_name} SET times = [?]",
    ]:
        assert post_sql(shared_cluster, uri, sql, [TIME]) is not None
    sql = f"DELETE FROM {table_name} WHERE times <> [?]"
    assert post_sql(shared_cluster, uri, sql, [TIME]) is None
    shared_cluster.seal()
    service_uri = shared_cluster.description["query_services"][0]["http_uri"]
    sql = f"SELECT count(*) AS row_count FROM {table_name} WHERE times = [?]"
    assert post_sql(shared_cluster, service_uri, sql, [TIME]) is None
    assert shared_cluster.execute(sql.replace("?", "time")) == [(1,)]


@pytest.mark.parametrize(
    ("condition", "value"),
    [("[time] = ?::TIMESTAMP[]", [TIME]), ("key = ?", {"id": 1, "time": TIME})],
)
def test_whole_list_or_struct_matches(shared_cluster, condition, value):
    sql = f"SELECT id FROM {TABLE} WHERE {condition}"
    assert post_sql(shared_cluster, shared_cluster.endpoints.http_uris[0], sql, [value]) == [
        {"id": 1}
    ]
