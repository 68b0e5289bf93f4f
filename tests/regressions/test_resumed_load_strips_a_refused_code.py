"""A repeated `load` refuses the same codes as its first run."""

import pytest

from tests.regressions.load_support import Loader


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a skipped file does not report a new table"
)
def test_a_refused_code_is_refused_again(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    paths = [loader.write_file(f"{code}.csv", f"zip\n{code}\n") for code in ["12345", "01234"]]
    for _ in range(2):
        loader.load(*paths, "--idempotency-key", loader.table_name)
    assert loader.get_rows() == [("12345",)]
