"""`infinity` in a later file keeps the first file's TIMESTAMPTZ, and hides no local time."""

import pytest

from tests.regressions.load_support import Loader

ZONED_TYPE = "TIMESTAMP WITH TIME ZONE"


@pytest.mark.parametrize(
    ("values", "expected"),
    [
        (["2027-01-09"], ZONED_TYPE),
        (["infinity"], ZONED_TYPE),
        (["-infinity", "2027-01-09 10:00:00+02", "2027-01-10 10:00:00+02"], ZONED_TYPE),
        (["2027-01-09", "2027-01-10", "infinity"], ZONED_TYPE),
        (["infinity", "2027-01-09 10:00:00"], "VARCHAR"),
    ],
)
def test_later_file_decides_the_timestamp_type(shared_cluster, tmp_path, values, expected):
    later_rows = "".join(f"2,{value}\n" for value in values)
    files = ["id,valid_to\n1,2027-01-08 10:30:00+02\n", f"id,valid_to\n{later_rows}"]
    expected_rows = [(expected,)] * (1 + len(values))
    Loader(shared_cluster, tmp_path).check(
        None, files, expected_rows, "--mode", "replace", columns="typeof(valid_to)"
    )
