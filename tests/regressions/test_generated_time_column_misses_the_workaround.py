"""A filter on a generated column keeps the rows for which its expression is true."""

import pyarrow as pa
import pytest

SET_ZONE = "SET TimeZone = 'America/New_York'"
# By column: its expression, a bound, the range of quarter hours, and the number of rows that match.
COLUMNS = {
    "scan_hour": ("date_trunc('hour', time)", "'2025-11-02 00:00:00'", "0, 200", 4),
    "scan_day": ("time::DATE", "'2025-11-02'", "113, 116", 3),
}


def count_deleted_rows(cluster, table_name, column, operand):
    expression, bound, quarters, _ = COLUMNS[column]
    [(count,)] = cluster.execute(
        SET_ZONE,
        f"CREATE TABLE {table_name} (time TIMESTAMPTZ, {column} AS ({expression}))",
        f"""INSERT INTO {table_name}
            SELECT TIMESTAMPTZ '2025-11-02 00:00:00Z' + to_minutes(range * 15)
            FROM range({quarters})""",
        f"DELETE FROM {table_name} WHERE {operand} = {bound}",
        f"SELECT (SELECT count(*) FROM range({quarters})) - count(*) FROM {table_name}",
    )
    return count


@pytest.mark.parametrize("column", COLUMNS)
def test_filter_on_the_column(shared_cluster, table_name, column):
    assert count_deleted_rows(shared_cluster, table_name, column, column) == COLUMNS[column][3]


@pytest.mark.parametrize("column", COLUMNS)
def test_filter_on_the_expression(shared_cluster, table_name, column):
    expression, *_, expected = COLUMNS[column]
    assert count_deleted_rows(shared_cluster, table_name, column, expression) == expected


@pytest.mark.parametrize("column", COLUMNS)
@pytest.mark.parametrize("verb", ["UPDATE", "MERGE"])
def test_other_write_after_a_rename(shared_cluster, table_name, verb, column):
    expression, bound, quarters, expected = COLUMNS[column]
    statements = {
        "UPDATE": f"UPDATE {table_name} SET weight = 1 WHERE {column} = {bound}",
        "MERGE": f"""MERGE INTO {table_name} USING range(1) ON {column} = {bound}
            WHEN MATCHED THEN UPDATE SET weight = 1""",
    }
    shared_cluster.execute(
        f"CREATE TABLE old_{table_name} (weight INT, time TIMESTAMPTZ, {column} AS ({expression}))",
        f"""INSERT INTO old_{table_name}
            SELECT 0, TIMESTAMPTZ '2025-11-02 00:00:00Z' + to_minutes(range * 15)
            FROM range({quarters})""",
        f"ALTER TABLE old_{table_name} RENAME TO {table_name}",
    )
    sql = f"SELECT sum(weight) FROM {table_name}"
    assert shared_cluster.execute(SET_ZONE, statements[verb], sql) == [(expected,)]


@pytest.mark.parametrize("part", ["extract(year FROM time)", "system.main.date_part('year', time)"])
def test_writes_beside_a_generated_part_of_nanoseconds(shared_cluster, table_name, part):
    shared_cluster.execute(
        f"""CREATE TABLE {table_name} (id INTEGER PRIMARY KEY, time TIMESTAMP_NS,
            year AS ({part}), day AS (time::DATE))"""
    )
    shared_cluster.ingest(table_name, pa.table({"id": [1, 2], "time": ["2025-06-01"] * 2}))
    rows = shared_cluster.execute(
        SET_ZONE,
        f"INSERT OR REPLACE INTO {table_name} SELECT range, '2026-06-01' FROM range(2, 4)",
        f"UPDATE {table_name} SET time = '2027-06-01' WHERE year = 2025",
        f"DELETE FROM {table_name} WHERE year = 2026 AND id = 3",
        f"SELECT id, year FROM {table_name} ORDER BY id",
    )
    assert rows == [(1, 2027), (2, 2026)]
