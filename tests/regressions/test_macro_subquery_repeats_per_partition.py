"""A volatile subquery in a macro has one value for an UPDATE of a partitioned table, or the UPDATE
is refused.
"""

import pytest

from tests.regressions.availability_support import (
    CheckError,
    check_condition,
    create_arguments,
    create_gateway_client,
)

SUBQUERY = "(SELECT nextval('batches'))"


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param(SUBQUERY, id="subquery"),
        pytest.param(
            "get_next_batch()",
            marks=pytest.mark.xfail(
                strict=True, raises=CheckError, reason="only the statement's text is searched"
            ),
            id="macro",
        ),
    ],
)
def test_all_rows_get_one_value(start_cluster, expression):
    client = create_gateway_client(start_cluster(*create_arguments()))
    client.execute(f"CREATE SEQUENCE batches; CREATE MACRO get_next_batch() AS {SUBQUERY}")
    client.execute("CREATE TABLE events (id INTEGER, batch BIGINT)")
    for _ in range(3):
        client.execute("INSERT INTO events SELECT range, 0 FROM range(10)")
        client.execute("ALTER TABLE events SET (partition_max_rows = 10)")
    is_refused = client.send_sql(f"UPDATE events SET batch = {expression}").reason == "invalid"
    rows = client.execute("SELECT DISTINCT batch FROM events ORDER BY batch").rows
    check_condition(rows == [(0 if is_refused else 1,)], rows)
