"""For generated pairs of source and column types, a load keeps the value or stores nothing.

For a long run, set PAGELAYER_LOAD_CASES (for each format) and PAGELAYER_LOAD_SEED.
"""

import collections
import csv
import io
import json
import math
import os
import random
import re
import struct
import urllib.error
import urllib.request
from datetime import date
from fractions import Fraction

import duckdb
import pytest

from tests.regressions.load_support import encode_arrow, encode_parquet
from tests.regressions.python_package_support import create_writer

CASE_COUNT = int(os.environ.get("PAGELAYER_LOAD_CASES", "60"))
SEED = int(os.environ.get("PAGELAYER_LOAD_SEED", "1"))

INTEGER_TYPES = ["TINYINT", "SMALLINT", "INTEGER", "BIGINT", "UTINYINT", "UINTEGER", "UBIGINT"]
DECIMAL_TYPES = ["DECIMAL(4,1)", "DECIMAL(18,3)", "DECIMAL(38,0)", "DECIMAL(38,18)"]
NUMBER_TYPES = [*INTEGER_TYPES, *DECIMAL_TYPES, "FLOAT", "DOUBLE", "BOOLEAN"]
TIME_TYPES = [
    *("DATE", "TIME", "TIME_NS", "TIMESTAMP", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"),
    "TIMESTAMPTZ",
]
# The types that are most likely to accept each other's values.
FAMILIES = {"number": NUMBER_TYPES, "time": TIME_TYPES, "text": ["BLOB"]}
EXTRA_COLUMN_TYPES = {
    "number": ["HUGEINT", "UHUGEINT", "BIGNUM"],
    "time": ["TIMETZ"],
    "text": ["UUID"],
}
# The column's type, the value in SQL and in JSON, and the expression of the leaf.
CONTAINERS = [
    ("{}[]", "[{}]", "[{}]", "({})[1]"),
    ("{}[1]", "[{}]", "[{}]", "({})[1]"),
    ("STRUCT(a {})", "{{'a': {}}}", '{{"a": {}}}', "({}).a"),
    ("MAP(VARCHAR, {})", "MAP {{'k': {}}}", '{{"k": {}}}', "({})['k']"),
]
TIME_PATTERN = re.compile(
    r"(?:(\d{4})-(\d\d)-(\d\d))? ?(?:(\d\d):(\d\d):(\d\d(?:\.\d+)?))?(?:([-+]\d\d)(?::(\d\d))?)?"
)
JSON_LITERAL_PATTERN = re.compile(r"true|false|-?(0|[1-9]\d*)(\.\d+)?(e[-+]?\d+)?")
RELATIVE_ERRORS = {"FLOAT": Fraction(1, 1 << 23), "DOUBLE": Fraction(1, 1 << 52)}


def generate_number(generator):
    boundary = (
        1 << generator.choice([0, 7, 8, 15, 24, 31, 32, 53, 63, 64, 100])
    ) + generator.randint(-1, 1)
    whole = generator.choice([0, 1, generator.randrange(1000), boundary, boundary])
    digits = "".join(generator.choices("0123456789", k=generator.choice([1, 2, 4, 9, 18])))
    suffix = generator.choice(
        ["", "", "", ".0", ".5", f".{digits}", f".{digits}", "e3", "e-50", "e50"]
    )
    if generator.random() < 0.1:
        return generator.choice(["nan", "inf", "true", "false", "0.30000000000000004"])
    return f"{generator.choice(['', '', '-'])}{whole}{suffix}"


def generate_time(generator):
    day = generator.choice(["2027-01-08", "1970-01-01", "1969-12-31", "1500-02-28", "9999-12-30"])
    digits = "".join(generator.choices("123456789", k=generator.choice([1, 3, 4, 6, 7, 9])))
    time = generator.choice(["00:00:00", "10:30:15", f"00:00:00.{digits}", f"23:59:59.{digits}"])
    offset = generator.choice(["", "", "+00", "+02", "-03:30"])
    return generator.choice([day, time + offset, *[f"{day} {time}{offset}"] * 3, "infinity"])


def generate_text(generator):
    uuid = "0e8400e2-9b41-44d4-a716-446655440000"
    return generator.choice(["Bern", "Zürich", "a, b", 'a "b"', "a\\b", "[1]", "{x}", uuid])


GENERATORS = {"number": generate_number, "time": generate_time, "text": generate_text}


def parse_value(text):
    """Returns a number, seconds since 1970 in UTC, or the text, without the help of DuckDB."""
    if text in ("true", "false"):
        return Fraction(text == "true")
    if JSON_LITERAL_PATTERN.fullmatch(text):
        return Fraction(text)
    if not (match := TIME_PATTERN.fullmatch(text)):
        return text.replace("infinity", "inf")
    days = (date(*map(int, match.groups()[:3])) - date(1970, 1, 1)).days if match[1] else 0
    hours, minutes, seconds, offset_hours, offset_minutes = (
        Fraction(part or 0) for part in match.groups()[3:]
    )
    offset_minutes = offset_hours * 60 + int(math.copysign(offset_minutes, offset_hours))
    return "seconds", ((days * 24 + hours) * 60 + minutes - offset_minutes) * 60 + seconds


def list_readings(text, type_name):
    """A float stands for its shortest text, and for its binary value."""
    value = parse_value(text)
    if type_name not in RELATIVE_ERRORS or not isinstance(value, Fraction):
        return {value}
    code = "f" if type_name == "FLOAT" else "d"
    return {value, Fraction(struct.unpack(code, struct.pack(code, float(text)))[0])}


def is_kept(source, source_type, stored, stored_type):
    """The manual lets a float round a fraction, and a decimal drop a floating-point error."""
    if source_type == stored_type == "VARCHAR":
        return source == stored
    if list_readings(source, source_type) & list_readings(stored, stored_type):
        return True
    value, stored_value = parse_value(source), parse_value(stored)
    if not (isinstance(value, Fraction) and isinstance(stored_value, Fraction)):
        return False
    if stored_type.startswith("DECIMAL"):
        tolerance = 4 * RELATIVE_ERRORS.get(source_type, RELATIVE_ERRORS["DOUBLE"])
        is_approximate = source_type in RELATIVE_ERRORS or source == "0.30000000000000004"
    else:
        tolerance = RELATIVE_ERRORS.get(stored_type, 0)
        is_approximate = value.denominator > 1 or "e" in source
    return is_approximate and abs(value - stored_value) <= abs(value) * tolerance


class Target:
    """One table, with connections that last for all cases."""

    def __init__(self, cluster, writer, table_name):
        self.writer, self.table_name, self.token = writer, table_name, cluster.endpoints.token
        self.uri = cluster.endpoints.http_uris[cluster.get_active_gateway_index()]

    def create_table(self, column_type):
        """Without `column_type`, the load creates it."""
        sql = f"DROP TABLE IF EXISTS {self.table_name}"
        if column_type:
            sql = f"CREATE OR REPLACE TABLE {self.table_name} (id INTEGER, v {column_type})"
        self.writer.execute(sql)

    def load_file(self, body):
        headers = {"Authorization": f"Bearer {self.token}"}
        request = urllib.request.Request(
            f"{self.uri}/v1/load?table={self.table_name}", body, headers
        )
        try:
            with urllib.request.urlopen(request, timeout=120) as response:
                return response.status, ""
        except urllib.error.HTTPError as error:
            with error:
                return error.code, error.read().decode()

    def fetch_values(self, expression):
        return self.writer.query(f"SELECT {expression} FROM {self.table_name}")[0].to_pylist()


def generate_source(generator, connection, family, file_format):
    """Returns a type, one of its values in SQL, and that value's text."""
    while True:
        source_type = generator.choice([*FAMILIES[family], "VARCHAR", "VARCHAR"])
        value = f"'{GENERATORS[family](generator)}'::{source_type}"
        is_text_file = file_format in ("csv", "json")
        if (source_type == "BLOB" and is_text_file) or value == "'infinity'::TIMESTAMP_S":
            # A text file has no binary values, and pyarrow writes no such Parquet value.
            continue
        try:
            [(text,)] = connection.execute(f"SELECT {format_text(value, source_type)}").fetchall()
        except duckdb.Error:
            continue
        return source_type, value, text


def format_text(expression, type_name):
    return f"decode({expression})" if type_name == "BLOB" else f"({expression})::VARCHAR"


def encode_file(connection, file_format, sql_value, json_value):
    if file_format == "json":
        return f'{{"id": 1, "v": {json_value}}}'.encode()
    if file_format == "csv":
        [(text,)] = connection.execute(f"SELECT ({sql_value})::VARCHAR").fetchall()
        csv.writer(output := io.StringIO()).writerows([["id", "v"], [1, text]])
        return output.getvalue().encode()
    table = connection.sql(f"SELECT 1 AS id, {sql_value} AS v").to_arrow_table()
    return encode_parquet(table) if file_format == "parquet" else encode_arrow(table)


def run_case(generator, connection, target, file_format):
    """Returns "exact", "refused", or a description of what is wrong."""
    family = generator.choice(["number", "number", "number", "time", "time", "text"])
    source_type, sql_value, text = generate_source(generator, connection, family, file_format)
    column_family = family if generator.random() < 0.9 else generator.choice(list(FAMILIES))
    leaf_type = generator.choice(
        [*FAMILIES[column_family], *EXTRA_COLUMN_TYPES[column_family], "VARCHAR", source_type]
    )
    is_literal = source_type != "VARCHAR" and JSON_LITERAL_PATTERN.fullmatch(text)
    column_type, json_value, leaf = leaf_type, text if is_literal else json.dumps(text), "{}"
    containers = generator.choices(CONTAINERS, k=generator.choice([0, 0, 1, 2, 3]))
    for type_form, sql_form, json_form, leaf_form in containers:
        column_type, sql_value = type_form.format(column_type), sql_form.format(sql_value)
        json_value, leaf = json_form.format(json_value), leaf.format(leaf_form)
    leaf = leaf.format("v")
    # A new column of a CSV file is never nested.
    if generator.random() < 0.15 and not (containers and file_format == "csv"):
        column_type = None
    target.create_table(column_type)
    body = encode_file(connection, file_format, sql_value, json_value)
    status, reply = target.load_file(body)
    case = f"{sql_value} into {column_type}"
    if status != 200:
        is_typed = file_format in ("arrow", "parquet")
        must_load = is_typed and (column_type is None or leaf_type == source_type)
        is_wrong = status != 400 or must_load or (column_type and target.fetch_values("id"))
        return f"{case}: {status} {reply}" if is_wrong else "refused"
    if column_type is None:
        # A JSON object becomes a struct, whose fields a subscript names too.
        [leaf_type] = target.fetch_values(f"typeof({leaf})")
    [stored] = target.fetch_values(format_text(leaf, leaf_type))
    if stored is not None and is_kept(text, source_type, stored, leaf_type):
        return "exact"
    return f"{case}: {text!r} is stored as {stored!r} in {leaf_type}"


@pytest.mark.parametrize("file_format", ["parquet", "arrow", "json", "csv"])
def test_generated_value_is_exact_or_refused(shared_cluster, table_name, file_format):
    generator = random.Random(f"{SEED} {file_format}")
    config = {"threads": 1, "async_threads": 0, "autoinstall_known_extensions": False}
    with duckdb.connect(config=config) as connection, create_writer(shared_cluster) as writer:
        target = Target(shared_cluster, writer, table_name)
        connection.execute("SET TimeZone = 'UTC'")
        outcomes = collections.Counter(
            run_case(generator, connection, target, file_format) for _ in range(CASE_COUNT)
        )
    exact_count, refused_count = outcomes.pop("exact", 0), outcomes.pop("refused", 0)
    print(f"{file_format}: {exact_count} exact, {refused_count} refused")
    assert not outcomes, "\n".join(sorted(outcomes))
    assert min(exact_count, refused_count) > CASE_COUNT / 10
