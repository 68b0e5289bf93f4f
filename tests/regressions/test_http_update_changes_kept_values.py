"""Over HTTP, an UPDATE keeps the value of a row for which its CASE returns the column."""

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.test_json_array_parameter_matches_substrings import post_sql

CASES = [
    ("STRUCT(payload JSON)", "{'payload': '[12345678901234567890.123]'}", {"payload": 1}),
    ("MAP(VARCHAR, JSON)", "MAP {'amount': '0.12345678901234567890123'}", {"amount": 1}),
]


def check_kept_value(cluster, type_name, literal, value, marker):
    with create_schema(cluster) as schema:
        table = f"{schema}.documents"
        cluster.execute(
            f"CREATE TABLE {table} AS SELECT range AS id, {literal}::{type_name} AS value "
            "FROM range(2)"
        )
        query = f"SELECT value::VARCHAR FROM {table} WHERE id = 0"
        expected = cluster.execute(query)
        sql = f"UPDATE {table} SET value = CASE WHEN id = 1 THEN {marker} ELSE value END"
        assert post_sql(cluster, cluster.endpoints.http_uris[0], sql, [value]) is not None
        check_one_of(cluster.execute(query), expected)


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="the column is cast to JSON")
@pytest.mark.parametrize(("type_name", "literal", "value"), CASES)
def test_parameter_without_a_cast(shared_cluster, type_name, literal, value):
    check_kept_value(shared_cluster, type_name, literal, value, "?")


@pytest.mark.parametrize(("type_name", "literal", "value"), CASES)
def test_parameter_with_a_cast(shared_cluster, type_name, literal, value):
    check_kept_value(shared_cluster, type_name, literal, value, f"?::JSON::{type_name}")
