"""A transaction has one `now()`, also inside a view of an attached database."""

import pytest

from tests.clients.support import connect


@pytest.mark.parametrize("has_earlier_write", [True, False])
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


@pytest.mark.parametrize("is_reattached", [True, False])
def test_each_transaction_reads_its_own_time(shared_cluster, tmp_path, is_reattached):
    attach = f"ATTACH '{tmp_path}/state.duckdb' AS state"
    with connect(shared_cluster) as connection:
        connection.execute(f"""{attach};
            CREATE VIEW state.clock AS SELECT epoch_us(current_timestamp) AS microseconds;
            CREATE VIEW state.report AS FROM state.clock""")
        if is_reattached:
            connection.execute(f"DETACH state; {attach}")
        for ending in ["ROLLBACK", "COMMIT", "COMMIT"]:
            connection.begin()
            view_time = connection.execute("FROM state.report").fetchall()
            assert view_time == connection.execute("SELECT epoch_us(now())").fetchall()
            connection.execute(ending)
