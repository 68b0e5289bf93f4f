"""Generates row changes, queries and session statements. Each function returns a `Step`."""

from tests.differential import state, values
from tests.differential.chooser import SCHEMAS, VIEWS
from tests.differential.definitions import create_table_name
from tests.differential.steps import Step

TIME_ZONES = ["America/New_York", "Asia/Kathmandu", "UTC"]


def insert_values(chooser):
    table = chooser.choose_table()
    sql = f"INSERT INTO {table.path} {chooser.choose_rows(table)}"
    return chooser.choose(Step("sql", sql), Step("sql", sql), add_returning(sql, table))


def add_returning(sql, table):
    return Step("query", f"{sql} RETURNING {state.format_row(table.stable_columns)}")


def insert_query(chooser):
    table = chooser.choose_table()
    source = chooser.choose(table, chooser.choose_table())
    query = chooser.select_rows(source, table.writable_columns if source is table else [])
    if source is table and chooser.random.random() < 0.5:
        return insert_own_rows(chooser, table)
    sql = f"INSERT INTO {table.path} BY NAME {query}"
    return chooser.choose(Step("sql", sql), add_returning(sql, table))


def insert_own_rows(chooser, table):
    """Without a sort, the insert runs while the scan does. The new rows satisfy the condition."""
    # A scan of partitions has no defined order, so the rows for a log table are equal.
    new_id = chooser.reserve_ids(1) * 4 if "log_" in table.name else f"id + {chooser.next_id * 4}"
    sql = f"INSERT INTO {table.path} (id) SELECT {new_id} FROM {table.path} WHERE id % 4 < 2"
    return chooser.choose(Step("sql", sql), *[add_returning(sql, table)] * 2)


def upsert_rows(chooser):
    table = chooser.choose_table(is_updated=True)
    # With two keys, which of two conflicting new rows remains depends on the number of threads.
    max_count = 4 if chooser.count_keys(table) < 2 else 1
    rows = chooser.choose_rows(table, chooser.random.randrange(chooser.next_id), max_count)
    name, _ = chooser.choose(*table.writable_columns)
    sql = chooser.choose(
        f"INSERT OR REPLACE INTO {table.path} {rows}",
        f"INSERT OR IGNORE INTO {table.path} {rows}",
        f"INSERT INTO {table.path} {rows} ON CONFLICT (id) DO UPDATE SET {name} = excluded.{name}",
    )
    return Step("sql", sql)


def update_rows(chooser):
    table = chooser.choose_table(is_updated=True)
    name, type_name = chooser.choose(*table.writable_columns)
    change = chooser.choose(
        *[f"{name} = {chooser.choose_literal(type_name)}"] * 4,
        f"{name} = {chooser.choose_number()}",
        f"{chooser.choose(*table.columns[1:])[0]} = DEFAULT",
        # Whether a new key collides with an old one that also changes depends on the row groups.
        f"id = id + {chooser.random.randrange(10**6, 10**9)}",
        f"id = {chooser.random.randrange(chooser.next_id)}",
    )
    sql = f"UPDATE {table.path} SET {change} WHERE {chooser.choose_condition()}"
    return chooser.choose(Step("sql", sql), Step("sql", sql), add_returning(sql, table))


def merge_rows(chooser):
    table, source = chooser.choose_table(is_updated=True), chooser.choose_table()
    name, type_name = chooser.choose(*table.writable_columns)
    action = chooser.choose("DELETE", f"UPDATE SET {name} = {chooser.choose_literal(type_name)}")
    return Step(
        "sql",
        f"MERGE INTO {table.path} AS target "
        f"USING (SELECT DISTINCT id + 1 AS id FROM {source.path} ORDER BY 1 LIMIT 9) AS source "
        f"ON target.id = source.id WHEN MATCHED THEN {action} "
        "WHEN NOT MATCHED THEN INSERT (id) VALUES (source.id)",
    )


def delete_rows(chooser):
    table = chooser.choose_table()
    sql = f"DELETE FROM {table.path} WHERE {chooser.choose_condition()}"
    subquery = f"SELECT max(id) FROM {chooser.choose_table().path}"
    return chooser.choose(
        *[Step("sql", sql)] * 4,
        add_returning(sql, table),
        Step("sql", f"DELETE FROM {table.path} WHERE id IN ({subquery})"),
        Step("sql", f"TRUNCATE {table.path}"),
    )


def ingest_rows(chooser, table=None, row_count=None):
    table = table or chooser.choose_table()
    modes = ["append"]
    if row_count is None:
        row_count = chooser.choose(1, 2, 3, 5, 8, 40)
        modes = [*modes * 14, "create", "create_append", "replace", "INSERT INTO"]
        modes += ["INSERT OR REPLACE INTO"] * ("log_" not in table.name)
    mode = chooser.choose(*modes)
    expressions, casts = [f"range + {chooser.reserve_ids(min(row_count, 50))} AS id"], {}
    for name, type_name in table.writable_columns:
        if chooser.random.random() < 0.85:
            expression, arrow_type = values.choose_batch_column(chooser.random, type_name)
            if negative_zero := chooser.choose_negative_zero(table, type_name):
                expression, arrow_type = negative_zero, None
            expressions.append(f"{expression} AS {name}")
            casts |= {name: arrow_type} if arrow_type else {}
    # DuckDB cannot print a TIMESTAMP_MS that is out of range, so no table may get that type.
    mode = "append" if "timestamp[ms]" in casts.values() else mode
    if mode == "append":
        chooser.random.shuffle(expressions)
    return Step(
        "ingest",
        f"SELECT {', '.join(expressions)} FROM range({row_count})",
        name=create_table_name(chooser) if mode == "create" else table.name,
        schema=table.schema if "." in table.path else None,
        mode=mode,
        casts=casts,
        batch_count=chooser.choose(1, 1, 3) if row_count < 1000 else 8,
    )


def query_table(table):
    return Step("query", f"SELECT {state.format_row(table.stable_columns)} FROM {table.path}")


def query_rows(chooser):
    table = chooser.choose_table()
    row = state.format_row(table.stable_columns)
    sql = chooser.choose(
        query_table(table).sql,
        f"SELECT {row} FROM {table.path} WHERE {chooser.choose_condition()}",
        f"SELECT id::VARCHAR FROM {chooser.choose_name(VIEWS)}",
        chooser.choose("FROM list_ids()", f"SELECT count(*) FROM {table.path}"),
    )
    return Step("query", sql)


def use_sequence(chooser):
    name, path = chooser.choose_sequence()
    # No statement uses as many values as lie between two of these numbers.
    value = next(chooser.name_numbers) * 10**8
    sql = chooser.choose(
        *[f"SELECT nextval('{path}')"] * 3,
        f"SELECT nextval('{path}') FROM range(3)",
        f"SELECT setval('{path}', {value})",
    )
    return Step("nextval", sql, name)


def insert_serial(chooser):
    table = chooser.choose_table()
    name = chooser.choose(*(name for name, _ in table.columns if name.startswith("serial_")))
    rows = chooser.choose_rows(table)
    return Step("nextval", f"INSERT INTO {table.path} {rows} RETURNING {name}", name.split("_")[1])


def use_temporary_table(chooser):
    table = chooser.choose_table()
    return Step(
        "sql",
        f"CREATE OR REPLACE TEMPORARY TABLE staged AS "
        f"{chooser.select_rows(table, table.writable_columns)}; "
        f"INSERT INTO {table.path} BY NAME FROM staged",
    )


def change_session(chooser):
    sql = chooser.choose(
        *[f"SET TimeZone = '{chooser.choose(*TIME_ZONES)}'"] * 3,
        *[f"USE {chooser.choose(*SCHEMAS)}"] * 2,
        f"SET VARIABLE factor = {chooser.random.randint(3, 9)}",
        f"SET VARIABLE factor = (SELECT count(*) FROM {chooser.choose_table().path})",
        chooser.choose("SET Calendar = 'buddhist'", "SET search_path = 'ops,main'"),
    )
    return Step("sql", sql)


def partition_table(chooser, table):
    change = chooser.choose(*["SET (partition_max_rows = 3)"] * 6, "RESET (partition_max_rows)")
    return Step("partition", f"ALTER TABLE {table.path} {change}")


WEIGHTS = {
    insert_values: 16,
    insert_query: 6,
    upsert_rows: 4,
    update_rows: 8,
    merge_rows: 3,
    delete_rows: 6,
    ingest_rows: 26,
    query_rows: 7,
    use_sequence: 4,
    insert_serial: 5,
    use_temporary_table: 1,
}
