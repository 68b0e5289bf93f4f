"""An acknowledged update stores an INTERVAL that compares equal to the old one, but differs."""

import pyarrow as pa
import pytest
from adbc_driver_manager import Error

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


CREATE_PLANS = """CREATE TABLE {table} (id INTEGER PRIMARY KEY, term {term_type}, note INTEGER);
    INSERT INTO {table} SELECT range, {old_term}, 0 FROM range(5000);
    CREATE TABLE {table}_users (id INTEGER REFERENCES {table});
    INSERT INTO {table}_users FROM range(5000)"""
COUNT_TERMS = "SELECT term::TEXT, count(*) FROM {table} GROUP BY 1 ORDER BY 1"
FEED_MERGE = """MERGE INTO {table} AS target USING (FROM range(0, 6000, 2)) AS feed(id)
    ON target.id = feed.id WHEN MATCHED AND feed.id = 0 THEN DELETE
    WHEN MATCHED THEN UPDATE SET term = '30 days'"""


def create_plans(cluster, table, term_type="INTERVAL", old_term="'1 month'"):
    cluster.execute(CREATE_PLANS.format(table=table, term_type=term_type, old_term=old_term))


@pytest.mark.parametrize(
    "write",
    [
        "UPDATE {table} SET term = '30 days' WHERE id % 2 = 0",
        "UPDATE main.{table} SET term = '30 days' WHERE main.{table}.id % 2 = 0",
        "UPDATE {table} SET term = '30 days' WHERE id % 2 = 0 AND random() < 2",
        "WITH ids AS (FROM range(0, 5000, 2)) UPDATE {table} AS plans SET term = '30 days' "
        "FROM ids WHERE plans.id = range",
        "INSERT INTO {table} SELECT range, '30 days', 0 FROM range(0, 5000, 2) "
        "ON CONFLICT DO UPDATE SET term = excluded.term",
    ],
)
def test_only_the_selected_referenced_rows_change(shared_cluster, table_name, write):
    create_plans(shared_cluster, table_name)
    sql = write.format(table=table_name)
    rows = shared_cluster.execute(sql, COUNT_TERMS.format(table=table_name))
    assert rows == [("1 month", 2500), ("30 days", 2500)]


@pytest.mark.parametrize("key_count", [2, 40])
def test_upsert_replaces_the_term_that_an_earlier_parameter_row_has_inserted(
    shared_cluster, table_name, key_count
):
    create_plans(shared_cluster, table_name)
    ids = list(range(5000, 5000 + key_count))
    terms = ["1 month"] * key_count + ["30 days"] * (key_count + 1)
    with shared_cluster.connect_writer() as writer, writer.cursor() as cursor:
        cursor.executemany(
            f"INSERT OR REPLACE INTO {table_name} (id, term) VALUES (?, ?)",
            pa.table({"1": [*ids, *ids, 7], "2": terms}),
        )
    rows = shared_cluster.execute(COUNT_TERMS.format(table=table_name))
    assert rows == [("1 month", 4999), ("30 days", key_count + 1)]


@pytest.mark.parametrize("max_row_count", [None, 1000, 1_000_000])
def test_merge_with_several_actions_stores_the_term(shared_cluster, table_name, max_row_count):
    shared_cluster.execute(
        f"CREATE TABLE {table_name} AS SELECT range AS id, INTERVAL 1 MONTH AS term"
        " FROM range(5000)",
        *[f"ALTER TABLE {table_name} SET (partition_max_rows = {max_row_count})"]
        * bool(max_row_count),
    )
    sql = FEED_MERGE.format(table=table_name)
    rows = shared_cluster.execute(sql, COUNT_TERMS.format(table=table_name))
    assert rows == [("1 month", 2500), ("30 days", 2499)]


@pytest.mark.parametrize(
    ("term_type", "value", "reason"),
    [
        ("STRUCT(length INTERVAL)", "{{length: '{}'}}", "nests"),
        ("INTERVAL CHECK (term = INTERVAL 1 MONTH)", "'{}'", "constraint"),
    ],
)
def test_inexact_update_is_refused(shared_cluster, table_name, term_type, value, reason):
    create_plans(shared_cluster, table_name, term_type, value.format("1 month"))
    query = COUNT_TERMS.format(table=table_name)
    expected_rows = shared_cluster.execute(query)
    with pytest.raises(Error, match=f"cannot update column term .*{reason}"):
        shared_cluster.execute(f"UPDATE {table_name} SET term = {value.format('30 days')}")
    assert shared_cluster.execute(f"UPDATE {table_name} SET note = 1", query) == expected_rows


@pytest.mark.parametrize("is_referenced", [False, True])
def test_trigger_stores_the_term(shared_cluster, table_name, is_referenced):
    shared_cluster.execute(f"CREATE TYPE {table_name}_term AS INTERVAL")
    create_plans(shared_cluster, table_name, f"{table_name}_term")
    rows = shared_cluster.execute(
        *[f"DROP TABLE {table_name}_users"] * (not is_referenced),
        f"CREATE TABLE {table_name}_log (id INTEGER)",
        f"CREATE TRIGGER {table_name}_reset AFTER INSERT ON {table_name}_log FOR EACH STATEMENT"
        f" UPDATE {table_name} SET term = '30 days' WHERE id % 2 = 0",
        f"INSERT INTO {table_name}_log VALUES (1)",
        COUNT_TERMS.format(table=table_name),
    )
    assert rows == [("1 month", 2500), ("30 days", 2500)]


@pytest.mark.parametrize(
    ("assignment", "value"), [("term = ?", "30 days"), ("term = '30 days', note = note * ?", 2)]
)
def test_markers_select_the_referenced_rows(shared_cluster, table_name, assignment, value):
    create_plans(shared_cluster, table_name)
    with shared_cluster.connect_writer() as writer, writer.cursor() as cursor:
        cursor.executemany(
            f"UPDATE {table_name} SET {assignment} WHERE id = ?",
            pa.table({"1": [value] * 2, "2": [3000, 4999]}),
        )
    rows = shared_cluster.execute(f"SELECT id FROM {table_name} WHERE term::TEXT = '30 days'")
    assert rows == [(3000,), (4999,)]


def test_update_without_a_plan_of_another_column_is_accepted(shared_cluster, table_name):
    create_plans(shared_cluster, table_name, "STRUCT(length INTERVAL)", "{length: '1 month'}")
    with shared_cluster.connect_writer() as writer, writer.cursor() as cursor:
        cursor.execute(f"UPDATE {table_name} SET note = $1 + $1 WHERE id = 7", [2])
    assert shared_cluster.execute(f"SELECT sum(note) FROM {table_name}") == [(4,)]


@pytest.mark.parametrize(
    "check", ["term <= INTERVAL 1 MONTH", "term IN (INTERVAL 1 MONTH, INTERVAL 1 DAY)"]
)
@pytest.mark.parametrize(
    "write",
    [
        "UPDATE {table} SET term = '30 days' WHERE id = 7",
        "INSERT OR REPLACE INTO {table} VALUES (7, '30 days', 0)",
    ],
)
def test_term_at_the_bound_of_a_check_is_stored(shared_cluster, table_name, check, write):
    create_plans(shared_cluster, table_name, f"INTERVAL CHECK ({check})")
    rows = shared_cluster.execute(
        f"INSERT INTO {table_name} VALUES (-1, '24 hours', 0), (-2, NULL, 0)",
        write.format(table=table_name),
        COUNT_TERMS.format(table=table_name),
    )
    assert rows == [("1 month", 4999), ("24:00:00", 1), ("30 days", 1), (None, 1)]
