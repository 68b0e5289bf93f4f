"""Over HTTP, a JSON array that a subquery selects equals a list with the same items, or fails."""

import pytest

from tests.regressions.outcome_support import check_one_of
from tests.regressions.test_optional_json_array_filter_compares_as_text import select_ids

CONDITIONS = [
    "EXISTS (FROM (SELECT [1, 2] AS key) JOIN (SELECT $1 AS key) USING (key))",
    "CASE ids WHEN (SELECT $1) THEN true END",
    "ids IN ((SELECT $1), [3])",
    "EXISTS (SELECT ids INTERSECT SELECT $1)",
    "id = id::VARCHAR AND ids = (SELECT $1)",
]


@pytest.mark.parametrize("condition", CONDITIONS)
def test_equal_list_matches(shared_cluster, condition):
    check_one_of(select_ids(shared_cluster, condition), [{"id": 1}], None)


def test_query_service_refuses_the_same_comparisons(shared_cluster, table_name):
    shared_cluster.execute(f"CREATE TABLE {table_name} (id INTEGER)")
    shared_cluster.seal()
    for condition in CONDITIONS:
        assert select_ids(shared_cluster, condition, is_service=True) is None, condition


@pytest.mark.parametrize(
    "condition",
    [
        "json_contains((SELECT $1), ids)",
        "document = (SELECT $1) AND ids::JSON IS NOT NULL",
        "EXISTS (FROM (SELECT $1 AS other) WHERE other[0] = id AND json_array_length(ids) = 2)",
    ],
)
def test_other_cast_to_json_is_accepted(shared_cluster, condition):
    assert select_ids(shared_cluster, condition.replace("$1", "$1::JSON")) == [{"id": 1}]


@pytest.mark.parametrize("condition", CONDITIONS)
def test_equal_list_matches_with_a_cast(shared_cluster, condition):
    assert select_ids(shared_cluster, condition.replace("$1", "$1::INTEGER[]")) == [{"id": 1}]
