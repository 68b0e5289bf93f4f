"""On the PostgreSQL port, ROLLBACK undoes the transaction's SET."""

import pytest

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)


@pytest.mark.xfail(strict=True, raises=WrongOutcomeError, reason="SET outlasts a rollback")
def test_rollback_restores_the_time_zone(shared_cluster):
    with QueryClient(shared_cluster).connect_postgres(autocommit=False) as connection:
        connection.execute("SET TIME ZONE 'UTC'")
        connection.commit()
        connection.execute("SET TIME ZONE 'Asia/Tokyo'")
        connection.rollback()
        sql = "SELECT (TIMESTAMPTZ '2027-01-01 20:00:00+00')::DATE::TEXT"
        check_one_of(connection.execute(sql).fetchone(), ("2027-01-01",))
