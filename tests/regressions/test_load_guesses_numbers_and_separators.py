"""A load does not guess a delimiter, a decimal separator or a type that changes a value."""

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.fixture
def loader(shared_cluster, tmp_path):
    return Loader(shared_cluster, tmp_path)


@pytest.mark.parametrize("text", ["A1;12,5\nB2;7,25\n", "Hamburg, DE\tHAM\nAntwerp, BE\tANR\n"])
@pytest.mark.parametrize("definition", [None, "a VARCHAR, b VARCHAR"])
def test_a_tie_between_delimiters_is_refused(loader, definition, text):
    loader.check(definition, text, Refusal("set the option `delimiter`"), "--header-line", "0")


@pytest.mark.parametrize(
    ("text", "expected"), [('1,"a;b"\n', ("1", "a;b")), ("12,5;3,5\n", ("12,5", "3,5"))]
)
def test_quotes_or_the_table_decide_the_delimiter(loader, text, expected):
    loader.check("a VARCHAR, b VARCHAR", text, [expected], "--header-line", "0")


def test_a_possible_list_does_not_decide_the_decimal_separator(loader):
    loader.check(None, "weight\tlanes\n1.255\t1,2\n3.125\t4\n", Refusal("`decimal`"))


@pytest.mark.parametrize("value", ["3, 14, 27", "10 20 30"])
def test_a_list_is_not_a_date(loader, value):
    loader.check(None, f'id,stops\n1,"{value}"\n', [("1", value)])


def test_several_spreadsheet_errors_do_not_make_numbers_text(loader):
    text = "id,rate\n1,9.5\n2,#DIV/0!\n3,100.5\n4,#REF!\n5,20.25\n6,#DIV/0!\n"
    loader.check(None, text, Refusal("row 2: '#DIV/0!'"))


def test_a_spreadsheet_error_beside_one_number_is_refused(loader):
    loader.check(None, "id,rate\n1,9.5\n2,#DIV/0!\n", Refusal("row 2: '#DIV/0!'"))


def test_the_nested_word_epoch_is_not_a_date(loader):
    loader.check(None, '{"job": {"unit": "epoch"}}\n', Refusal("year of four digits"))


def test_a_point_is_refused_for_a_decimal_without_a_scale(loader):
    contents = "id,weight\n1,1.234\n2,12.567\n"
    loader.check("id INT, weight DECIMAL(9, 0)", contents, Refusal("`decimal`"))


@pytest.mark.parametrize("column_type", ["DOUBLE", "FLOAT", "DECIMAL(6, 3)"])
def test_a_fractional_column_decides_the_point(loader, column_type):
    contents, expected = "id,lat\n1,59.913\n2,41.903\n", [("1", "59.913"), ("2", "41.903")]
    loader.check(f"id INT, lat {column_type}", contents, expected)


def test_point_between_commas_is_a_decimal_point(loader):
    contents = "id,amount\n1,12.500\n2,1.250\n"
    loader.check("id INT, amount DECIMAL(12, 2)", contents, [("1", "12.50"), ("2", "1.25")])


@pytest.mark.parametrize(
    "values",
    [["1.10", "1.11", "2.10"], ["1.05", "1.10"], ["1.100", "2.110"], ["-0.123450", "9.000001"]],
)
@pytest.mark.parametrize("has_several_files", [False, True])
def test_fractions_of_one_length_keep_their_text(loader, values, has_several_files):
    lines = [f"{index},{value}\n" for index, value in enumerate(values)]
    files = [f"id,v\n{text}" for text in (lines if has_several_files else ["".join(lines)])]
    loader.check(None, files, [(value,) for value in values], "--mode", "replace", columns="v")


@pytest.mark.parametrize(
    ("contents", "expected"),
    [
        ("id;v\n1;1,10\n2;1.002,11\n", "DECIMAL(18,2)"),
        ("id,v\n1,1.10\n2,0\n3,\n", "DECIMAL(18,2)"),
        ("id,v\n1,1.10\n2,inf\n", "DOUBLE"),
        ("id,v\n1,1.0\n2,2.5\n", "DOUBLE"),
        (["id,v\n1,1.10\n", "id,v\n2,0.0625\n"], "DOUBLE"),
    ],
)
def test_only_a_fixed_scale_makes_a_decimal(loader, contents, expected):
    loader.check(None, contents, [(expected,)], "--mode", "replace", columns="DISTINCT typeof(v)")
