"""Over HTTP, a JSON array that a subquery selects equals a list with the same items, or fails."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.test_optional_json_array_filter_compares_as_text import select_ids

CONDITIONS = [
    "EXISTS (FROM (SELECT [1, 2] AS key) JOIN (SELECT $1 AS key) USING (key))",
    "CASE ids WHEN (SELECT $1) THEN true END",
    "ids IN ((SELECT $1), [3])",
]


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="no operator shows the types")
@pytest.mark.parametrize("condition", CONDITIONS)
def test_equal_list_matches(shared_cluster, condition):
    check_one_of(select_ids(shared_cluster, condition), [{"id": 1}], None)


@pytest.mark.parametrize("condition", CONDITIONS)
def test_equal_list_matches_with_a_cast(shared_cluster, condition):
    assert select_ids(shared_cluster, condition.replace("$1", "$1::INTEGER[]")) == [{"id": 1}]
