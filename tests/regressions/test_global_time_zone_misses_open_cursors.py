"""`SET GLOBAL TimeZone` applies to the cursors that are already open, or is refused."""

import duckdb
import pytest

from tests.clients.support import connect
from tests.regressions.outcome_support import (
    WrongOutcomeError,
    check_one_of,
)


@pytest.mark.xfail(
    strict=True, raises=WrongOutcomeError, reason="only one gateway session gets the zone"
)
def test_open_cursor_stores_an_instant_in_the_new_zone(shared_cluster, table_name):
    with connect(shared_cluster) as connection, connection.cursor() as cursor:
        connection.execute(f"CREATE TABLE {table_name} (time TIMESTAMPTZ)")
        try:
            connection.execute("SET GLOBAL TimeZone = 'Asia/Tokyo'")
        except duckdb.NotImplementedException:
            return
        cursor.execute(f"INSERT INTO {table_name} VALUES ('2027-01-08 09:00')")
        rows = connection.execute(f"SELECT time::VARCHAR FROM {table_name}").fetchall()
    check_one_of(rows, [("2027-01-08 09:00:00+09",)])
