"""A column's name is not taken for another token's view or table of that name."""

import pytest
from adbc_driver_manager import ProgrammingError

from tests.regressions.guard_support import connect_gateway, create_limited_token, execute


@pytest.mark.xfail(
    strict=True,
    raises=ProgrammingError,
    reason="a write or an unplanned statement reaches every object that its words can name",
)
@pytest.mark.parametrize(
    ("definition", "sql"),
    [
        ("CREATE VIEW main.id AS SELECT nextval('main.ids')", "UPDATE own.orders SET id = 2"),
        ("CREATE TABLE main.id (value INTEGER)", "PIVOT own.orders ON id"),
    ],
)
def test_object_in_main_does_not_get_a_limited_token_refused(cluster, definition, sql):
    cluster.execute(
        "CREATE SCHEMA own; CREATE TABLE own.orders AS SELECT 1 AS id; CREATE SEQUENCE main.ids",
        definition,
    )
    with connect_gateway(cluster, create_limited_token(cluster, "job", "own.*")) as connection:
        execute(connection, sql)
