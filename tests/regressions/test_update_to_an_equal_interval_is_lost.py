"""An acknowledged update stores an INTERVAL that compares equal to the old one, but differs."""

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


def check_writes(cluster, old_term):
    due_dates = {}
    for name, write in WRITES.items():
        table = f"terms_{name}"
        cluster.execute(
            f"CREATE TABLE {table} (id INTEGER PRIMARY KEY, term INTERVAL)",
            f"INSERT INTO {table} VALUES (1, '{old_term}')",
            write.format(table=table),
        )
        cluster.seal()
        [(due_dates[name],)] = cluster.query(DUE_DATE_QUERY.format(table=table))
    if set(due_dates.values()) != {"2027-03-03"}:
        raise LostUpdateError(f"the due dates are {due_dates}: expected 2027-03-03")


@pytest.mark.xfail(
    strict=True,
    raises=LostUpdateError,
    reason="DuckDB skips an update to an equal value, and '30 days' equals '1 month'",
)
def test_update_from_an_equal_interval_is_stored(start_cluster):
    check_writes(start_cluster("--query-services=0"), "1 month")


def test_update_from_an_unequal_interval_is_stored(start_cluster):
    check_writes(start_cluster("--query-services=0"), "2 months")
