"""A file with a title row loads, whatever word one of its rows of data starts with."""

import pytest

from tests.regressions.load_support import Loader


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="any title word in the data disables all of them"
)
def test_customer_name_does_not_change_the_title(shared_cluster, tmp_path):
    contents = "Generated,2026-01-05\n\ncustomer,day\nAcme,2026-01-01\nExport Ltd,2026-01-02\n"
    expected = [("Acme", "2026-01-01"), ("Export Ltd", "2026-01-02")]
    Loader(shared_cluster, tmp_path).check("customer TEXT, day DATE", contents, expected)


def test_title_is_skipped_without_such_a_name(shared_cluster, tmp_path):
    contents = "Generated,2026-01-05\n\ncustomer,day\nAcme,2026-01-01\nOther Ltd,2026-01-02\n"
    expected = [("Acme", "2026-01-01"), ("Other Ltd", "2026-01-02")]
    Loader(shared_cluster, tmp_path).check("customer TEXT, day DATE", contents, expected)
