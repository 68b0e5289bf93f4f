"""A repeated `load` skips a file whose key has only the fingerprint of its rows, as in 0.3.0."""

import pytest

from tests.regressions.load_support import Loader

REFUSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file is parsed first")


@pytest.mark.parametrize("zone", ["Asia/Calcutta", pytest.param("IST", marks=REFUSED)])
def test_later_file_is_loaded(shared_cluster, tmp_path, zone):
    """Another spelling of the same rows stands for the load of 0.3.0: no file hash matches."""
    loader = Loader(shared_cluster, tmp_path)
    loader.create_table("id INTEGER, v TIMESTAMPTZ")
    arguments = [tmp_path / "*.csv", "--idempotency-key", loader.table_name]
    loader.write_file("1.csv", "id,v\n1,2027-01-05 10:00:00 Asia/Kolkata\n")
    loader.load(*arguments).check_returncode()
    loader.write_file("1.csv", f"id,v\n1,2027-01-05 10:00:00 {zone}\n")
    loader.write_file("2.csv", "id,v\n2,2027-01-06 10:00:00Z\n")
    result = loader.load(*arguments)
    assert loader.get_rows("id") == [("1",), ("2",)], result.stderr
