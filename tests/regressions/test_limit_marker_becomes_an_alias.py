"""A parameter marker that directly follows a keyword is still a parameter."""

import pytest

from tests.clients.support import connect
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="the renamed marker merges with the keyword"
)
def test_delete_of_a_batch_keeps_the_other_rows(shared_cluster, table_name):
    with connect(shared_cluster) as connection:
        connection.execute(f"CREATE TABLE {table_name} AS FROM range(100) t(id)")
        sql = f"DELETE FROM {table_name} WHERE id IN (SELECT id FROM {table_name} LIMIT?)"
        connection.execute(sql, [10])
    check_one_of(shared_cluster.execute(f"SELECT count(*) FROM {table_name}"), [(90,)])
