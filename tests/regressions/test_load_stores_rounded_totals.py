"""A load refuses a row of totals also if it is rounded, or followed by a footer."""

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.mark.parametrize(
    "last_rows", ["Total,61.00", "Total,60.99\nEnd of report,", "Total all regions,60.99"]
)
def test_a_row_of_totals_is_refused(shared_cluster, tmp_path, last_rows):
    contents = f"region,amount\nNorth,10.33\nSouth,20.33\nWest,30.33\n{last_rows}\n"
    Loader(shared_cluster, tmp_path).check(None, contents, Refusal("is the sum"))
