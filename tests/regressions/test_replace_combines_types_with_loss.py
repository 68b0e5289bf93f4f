"""A table that several files create has types that keep their values and their order."""

from decimal import Decimal

import pyarrow as pa
import pytest

from tests.regressions.load_support import Loader, encode_parquet


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty list makes the type JSON[]")
def test_a_file_with_only_empty_lists_decides_no_type(shared_cluster, tmp_path):
    files = ['{"weights": [9]}\n{"weights": [100]}\n', '{"weights": []}\n']
    Loader(shared_cluster, tmp_path).check(
        None, files, [("100",)], "--mode", "replace", columns="max(weights[1])"
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the common type is DuckDB's")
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
