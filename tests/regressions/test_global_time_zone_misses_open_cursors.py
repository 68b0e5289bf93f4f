"""`SET GLOBAL TimeZone` applies to the cursors that are already open, or is refused."""

import duckdb

from tests.clients.support import connect
from tests.regressions.outcome_support import (
    check_one_of,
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


def test_cursor_follows_the_global_zone_unless_it_has_its_own(shared_cluster):
    def fetch_zone():
        return cursor.execute("SELECT current_setting('TimeZone') FROM duckdb_types").fetchone()

    with connect(shared_cluster) as connection, connection.cursor() as cursor:
        cursor.execute("SET TimeZone = 'Europe/Oslo'")
        connection.execute("SET GLOBAL TimeZone = 'Asia/Tokyo'")
        assert fetch_zone() == ("Europe/Oslo",)
        cursor.execute("RESET SESSION TimeZone")
        connection.execute("SET GLOBAL TimeZone = 'America/Lima'")
        assert fetch_zone() == ("America/Lima",)
