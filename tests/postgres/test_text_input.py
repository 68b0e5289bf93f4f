"""LIKE patterns and UTC offsets mean on the port what they mean in PostgreSQL."""

import psycopg
import pytest

WORDS = r"""(VALUES ('in_transit', 'in\_%%'), ('inXtransit', 'in\_%%'),
    ('5%%', '_\%%'), ('a\b', 'a\\b')) AS words (word, pattern)"""
CONDITIONS = [
    (r"word LIKE 'in\_%%'", []),
    (r"word NOT LIKE '%%\%%'", []),
    (r"word ILIKE E'IN\\_%%' AND true", []),
    (r"word ~~ 'a\\b' OR word !~~* '%%\_%%'", []),
    ("word LIKE pattern", []),
    ("lower(word) LIKE %s", [r"%n\_t%"]),
    ("word LIKE %s", ["in_t%"]),
    ("word LIKE '%%' || lower(%s::text) || '%%'", [r"N\_T"]),
    (r"word LIKE 'a\b' ESCAPE ''", []),
    (r"word LIKE 'in!_%%' ESCAPE '!'", []),
]
TIMES = [
    "2027-01-04 00:00:00.000 -06:00",
    "2027-01-04 00:00 +0530",
    "2027-01-04T00:00:00  +02 ",
    "2027-01-04 00:00-06",
]


@pytest.fixture
def reference(reference_uri):
    with psycopg.connect(reference_uri, autocommit=True) as connection:
        yield connection


def check_same_rows(connection, reference, sql, parameters, prepare=False):
    actual = connection.execute(sql, parameters, prepare=prepare).fetchall()
    assert actual == reference.execute(sql, parameters).fetchall(), sql


@pytest.mark.parametrize(("condition", "parameters"), CONDITIONS)
def test_backslash_escapes_in_like(connection, reference, condition, parameters):
    for sql in [f"SELECT word FROM {WORDS} WHERE {condition}", f"SELECT {condition} FROM {WORDS}"]:
        check_same_rows(connection, reference, sql, parameters, prepare=True)


def test_prepared_pattern_can_gain_a_backslash(connection, reference):
    for pattern in ["in_%", r"in\_%"]:
        sql = f"SELECT word LIKE %s FROM {WORDS}"
        check_same_rows(connection, reference, sql, [pattern], prepare=True)


def test_like_any_refuses_a_backslash(connection):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(r"SELECT 'a_' LIKE ANY (ARRAY['a\_'])")


@pytest.mark.parametrize("text", TIMES)
def test_space_can_precede_an_offset(connection, reference, text):
    source = "(SELECT TIMESTAMPTZ '2027-01-04 06:00:00Z' AS time) AS times"
    for sql, parameters in [
        (
            f"SELECT timestamp with time zone '{text}', '{text}'::timestamptz, '{text}'::timestamp",
            [],
        ),
        (f"SELECT time = '{text}', time > '{text}' FROM {source}", []),
        (f"SELECT time = %s, %s::timestamptz, %s::text FROM {source}", [text] * 3),
        (f"SELECT '{text[11:]}'::timetz, '{text}'", []),
    ]:
        check_same_rows(connection, reference, sql, parameters)
