"""A later file whose timestamps are all `infinity` keeps the first file's TIMESTAMPTZ."""

import pytest

from tests.regressions.load_support import Loader

TEXT_FAILURE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the column is widened to VARCHAR"
)


@pytest.mark.parametrize("value", ["2027-01-09", pytest.param("infinity", marks=TEXT_FAILURE)])
def test_later_file_keeps_the_timestamp_type(shared_cluster, tmp_path, value):
    files = ["id,valid_to\n1,2027-01-08 10:30:00+02\n", f"id,valid_to\n2,{value}\n"]
    expected = [("TIMESTAMP WITH TIME ZONE",)] * 2
    Loader(shared_cluster, tmp_path).check(
        None, files, expected, "--mode", "replace", columns="typeof(valid_to)"
    )
