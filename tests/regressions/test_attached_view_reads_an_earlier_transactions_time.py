"""A transaction has one `now()`, also inside a view of an attached database."""

import pytest

from tests.clients.support import connect

XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the clock macros outlive their transaction"
)


@pytest.mark.parametrize("has_earlier_write", [pytest.param(True, marks=XFAIL), False])
def test_view_is_not_older_than_the_transaction(shared_cluster, tmp_path, has_earlier_write):
    with connect(shared_cluster) as connection:
        connection.execute(f"ATTACH '{tmp_path}/state.duckdb' AS state")
        connection.execute("CREATE TABLE state.runs (id INTEGER)")
        connection.execute("CREATE VIEW state.clock AS SELECT epoch_us(now()) AS microseconds")
        if has_earlier_write:
            connection.execute("BEGIN; INSERT INTO state.runs VALUES (1); COMMIT")
        connection.begin()
        [(transaction_time,)] = connection.execute("SELECT epoch_us(now())").fetchall()
        [(view_time,)] = connection.execute("FROM state.clock").fetchall()
    assert view_time >= transaction_time
