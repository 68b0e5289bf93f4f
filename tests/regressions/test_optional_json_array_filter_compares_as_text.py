"""Over HTTP, a JSON array equals a list with the same items in each form of a comparison."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of
from tests.regressions.test_json_array_parameter_matches_substrings import post_sql

CONDITIONS = [
    "$1 IS NULL OR ids = $1",
    "ids = coalesce($1, ids)",
    "$1 IS NOT DISTINCT FROM ids",
    "(id, ids) = (1, $1)",
    "CASE $1 WHEN ids THEN true END",
]


def check_match(cluster, condition):
    """A refusal is correct too."""
    sql = f"SELECT id FROM (SELECT 1 AS id, [1, 2] AS ids) WHERE {condition}"
    # `post_sql` sends `[1, 2]`, and DuckDB's JSON text of the list is `[1,2]`.
    rows = post_sql(cluster, cluster.endpoints.http_uris[0], sql, [[1, 2]])
    check_one_of(rows, [{"id": 1}], None)


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="the array stays JSON")
@pytest.mark.parametrize("condition", CONDITIONS)
def test_equal_list_matches(shared_cluster, condition):
    check_match(shared_cluster, condition)


@pytest.mark.parametrize("condition", CONDITIONS)
def test_equal_list_matches_with_a_cast(shared_cluster, condition):
    check_match(shared_cluster, condition.replace("$1", "$1::INTEGER[]"))
