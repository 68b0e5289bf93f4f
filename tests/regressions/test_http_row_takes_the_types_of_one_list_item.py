"""Over HTTP, a row of parameters is compared with each row of an IN list, or refused."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.test_json_array_parameter_matches_substrings import post_sql


def check_row_matches(cluster, condition):
    sql = f"SELECT id FROM (SELECT 1 AS id, '007' AS code) WHERE {condition}"
    rows = post_sql(cluster, cluster.endpoints.http_uris[0], sql, ["007", 1])
    check_one_of(rows, [{"id": 1}], None)


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="the first row gives the type")
def test_rows_of_different_types(shared_cluster):
    check_row_matches(shared_cluster, "(?, ?) IN ((id, 1), (code, 1))")


def test_rows_in_separate_comparisons(shared_cluster):
    check_row_matches(shared_cluster, "($1, $2) = (id, 1) OR ($1, $2) = (code, 1)")
