"""A numeric parameter below 1 keeps its leading zero as text, as in PostgreSQL."""

from decimal import Decimal

from harness.query import QueryClient
from tests.regressions.outcome_support import (
    check_one_of,
)


def test_text_of_one_half_has_a_leading_zero(shared_cluster):
    with QueryClient(shared_cluster).connect_postgres() as connection:
        row = connection.execute("SELECT %s::text, 'rate ' || %s", [Decimal("0.5")] * 2).fetchone()
    check_one_of(row, ("0.5", "rate 0.5"))
