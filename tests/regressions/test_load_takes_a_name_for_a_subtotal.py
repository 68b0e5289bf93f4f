"""A name that only contains the letters of `sum` or `total` is not the label of a subtotal."""

import pytest

from tests.regressions.load_support import Loader


@pytest.mark.parametrize("name", ["Shell", "Consumers Coop"])
def test_row_with_half_the_sum_is_data(shared_cluster, tmp_path, name):
    contents = f"supplier,price\n{name},1.79\nBP,1.82\nTotal,1.80\n"
    Loader(shared_cluster, tmp_path).check(None, contents, [("3",)], columns="count(*)")
