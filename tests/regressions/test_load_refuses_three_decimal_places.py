"""Between commas, a column of numbers with three decimal places is loaded as fractions."""

import pytest

from tests.regressions.load_support import Loader
from tests.regressions.outcome_support import WrongOutcomeError, check_outcome


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="each point may group digits")
def test_values_are_fractions(shared_cluster, tmp_path):
    loader = Loader(shared_cluster, tmp_path)
    result = loader.load(loader.write_file("rows.csv", "id,v\n1,12.500\n2,1.125\n"))
    check_outcome("`decimal`" not in result.stderr, result.stderr)
    assert loader.get_rows("v::DOUBLE") == [("12.5",), ("1.125",)]
