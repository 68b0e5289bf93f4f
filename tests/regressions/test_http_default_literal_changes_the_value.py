"""Over HTTP, an array or object with a cast is stored unchanged beside a default literal."""

import pytest

from tests.regressions.test_http_update_changes_json_items import check_stored_value

CHANGED_VALUES = [
    ("JSON", "['none']", [1, {"id": 2}, True]),
    ("JSON", "{'code': 0, 'name': ''}", {"code": "007"}),
    ("TIMESTAMP[]", "[current_date]", ["2026-01-01 10:00:00"]),
]
REFUSED_VALUES = [
    ("VARCHAR[]", "[]", ["a"]),
    ("JSON", "{}", {"id": 1}),
    ("DOUBLE[]", "[0.0]", [1.55]),
]


def check_default(cluster, type_name, default, value, marker):
    sql = f"UPDATE {{table}} SET value = coalesce({marker}, {default})"
    sql = sql.replace(default, default.replace("{", "{{").replace("}", "}}"))
    check_stored_value(cluster, sql, type_name, value)


@pytest.mark.parametrize(("type_name", "default", "value"), CHANGED_VALUES + REFUSED_VALUES)
@pytest.mark.parametrize(
    "template",
    [
        "UPDATE {{table}} SET value = CASE WHEN true THEN ?::JSON ELSE {default} END",
        "UPDATE {{table}} SET value = CASE WHEN true THEN ifnull(?::JSON, {default}) END",
    ],
)
def test_value_in_a_case(shared_cluster, type_name, default, value, template):
    sql = template.format(default=default.replace("{", "{{").replace("}", "}}"))
    check_stored_value(shared_cluster, sql, type_name, value)


@pytest.mark.parametrize(("type_name", "default", "value"), CHANGED_VALUES + REFUSED_VALUES)
def test_parameter_with_a_cast(shared_cluster, type_name, default, value):
    check_default(shared_cluster, type_name, default, value, "?::JSON")
