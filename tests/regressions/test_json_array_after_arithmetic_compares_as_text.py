"""Over HTTP, a list equals a JSON array also after a parameter in arithmetic."""

from tests.regressions.outcome_support import check_one_of
from tests.regressions.test_json_array_parameter_matches_substrings import post_sql
from tests.regressions.test_long_json_number_compares_as_text import select_value


def test_equal_list_matches(shared_cluster):
    sql = "SELECT count(*) FROM (VALUES ([1, 2])) t(ids) WHERE ? + 1 = 2 AND ids = ?"
    check_one_of(select_value(shared_cluster, sql, 1, [1, 2]), 1)


def test_equal_list_matches_with_named_markers(shared_cluster):
    sql = "SELECT count(*) FROM (VALUES ([1, 2])) t(ids) WHERE $id + 1 = 2 AND ids = $ids"
    check_one_of(select_value(shared_cluster, sql, 1, [1, 2]), 1)


def test_many_equal_lists_match(shared_cluster):
    sql = f"SELECT 1 AS id FROM (VALUES ([1, 2])) t(ids) WHERE ? + 1 = 2{' AND ids = ?' * 33}"
    uri = shared_cluster.endpoints.http_uris[0]
    assert post_sql(shared_cluster, uri, sql, [1, *[[1, 2]] * 33]) == [{"id": 1}]
