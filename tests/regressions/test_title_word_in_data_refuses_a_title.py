"""A file with a title row loads, whatever word one of its rows of data starts with."""

import pytest

from tests.regressions.load_support import Loader


@pytest.mark.parametrize("gap", ["\n", ""])
@pytest.mark.parametrize("name", ["Other Ltd", "Export Ltd", "Export"])
@pytest.mark.parametrize("title", ["Generated", "Printed on"])
def test_customer_name_does_not_change_the_title(shared_cluster, tmp_path, title, name, gap):
    # Directly above the header, a title that is as full as the rows is ambiguous.
    padding, column, cell = ("", "", "") if gap else (",", ",pieces", ",1")
    rows = f"Acme,2026-01-01{cell}\n{name},2026-01-02{cell}\n"
    contents = f"{title},2026-01-05{padding}\n{gap}customer,day{column}\n{rows}"
    expected = [("Acme", "2026-01-01"), (name, "2026-01-02")]
    Loader(shared_cluster, tmp_path).check(
        "customer TEXT, day DATE, pieces INT", contents, expected, columns="customer, day"
    )
