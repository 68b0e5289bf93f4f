"""A last row is a total only if its amounts are sums, not merely its row number."""

import pytest

from tests.regressions.load_support import Loader


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the id 3 is taken for the sum of 1 and 2"
)
def test_a_customer_named_total_is_data(shared_cluster, tmp_path):
    contents = "id,customer,amount\n1,Shell,100.5\n2,BP,70.25\n3,Total SA,12.75\n"
    Loader(shared_cluster, tmp_path).check(None, contents, [("3",)], columns="count(*)")
