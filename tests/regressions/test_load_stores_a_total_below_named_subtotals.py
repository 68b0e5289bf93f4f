"""A labeled row of totals is refused, whatever the labels of the subtotals above it are."""

import pytest

from tests.regressions.load_support import Loader, Refusal


@pytest.mark.parametrize("suffix", ["Summe", "Ergebnis"])
def test_total_below_subtotals_is_refused(shared_cluster, tmp_path, suffix):
    contents = (
        f"region,amount\nKiel,10\nBremen,21\nNord {suffix},31\n"
        f"Ulm,5\nPassau,7\nSued {suffix},12\nGesamtergebnis,43\n"
    )
    Loader(shared_cluster, tmp_path).check(None, contents, Refusal("is the sum of the values"))
