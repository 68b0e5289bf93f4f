"""Over HTTP, an array or object that a write stores in a VARIANT column keeps its structure."""

import pytest

from tests.regressions.test_http_update_changes_json_items import STATEMENTS, check_stored_value


@pytest.mark.parametrize("name", ["coalesce", "case"])
def test_array_beside_the_column(shared_cluster, name):
    check_stored_value(shared_cluster, STATEMENTS[name], "VARIANT", [1, "a"])


def test_object_beside_the_column(shared_cluster):
    check_stored_value(shared_cluster, STATEMENTS["coalesce"], "VARIANT", {"id": 1})


@pytest.mark.parametrize("value", [[1, "a"], {"id": 1}])
@pytest.mark.parametrize("expression", ["?", "coalesce(?::JSON, value)"])
def test_plain_assignment_or_cast(shared_cluster, expression, value):
    sql = f"UPDATE {{table}} SET value = {expression}"
    check_stored_value(shared_cluster, sql, "VARIANT", value)
