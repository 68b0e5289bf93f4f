"""Over HTTP, an assigned comparison compares an array as a list, also inside parentheses."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.test_json_array_parameter_matches_substrings import post_sql


def check_comparison(cluster, operand):
    with create_schema(cluster) as schema:
        table = f"{schema}.documents"
        cluster.execute(f"CREATE TABLE {table} AS SELECT [1, 2] AS ids, false AS is_equal")
        sql = f"UPDATE {table} SET is_equal = {operand} = ids"
        assert post_sql(cluster, cluster.endpoints.http_uris[0], sql, [[1, 2]]) is not None
        check_one_of(cluster.execute(f"SELECT is_equal FROM {table}"), [(True,)])


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="the operand counts as stored")
@pytest.mark.parametrize("operand", ["(coalesce(?, ids))", "(CASE WHEN true THEN ? ELSE ids END)"])
def test_operand_in_parentheses(shared_cluster, operand):
    check_comparison(shared_cluster, operand)


@pytest.mark.parametrize("operand", ["coalesce(?, ids)", "CASE WHEN true THEN ? ELSE ids END"])
def test_operand_without_parentheses(shared_cluster, operand):
    check_comparison(shared_cluster, operand)
