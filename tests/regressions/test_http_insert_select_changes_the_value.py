"""Over HTTP, INSERT ... SELECT stores an array or object unchanged beside a default literal."""

import json

import pytest

from tests.regressions.outcome_support import WrongOutcomeError, check_one_of, create_schema
from tests.regressions.test_json_array_parameter_matches_substrings import post_sql

CASES = [
    ("JSON", "['none']", [1, {"id": 2}, True]),
    ("TIMESTAMP[]", "[current_date]", ["2026-01-01 10:00:00"]),
]


def check_insert(cluster, type_name, source, value):
    with create_schema(cluster) as schema:
        table = f"{schema}.documents"
        cluster.execute(f"CREATE TABLE {table} (value {type_name})")
        uri = cluster.endpoints.http_uris[0]
        assert post_sql(cluster, uri, f"INSERT INTO {table} {source}", [value]) is not None
        [(text,)] = cluster.execute(f"SELECT to_json(value)::VARCHAR FROM {table}")
        check_one_of(json.loads(text), value)


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="it has the default's type")
@pytest.mark.parametrize(("type_name", "default", "value"), CASES)
def test_select_list(shared_cluster, type_name, default, value):
    check_insert(shared_cluster, type_name, f"SELECT coalesce(?, {default})", value)


@pytest.mark.parametrize(("type_name", "default", "value"), CASES)
def test_values_list(shared_cluster, type_name, default, value):
    check_insert(shared_cluster, type_name, f"VALUES (coalesce(?, {default}))", value)
