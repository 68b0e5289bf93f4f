"""A labeled row of totals is refused although rows with numbers follow it."""

import pytest

from tests.regressions.load_support import Loader, Refusal

ROWS = "customer,pieces\nAcme,10\nDelta,20\n"


@pytest.mark.parametrize("footer", ["Rows,2", "Total rows,2\nAverage,15"])
def test_total_above_a_footer_is_refused(shared_cluster, tmp_path, footer):
    contents = f"{ROWS}Total,30\n{footer}\n"
    Loader(shared_cluster, tmp_path).check(None, contents, Refusal("row 3: '30' is the sum"))


def test_row_that_was_moved_up_is_data(shared_cluster, tmp_path):
    contents = f"{ROWS}Total,35\nOrion,5\n"
    Loader(shared_cluster, tmp_path).check(None, contents, [("4",)], columns="count(*)")
