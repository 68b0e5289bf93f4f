"""Seeded write operations on one job's tables. Most change the digest again if repeated."""

from dataclasses import dataclass, field

import pyarrow as pa

# More than a row group, so DuckDB writes blocks instead of WAL records.
BULK_ROW_COUNT = 130_000
KEY_COUNT = 5000
# Above every other key of the keyed table.
FIRST_BULK_KEY = 1 << 40
DELAY = "(SELECT count(sleep_ms(1000)))"
PARTITION_CLAUSE = f"SET (partition_max_rows = {BULK_ROW_COUNT})"
TABLE_SUFFIXES = ["log", "keyed", "bulk"]


@dataclass
class Operation:
    """A script, a bulk ingest, or with `is_transaction` both inside one explicit transaction."""

    name: str
    statements: list[str] = field(default_factory=list)
    ingest_table: str | None = None
    ingest_mode: str = "append"
    rows: pa.Table | None = None
    is_transaction: bool = False
    # "commit", "rollback", or "error" for an operation that the gateway must reject.
    outcome: str = "commit"


def format_setup(prefix):
    return [
        f"CREATE TABLE {prefix}_log (id BIGINT NOT NULL, amount BIGINT, note VARCHAR)",
        f"CREATE TABLE {prefix}_keyed (id BIGINT PRIMARY KEY, amount BIGINT)",
        f"CREATE TABLE {prefix}_bulk (id BIGINT, amount BIGINT, note VARCHAR)",
    ]


def format_digest_query(prefix):
    """One statement, so that the digest describes one state of all three tables."""
    parts = [
        f"(SELECT count(*), coalesce(sum(hash(entry)), 0)::VARCHAR FROM {prefix}_{suffix} entry)"
        for suffix in TABLE_SUFFIXES
    ]
    return f"SELECT * FROM {', '.join(parts)}"


def create_rows(generator, row_count):
    first_id = generator.randrange(1 << 40)
    ids = pa.arange(first_id, first_id + row_count)
    return pa.table({"id": ids, "amount": pa.arange(0, row_count), "note": ids.cast(pa.string())})


def draw_operation(generator, prefix):
    log, keyed, bulk = (f"{prefix}_{suffix}" for suffix in TABLE_SUFFIXES)
    value = generator.randrange(1, 1 << 30)
    first_key = generator.randrange(KEY_COUNT)
    keys = f"(SELECT range AS id, {value} AS amount FROM range({first_key}, {first_key + 200}))"
    insert = f"INSERT INTO {log} (id, amount) SELECT id + {value}, amount FROM {keys}"
    upsert = (
        f"INSERT INTO {keyed} FROM {keys} "
        "ON CONFLICT DO UPDATE SET amount = amount + excluded.amount"
    )
    update = f"UPDATE {log} SET amount = amount + {value} WHERE id % 5 = {value % 5}"
    # Depends on every earlier append, so a statement that overtakes one changes the digest.
    summarize = f"INSERT INTO {log} (id, amount) SELECT {value}, count(*) FROM {log}"
    incremented = f"SELECT * REPLACE (amount + 1 AS amount) FROM {bulk}"
    small_rows = create_rows(generator, generator.randrange(1, 500))
    new_key = pa.table({"id": [KEY_COUNT + value], "amount": [value]})
    delete_keys = f"DELETE FROM {keyed} WHERE id % 7 = {value % 7} OR id >= {FIRST_BULK_KEY}"

    def create_bulk_load(mode):
        if mode == "append keys":
            # It is staged if `delete_keys` has removed the previous ones.
            first_id = FIRST_BULK_KEY + value * BULK_ROW_COUNT
            ids = pa.arange(first_id, first_id + BULK_ROW_COUNT)
            return Operation(f"bulk {mode}", [], keyed, rows=pa.table({"id": ids, "amount": ids}))
        if mode == "append batches":
            # Each batch exceeds the staging threshold, and so is one step.
            rows = pa.concat_tables(create_rows(generator, BULK_ROW_COUNT // 2) for _ in range(4))
            return Operation(f"bulk {mode}", [], bulk, "append", rows)
        return Operation(f"bulk {mode}", [], bulk, mode, create_rows(generator, BULK_ROW_COUNT))

    choices = [
        (30, Operation("append", [], log, rows=small_rows)),
        (5, Operation("keyed ingest", [], keyed, rows=new_key)),
        (8, Operation("insert", [insert])),
        (8, Operation("insert row", [f"INSERT INTO {log} (id, amount) VALUES ({value}, 1)"])),
        (10, Operation("upsert", [upsert])),
        (
            4,
            Operation(
                "merge",
                [
                    f"MERGE INTO {keyed} USING {keys} AS source USING (id) WHEN MATCHED THEN "
                    f"UPDATE SET amount = {keyed}.amount + 1 WHEN NOT MATCHED THEN INSERT"
                ],
            ),
        ),
        (5, Operation("update", [update])),
        (6, Operation("delete", [f"DELETE FROM {log} WHERE id % 3 = {value % 3}"])),
        (3, Operation("delete keys", [delete_keys])),
        (5, Operation("summarize", [summarize])),
        # A seal moves these two to a second engine.
        (1, Operation("long summarize", [f"{summarize}, {DELAY}"])),
        (
            1,
            Operation(
                "long rebuild",
                [f"CREATE OR REPLACE TABLE {bulk} AS {incremented} WHERE {DELAY} = 0"],
            ),
        ),
        (2, Operation("add column", [f"ALTER TABLE {log} ADD COLUMN extra INT DEFAULT {value}"])),
        (2, Operation("drop column", [f"ALTER TABLE {log} DROP COLUMN extra"])),
        (
            2,
            Operation(
                "swap",
                [
                    f"CREATE TABLE {bulk}_new AS {incremented}",
                    f"DROP TABLE {bulk}",
                    f"ALTER TABLE {bulk}_new RENAME TO {bulk}",
                ],
            ),
        ),
        (
            2,
            Operation(
                "rebuild",
                [f"CREATE OR REPLACE TABLE {bulk} AS {incremented} WHERE id % 2 = 0"],
            ),
        ),
        (
            8,
            Operation(
                "transaction", [upsert, summarize], log, rows=small_rows, is_transaction=True
            ),
        ),
        (
            3,
            Operation(
                "rollback",
                [upsert, update],
                log,
                rows=small_rows,
                is_transaction=True,
                outcome="rollback",
            ),
        ),
        (
            2,
            Operation(
                "duplicate key",
                [insert, f"INSERT INTO {keyed} VALUES (-1, 1), (-1, 2)"],
                outcome="error",
            ),
        ),
        (
            2,
            Operation(
                "null value",
                [],
                log,
                rows=pa.table({"id": [value, None], "amount": [1, 2]}),
                outcome="error",
            ),
        ),
        # Until the table is replaced, a staged load becomes its newest partition.
        (3, Operation("partition", [f"ALTER TABLE {bulk} {PARTITION_CLAUSE}", insert])),
        (1, "append"),
        (1, "append batches"),
        (1, "append keys"),
        (2, "replace"),
    ]
    weights, operations = zip(*choices, strict=True)
    [operation] = generator.choices(operations, weights)
    return create_bulk_load(operation) if isinstance(operation, str) else operation


def apply_locally(connection, operation):
    """Runs `operation` in a local DuckDB, in the caller's transaction."""
    if operation.ingest_table:
        connection.register("incoming", operation.rows)
        if operation.ingest_mode == "replace":
            connection.execute(f"CREATE OR REPLACE TABLE {operation.ingest_table} AS FROM incoming")
        else:
            connection.execute(f"INSERT INTO {operation.ingest_table} BY NAME FROM incoming")
    for statement in operation.statements:
        if not statement.endswith(PARTITION_CLAUSE):
            connection.execute(statement)
