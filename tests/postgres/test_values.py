"""Results and parameters in text and binary format, compared with embedded DuckDB."""

import datetime as dt
import json
import uuid
from decimal import Decimal

import duckdb
import psycopg
import pytest

VALUES_BY_TYPE = {
    "BOOLEAN": ["true", "false"],
    "TINYINT": ["-128", "127"],
    "UTINYINT": ["255"],
    "SMALLINT": ["-32768"],
    "USMALLINT": ["65535"],
    "INTEGER": ["-2147483648"],
    "UINTEGER": ["4294967295"],
    "BIGINT": [str(-(2**63))],
    "UBIGINT": [str(2**64 - 1), "0"],
    "HUGEINT": [str(2**127 - 1), str(-(2**127)), "10000"],
    "UHUGEINT": [str(2**128 - 1)],
    "BIGNUM": [str(-(10**60) - 1), "5"],
    "DECIMAL(4, 1)": ["-999.9", "0"],
    "DECIMAL(18, 6)": ["0.000001", "-10000.5"],
    "DECIMAL(38, 10)": ["9" * 28 + "." + "9" * 10],
    "FLOAT": ["0.1", "3.4028235e38", "1e-45", "nan", "-inf"],
    "DOUBLE": ["0.1", "-0.0", "1.7976931348623157e308", "5e-324", "nan", "inf", "100"],
    "VARCHAR": ["", "NULL", ' a,"b"\\{é}🦆\n'],
    "ENUM('a', 'b c')": ["b c"],
    "JSON": ['{"a": [1, "\\n"]}'],
    "BLOB": ["", "\\x00\\xFF\\x5Ca"],
    "BIT": ["1", "0101010101"],
    "UUID": ["ffffffff-0000-4000-8000-000000000001"],
    "DATE": ["2026-02-03", "0001-01-01 (BC)", "5881580-07-10", "infinity", "-infinity"],
    "TIME": ["00:00:00", "24:00:00", "01:02:03.00045"],
    "TIME_NS": ["01:02:03.000001"],
    "TIMETZ": ["00:00:00+00", "23:59:59.999999-15:59:59", "10:00:00+05:30"],
    "TIMESTAMP": ["1969-12-31 23:59:59.999999", "0044-03-15 (BC) 12:00:00", "-infinity"],
    "TIMESTAMP_S": ["2026-01-01 00:00:01", "infinity"],
    "TIMESTAMP_MS": ["1900-01-01 00:00:00.001"],
    "TIMESTAMP_NS": ["1960-01-01 00:00:00.000001"],
    "TIMESTAMPTZ": ["2026-07-01 00:00:00+00", "1800-01-01 00:00:00+00", "infinity"],
    "INTERVAL": ["0 days", "-14 months 3 days -00:00:00.5", "1 month -1 day 100:00:00"],
}


@pytest.mark.parametrize("format_code", [0, 1], ids=["text", "binary"])
@pytest.mark.parametrize("duckdb_type", VALUES_BY_TYPE)
def test_value_returns_as_a_parameter_unchanged(connection, duckdb_type, format_code):
    embedded = duckdb.connect(config={"async_threads": 1})
    for session in (embedded, connection):
        session.execute("SET TimeZone = 'America/St_Johns'")
    literals = [f"'{value}'::{duckdb_type}" for value in VALUES_BY_TYPE[duckdb_type]]
    literals.append(f"NULL::{duckdb_type}")
    cases = [(literal, duckdb_type) for literal in literals]
    cases += [(f"[{', '.join(items)}]", f"{duckdb_type}[]") for items in (literals, [])]
    for literal, type_name in cases:
        sql = f"SELECT {literal}::{type_name}"
        result = connection.pgconn.exec_params(sql.encode(), [], result_format=format_code)
        assert not result.error_message
        # DuckDB has no cast from DECIMAL to BIGNUM.
        operand = "$1::VARCHAR" if duckdb_type == "BIGNUM" else "$1"
        echo = connection.pgconn.exec_params(
            f"SELECT CAST({operand} AS {type_name})::VARCHAR".encode(),
            [result.get_value(0, 0)],
            [result.ftype(0)],
            [format_code],
        )
        assert not echo.error_message
        (expected,) = embedded.execute(f"SELECT encode(({sql})::VARCHAR)").fetchone()
        assert echo.get_value(0, 0) == expected


@pytest.mark.parametrize("is_binary", [False, True])
def test_generated_rows_equal_those_of_embedded_duckdb(connection, is_binary):
    sql = """SELECT n, n % 2 = 0, (n % 100)::TINYINT, h, n::HUGEINT * n, n / 7, n::VARCHAR,
            (n // 10 ** (i % 18))::DECIMAL(28, 0) * 0.0000001, unhex(md5(n::VARCHAR)),
            md5(n::VARCHAR)::UUID, DATE '2000-01-01' + (n % 700000)::INTEGER,
            make_timestamp(n // 200) AS moment, moment::TIME, moment AT TIME ZONE 'UTC',
            to_microseconds(n // 10000) + to_days(n % 50), [n, NULL], [n::VARCHAR, '"', NULL],
            (moment::TIME || '-03:30')::TIMETZ, if(i % 3 = 0, NULL, i)
        FROM (SELECT i, hash(i) AS h, (h::HUGEINT - 2 ** 63)::BIGINT AS n FROM range(5000) t(i))
        ORDER BY i"""
    expected = duckdb.connect(config={"async_threads": 1}).execute(sql).fetchall()
    connection.execute("SET TIME ZONE 'Asia/Kathmandu'")
    assert connection.execute(sql, binary=is_binary).fetchall() == expected


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_python_values_return_unchanged(connection, placeholder):
    values = [
        *(None, True, -5, 2**40, 10**30, 0.1, Decimal("-0.00120"), "'; $1 \\", b"\x00\\x"),
        *(dt.date(1, 1, 1), dt.time(1, 2, 3, 4), dt.datetime(2026, 1, 2, 3, 4, 5, 6)),
        *(dt.datetime(2026, 1, 2, tzinfo=dt.UTC), dt.timedelta(-3, 4, 5), uuid.UUID(int=7)),
        [1, None],
    ]
    for value in values:
        assert connection.execute(f"SELECT {placeholder}", [value]).fetchone() == (value,)
    sql = f"SELECT id FROM carriers WHERE name = ANY({placeholder}) LIMIT {placeholder}"
    assert connection.execute(sql, [["South", 'a,"b'], 5]).fetchall() == [(2,)]


@pytest.mark.parametrize("is_binary", [False, True])
def test_nested_values_are_json(connection, is_binary):
    for literal in [
        "{a: [1, NULL], b: {c: 'é\"'}}",
        "[[1], [2, 3]]",
        "MAP {1: 2.5}",
        "[{a: true}]",
    ]:
        ((expected,),) = duckdb.execute(f"SELECT to_json({literal})").fetchall()
        cursor = connection.execute(f"SELECT {literal}", binary=is_binary)
        assert cursor.fetchone() == (json.loads(expected),)


def test_every_duckdb_type_gives_rows_or_an_error_that_names_the_column(connection):
    embedded = duckdb.connect(config={"async_threads": 1})
    for name, type_name, *_ in embedded.execute("DESCRIBE FROM test_all_types()").fetchall():
        sql = f'SELECT NULL::{type_name} AS "{name}"'
        for is_binary in (False, True):
            if "VARIANT" in type_name:
                with pytest.raises(psycopg.DataError, match=name):
                    connection.execute(sql, binary=is_binary)
            else:
                assert connection.execute(sql, binary=is_binary).fetchall() == [(None,)]


def test_binary_format_refuses_to_round_nanoseconds(connection):
    sql = "SELECT '2026-01-01 00:00:00.123456789'::TIMESTAMP_NS AS moment"
    assert connection.pgconn.exec_(sql.encode()).get_value(0, 0).endswith(b".123456789")
    with pytest.raises(psycopg.DataError, match="moment"):
        connection.execute(sql, binary=True)
