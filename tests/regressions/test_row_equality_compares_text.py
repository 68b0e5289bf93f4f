"""On the PostgreSQL port, an untyped value in a row has the type of the other row's field."""

import pytest

from tests.regressions.postgres_support import check_rows, open_connections

SETUP = [
    "CREATE TABLE scans (id INTEGER, sent_at TIMESTAMPTZ, day DATE, is_late BOOLEAN)",
    """INSERT INTO scans VALUES (1, '2026-01-01 10:00:00+00', '2026-01-01', true),
        (2, '2026-01-02 10:00:00+00', '2026-01-02', false)""",
]
# node-postgres declares no type, and sends a Date like this. psycopg declares none for a str.
VALUES = [
    ("sent_at", "2026-01-01T10:00:00.000+00:00"),
    ("day", "2026-01-01T00:00:00.000+00:00"),
    ("is_late", "t"),
]


@pytest.fixture(scope="module")
def connections():
    with open_connections(*SETUP) as connections:
        yield connections


@pytest.mark.parametrize(("column", "text"), VALUES)
@pytest.mark.parametrize(
    "condition",
    [
        "(id, {}) IN (($1, $2))",
        "(id, {}) NOT IN (($1, $2))",
        "(id, {}) = ($1, $2)",
        "($1, $2) <> (id, {})",
        "ROW(id, {}) = ROW($1, $2)",
        "(id, {}) IS DISTINCT FROM ($1, $2)",
        "($1, $2) IN ((id, {}))",
        "(id, {}) IN ((7, NULL), ROW(($1), $2))",
        "(id, {}) >= ($1, $2)",
        "($1, $2) IN (SELECT id::text, 'x' FROM scans) OR {} IS NULL",
    ],
)
def test_composite_key_matches_postgres(connections, condition, column, text):
    check_rows(connections, f"SELECT id FROM scans WHERE {condition.format(column)}", ["1", text])


def test_composite_key_of_literals_matches_postgres(connections):
    check_rows(connections, "SELECT id FROM orders WHERE (id, price) IN (('1', '12.5'))")


@pytest.mark.parametrize("has_parameters", [True, False])
def test_long_list_of_keys_matches_postgres(connections, has_parameters):
    values = [text for index in range(2, 2000) for text in (f"0{index}", "f")]
    items = [
        f"${index + 1}" if has_parameters else f"'{text}'" for index, text in enumerate(values)
    ]
    rows = ", ".join(f"({key}, {flag})" for key, flag in zip(items[::2], items[1::2], strict=True))
    sql = f"SELECT id FROM scans WHERE (id, is_late) IN ({rows})"
    check_rows(connections, sql, values if has_parameters else ())


@pytest.mark.parametrize(
    ("condition", "parameters"),
    [
        ("(id, name) IN (($1, $2), ($3, $4))", [1, "007", "2", None]),
        ("(id, price) IN (($1, $2))", ["1", "12.501"]),
        ("(name, name) = ($1, '007')", ["007"]),
        ("($1, $2) = ($2, $1)", ["a", "a"]),
        ("coalesce($1, $2) = name AND id IN ($3, $4) IS TRUE", [None, "b", "1", "2"]),
    ],
)
def test_other_rows_match_postgres(connections, condition, parameters):
    check_rows(connections, f"SELECT id FROM orders WHERE {condition}", parameters)


@pytest.mark.parametrize(("column", "text"), VALUES)
def test_control_separate_comparisons_match_postgres(connections, column, text):
    check_rows(connections, f"SELECT id FROM scans WHERE id = $1 AND {column} = $2", ["1", text])
