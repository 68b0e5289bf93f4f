"""Over HTTP, a list equals a JSON array also after a parameter in arithmetic."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.test_long_json_number_compares_as_text import select_value


def test_equal_list_matches(shared_cluster):
    sql = "SELECT count(*) FROM (VALUES ([1, 2])) t(ids) WHERE ? + 1 = 2 AND ids = ?"
    check_one_of(select_value(shared_cluster, sql, 1, [1, 2]), 1)


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="named markers get no probe")
def test_equal_list_matches_with_named_markers(shared_cluster):
    sql = "SELECT count(*) FROM (VALUES ([1, 2])) t(ids) WHERE $id + 1 = 2 AND ids = $ids"
    check_one_of(select_value(shared_cluster, sql, 1, [1, 2]), 1)
