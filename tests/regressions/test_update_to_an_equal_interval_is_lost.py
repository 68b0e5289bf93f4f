"""An acknowledged update stores an INTERVAL that compares equal to the old one, but differs."""

import pyarrow as pa
import pytest

WRITES = {
    "update": "UPDATE {table} SET term = '30 days'",
    "upsert": "INSERT OR REPLACE INTO {table} VALUES (1, '30 days')",
    "merge": "MERGE INTO {table} USING (SELECT 1 AS id) USING (id) "
    "WHEN MATCHED THEN UPDATE SET term = '30 days'",
}
DUE_DATE_QUERY = "SELECT (DATE '2027-02-01' + term)::DATE::VARCHAR FROM {table}"


class LostUpdateError(AssertionError):
    pass


def check_writes(cluster, old_term, is_referenced=False):
    due_dates = {}
    for name, write in WRITES.items():
        table = f"terms_{name}"
        cluster.execute(
            f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, term INTERVAL)",
            f"INSERT INTO {table} VALUES (1, '{old_term}')",
            *[f"CREATE TABLE {table}_users (id INTEGER REFERENCES {table})"] * is_referenced,
            *[f"INSERT INTO {table}_users VALUES (1)"] * is_referenced,
            write.format(table=table),
        )
        cluster.seal()
        [(due_dates[name],)] = cluster.query(DUE_DATE_QUERY.format(table=table))
    if set(due_dates.values()) != {"2027-03-03"}:
        raise LostUpdateError(f"the due dates are {due_dates}: expected 2027-03-03")


@pytest.mark.xfail(
    strict=True,
    raises=LostUpdateError,
    reason="a referenced row is updated in place, where DuckDB skips an equal value",
)
def test_update_of_a_referenced_row_from_an_equal_interval_is_stored(start_cluster):
    check_writes(start_cluster("--query-services=0"), "1 month", is_referenced=True)


def test_update_from_an_equal_interval_is_stored(start_cluster):
    check_writes(start_cluster("--query-services=0"), "1 month")


def test_update_of_a_referenced_row_from_an_unequal_interval_is_stored(start_cluster):
    check_writes(start_cluster("--query-services=0"), "2 months", is_referenced=True)


@pytest.mark.parametrize("row_count", [1, 40])
@pytest.mark.parametrize(
    "write",
    [
        "UPDATE {table} SET term = {{length: $2::INTERVAL}} WHERE id = $1",
        "UPDATE {table} SET term = {{length: $2::INTERVAL}} WHERE id = $1 + $1 - $1",
        "INSERT OR REPLACE INTO {table} VALUES (?, ?)",
    ],
)
def test_parameters_replace_a_nested_interval(shared_cluster, table_name, write, row_count):
    shared_cluster.execute(
        f"CREATE TABLE {table_name} (id INTEGER PRIMARY KEY, term STRUCT(length INTERVAL))",
        f"INSERT INTO {table_name} SELECT range, {{length: '1 month'}} FROM range({row_count})",
    )
    term = "30 days" if write.startswith("UPDATE") else {"length": "30 days"}
    parameters = pa.table({"1": range(row_count), "2": [term] * row_count})
    with shared_cluster.connect_writer() as writer, writer.cursor() as cursor:
        cursor.executemany(write.format(table=table_name), parameters)
    rows = shared_cluster.execute(
        f"SELECT term.length::TEXT, count(*) FROM {table_name} GROUP BY 1"
    )
    assert rows == [("30 days", row_count)]
