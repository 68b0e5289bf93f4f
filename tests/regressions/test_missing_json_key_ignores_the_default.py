"""A JSON object that lacks a key gets the column's default, whatever the other objects have."""

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


@pytest.mark.parametrize(
    ("column", "value", "expected"),
    [
        ("VARCHAR DEFAULT 'new'", '"old"', ["old", "new"]),
        ("BOOLEAN DEFAULT true", "false", ["false", "true"]),
        ("ENUM('a', 'b') DEFAULT 'b'", '"a"', ["a", "b"]),
        ("DECIMAL(9, 2)[] DEFAULT [1.5]", "[2]", ["[2.00]", "[1.50]"]),
    ],
)
def test_a_missing_key_takes_the_default_and_null_stays(loader, column, value, expected):
    text = f'{{"v": {value}}}\n{{"id": 1}}\n{{"v": null}}\n'
    loader.check(f"id INT, v {column}", text, [(item,) for item in [*expected, None]], columns="v")


def test_a_column_without_nulls_takes_its_default(loader):
    definition = "id INT, v INT NOT NULL DEFAULT 7"
    loader.check(definition, '{"v": null}\n{"id": 1}\n', Refusal("NOT NULL"))
    loader.check(definition, '{"v": 1}\n{"id": 1}\n', [("1",), ("7",)], columns="v")


def test_a_computed_default_for_some_rows_is_refused(loader):
    text = '{"v": "x"}\n{"id": 1}\n'
    loader.check("id INT, v VARCHAR DEFAULT uuid()", text, Refusal("row 2: the JSON object lacks"))
