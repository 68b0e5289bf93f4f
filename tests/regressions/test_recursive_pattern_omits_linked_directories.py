"""`**` does not silently omit files that only a symbolic link leads to."""

import pytest

from tests.regressions.load_support import Loader


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the linked directory is skipped silently"
)
def test_a_linked_directory_is_loaded_or_reported(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    loader.write_file("archive/a.csv", "id\n1\n")
    loader.write_file("exports/2026/a.csv", "id\n2\n")
    (tmp_path / "exports/2025").symlink_to("../archive")
    result = loader.load(tmp_path / "exports/**/*.csv")
    assert loader.get_rows() == [("1",), ("2",)] or "exports/2025" in result.stderr
