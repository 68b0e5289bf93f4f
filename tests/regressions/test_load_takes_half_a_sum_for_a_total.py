"""In a file without subtotals, a last row that is half the sum of the others is data."""

from tests.regressions.load_support import Loader


def test_a_row_with_half_the_sum_is_data(shared_cluster, tmp_path):
    contents = "supplier,price\nShell,1.79\nBP,1.82\nTotal,1.80\n"
    Loader(shared_cluster, tmp_path).check(None, contents, [("3",)], columns="count(*)")
