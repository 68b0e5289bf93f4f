"""Over HTTP, an array that is a list in one place does not have its text's length in another."""

import pytest

from tests.regressions.outcome_support import check_one_of, create_schema
from tests.regressions.test_json_array_parameter_matches_substrings import post_sql

CONDITIONS = [
    "len($1) > 0 AND NOT list_contains($1, id)",
    "length(($1)) > 0 AND id NOT IN $1",
    "($1).len() > 0 AND [id] <> $1",
]


def check_delete_keeps_rows(cluster, condition):
    """A refusal of the statement keeps them too."""
    with create_schema(cluster) as schema:
        cluster.execute(f"CREATE TABLE {schema}.items AS SELECT range::INT AS id FROM range(3)")
        sql = f"DELETE FROM {schema}.items WHERE {condition}"
        post_sql(cluster, cluster.endpoints.http_uris[0], sql, [[]])
        check_one_of(cluster.execute(f"SELECT count(*) FROM {schema}.items"), [(3,)])


@pytest.mark.parametrize("condition", CONDITIONS)
def test_delete_with_an_empty_array_keeps_all_rows(shared_cluster, condition):
    check_delete_keeps_rows(shared_cluster, condition)


def test_delete_with_a_cast_array_keeps_all_rows(shared_cluster):
    check_delete_keeps_rows(shared_cluster, CONDITIONS[0].replace("$1", "$1::INTEGER[]"))
