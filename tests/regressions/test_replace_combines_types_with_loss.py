"""A table that several files create has types that keep their values and their order."""

from datetime import datetime
from decimal import Decimal

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, Refusal, encode_parquet


def test_a_file_with_only_empty_lists_decides_no_type(shared_cluster, tmp_path):
    files = ['{"weights": [9]}\n{"weights": [100]}\n', '{"weights": []}\n']
    Loader(shared_cluster, tmp_path).check(
        None, files, [("100",)], "--mode", "replace", columns="max(weights[1])"
    )


@pytest.mark.parametrize(
    ("value", "first_type", "later_type"),
    [
        ("1234567.89", pa.decimal128(9, 2), pa.float32()),
        ("12345678901234567.89", pa.decimal128(19, 2), pa.float64()),
        ("1.123456789012345678", pa.decimal128(38, 18), pa.decimal128(38, 0)),
        ("123456789", pa.int64(), pa.float32()),
    ],
    ids=str,
)
def test_values_that_the_first_type_holds_are_kept(
    shared_cluster, tmp_path, value, first_type, later_type
):
    arrays = [pa.array([Decimal(value)]).cast(first_type), pa.array([2.0]).cast(later_type)]
    files = [encode_parquet(pa.table({"amount": array})) for array in arrays]
    Loader(shared_cluster, tmp_path).check(
        None, files, [(value,)], "--mode", "replace", columns="first(amount)"
    )


def encode_column(value, value_type):
    return encode_parquet(pa.table({"v": pa.array([value], value_type)}))


LONG_DECIMAL = encode_column(Decimal("12345678901234567.89"), pa.decimal128(19, 2))
SHORT_DECIMAL = encode_column(Decimal("1234567.89"), pa.decimal128(38, 18))
CASES = {
    "empty_list_first": (['{"v": []}', '{"v": [9]}'], "BIGINT[]"),
    "only_empty_lists": (['{"v": []}', '{"v": []}'], "JSON[]"),
    "nested_empty_list": (['{"v": {"a": ["x"]}}', '{"v": {"a": []}}'], "STRUCT(a VARCHAR[])"),
    "nested_null": (['{"v": {"a": 1}}', '{"v": {"a": null}}'], "STRUCT(a BIGINT)"),
    "empty_object": (['{"v": {"a": 1}}', '{"v": {}}'], "STRUCT(a BIGINT)"),
    "nested_code": (['{"v": {"a": 1}}', '{"v": {"a": "01067"}}'], "STRUCT(a VARCHAR)"),
    "parquet_code": (["v\n1\n", encode_column("01067", pa.string())], "VARCHAR"),
    "null_strings": (["v\n1\n", encode_column(None, pa.string())], "BIGINT"),
    "null_doubles": (["v\n123456789012345679\n", encode_column(None, pa.float64())], "BIGINT"),
    "dates": (["v\n2027-01-08 10:30:00+02\n", "v\n2027-01-08\n"], "TIMESTAMP WITH TIME ZONE"),
    "csv_fraction": ([LONG_DECIMAL, "v\n2.25\n"], "DECIMAL(19,2)"),
    "float_first": ([encode_column(2.0, pa.float32()), SHORT_DECIMAL], "DOUBLE"),
    "distant_year": (
        [
            encode_column(datetime.fromisoformat("9999-12-31"), pa.timestamp("us")),
            encode_column(1000, pa.timestamp("ns")),
        ],
        "TIMESTAMP",
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_type_widens_only_for_values_that_need_it(shared_cluster, tmp_path, case):
    files, expected_type = CASES[case]
    Loader(shared_cluster, tmp_path).check(
        None, files, [(expected_type,)] * 2, "--mode", "replace", columns="typeof(v)"
    )


def test_each_column_widens_on_its_own(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    paths = [
        loader.write_file("month=12/a.csv", "weight\n1\n"),
        loader.write_file("month=01/a.csv", "weight\n2.5\n"),
    ]
    loader.load(*paths, "--mode", "replace").check_returncode()
    assert loader.get_rows() == [("1.0", "12"), ("2.5", "1")]


@pytest.mark.parametrize("step", [1, -1])
def test_a_decimal_is_not_rounded_to_an_inferred_double(shared_cluster, tmp_path, step):
    files = [LONG_DECIMAL, encode_column(2.125, pa.float64())][::step]
    Loader(shared_cluster, tmp_path).check(
        None, files, Refusal("would change in the type DOUBLE"), "--mode", "replace"
    )
