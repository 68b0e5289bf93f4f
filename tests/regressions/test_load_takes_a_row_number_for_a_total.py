"""A last row is a total only if its amounts are sums, not merely its row number."""

from tests.regressions.load_support import Loader


def test_a_customer_named_total_is_data(shared_cluster, tmp_path):
    contents = "id,customer,amount\n1,Shell,100.5\n2,BP,70.25\n3,Total SA,12.75\n"
    Loader(shared_cluster, tmp_path).check(None, contents, [("3",)], columns="count(*)")
