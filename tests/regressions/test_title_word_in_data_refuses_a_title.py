"""A file with a title row loads, whatever word one of its rows of data starts with."""

import pytest

from tests.regressions.load_support import Loader


@pytest.mark.parametrize("gap", ["\n", ""])
@pytest.mark.parametrize("name", ["Other Ltd", "Export Ltd", "Export"])
@pytest.mark.parametrize("title", ["Generated", "Printed on"])
def test_customer_name_does_not_change_the_title(shared_cluster, tmp_path, title, name, gap):
    contents = f"{title},2026-01-05\n{gap}customer,day\nAcme,2026-01-01\n{name},2026-01-02\n"
    expected = [("Acme", "2026-01-01"), (name, "2026-01-02")]
    Loader(shared_cluster, tmp_path).check("customer TEXT, day DATE", contents, expected)
