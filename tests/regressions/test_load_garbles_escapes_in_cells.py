"""A load stores a cell's list, struct, interval or bytes as they are written, or refuses it."""

import csv
import io
import json

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, Refusal, encode_parquet

ESCAPE, QUOTE = Refusal("without its backslash"), Refusal("quote inside an item")
REST, HEXADECIMAL = Refusal("after its clock time"), Refusal("may be hexadecimal")
SECONDS = Refusal("more fractional seconds")


def encode_csv(text):
    csv.writer(output := io.StringIO()).writerows([["id", "v"], [1, text]])
    return output.getvalue()


def encode_parquet_text(text):
    return encode_parquet(pa.table({"id": [1], "v": [text]}))


@pytest.mark.parametrize("encode", [encode_csv, encode_parquet_text])
@pytest.mark.parametrize(
    ("column_type", "text", "expression", "expected"),
    [
        ("VARCHAR[]", json.dumps(["Zürich"]), "v", ESCAPE),
        ("STRUCT(a VARCHAR[])", json.dumps({"a": ["x\ny"]}), "v", ESCAPE),
        ("VARCHAR[]", "[O'Brien, D'Arcy]", "v", QUOTE),
        ("VARCHAR[]", "['it''s']", "v", QUOTE),
        ("VARCHAR[]", r"""[C:\dir, 'it\'s', "a\"\\\/ü)" ]""", "v[3]", 'a"\\/ü)'),
        ("JSON[]", json.dumps(["ü"]), "v[1] ->> '$'", "ü"),
        ("STRUCT(a JSON)", json.dumps({"a": {"b": "ü"}}), "v.a ->> 'b'", "ü"),
        ("VARCHAR[]", "[size='XL', red]", "v", QUOTE),
        ("VARCHAR[]", "['Dune': a novel, red]", "v", QUOTE),
        ("STRUCT(a VARCHAR)", "{a: size='XL'}", "v", QUOTE),
        ("STRUCT(a VARCHAR)", "{a: see:'XL'}", "v", QUOTE),
        ("STRUCT(a INT[], b VARCHAR)", "{'a': [1, 2], 'b': 'x: y'}", "v.b", "x: y"),
        ("MAP(TIME, VARCHAR)", "{12:00='a, b', '13:00'='c'}", "map_values(v)[1]", "a, b"),
        ("MAP(TEXT, STRUCT(a TEXT))", "{'k'={'a': 'x'}, 'l'={'a': 'y'}}", "v['l'].a", "y"),
        ("STRUCT(a JSON)", '{"a": "123"}', "v", Refusal("string for a JSON field")),
        ("STRUCT(a JSON[])", '{"a": ["123"]}', "json_type(v.a[1])", "VARCHAR"),
        ("INTERVAL", "0.01 years", "v", Refusal("round to months")),
        ("INTERVAL", "0.25 quarters", "v", Refusal("round to months")),
        (
            "INTERVAL",
            "1.25 years 0.01 months 0.001 millisecond",
            "v",
            "1 year 3 months 07:12:00.000001",
        ),
        ("INTERVAL", "00:00:01,500", "v", REST),
        ("INTERVAL", "1:02:03:04", "v", REST),
        ("INTERVAL[]", "[1 day 02:00:00 ago]", "v", REST),
        ("INTERVAL", "0 days 00:00:00.000000500", "v", SECONDS),
        ("INTERVAL", "1.0005 ms", "v", SECONDS),
        ("INTERVAL", "1 day -00:00:01.500000000", "epoch(v)", "86398.5"),
        ("INTERVAL", "1.5 days ago", "epoch(v)", "-129600.0"),
        ("BLOB", r"\xdeadbeef", "v", HEXADECIMAL),
        ("BLOB", r"\xde\xad\xbe\xef", "hex(v)", "DEADBEEF"),
    ],
)
def test_cell_is_exact_or_refused(
    shared_cluster, tmp_path, encode, column_type, text, expression, expected
):
    expected = expected if isinstance(expected, Refusal) else [(expected,)]
    definition = f"id INTEGER, v {column_type}"
    Loader(shared_cluster, tmp_path).check(definition, encode(text), expected, columns=expression)


@pytest.mark.parametrize(
    ("column_type", "text", "expected"),
    [("BLOB[]", r"\xdeadbeef", HEXADECIMAL), ("INTERVAL[]", "1:02:03:04", REST)],
)
def test_nested_json_string_is_checked(shared_cluster, tmp_path, column_type, text, expected):
    Loader(shared_cluster, tmp_path).check(f"v {column_type}", json.dumps({"v": [text]}), expected)
