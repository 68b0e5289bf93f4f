"""Generates DDL. Each function takes a `Chooser` and returns SQL."""

from tests.differential.chooser import (
    INDEXES,
    MACROS,
    SCHEMAS,
    TRIGGERS,
    TYPE_DEFINITIONS,
    USER_TYPES,
    VIEWS,
    VOLATILE_DEFAULTS,
)


def create_table_name(chooser):
    return chooser.create_name(chooser.choose("log_", "table_"))


def create_table(chooser):
    is_plain = chooser.random.random() < 0.5
    key = "" if is_plain else chooser.choose("", "", "PRIMARY KEY", "PRIMARY KEY", "UNIQUE")
    columns = [f"id BIGINT {key}"]
    columns += [
        chooser.choose_column_definition(is_plain) for _ in range(chooser.random.randint(1, 4))
    ]
    if not is_plain and chooser.random.random() < 0.2:
        columns.append(f"parent_id BIGINT REFERENCES {chooser.choose_table().path} (id)")
    return f"CREATE TABLE {chooser.qualify_name(create_table_name(chooser))} ({', '.join(columns)})"


def create_table_from_query(chooser):
    table = chooser.choose_table()
    target = chooser.choose(table.path, chooser.qualify_name(create_table_name(chooser)))
    query = chooser.select_rows(table, table.writable_columns)
    return f"CREATE OR REPLACE TABLE {target} AS {query}"


def swap_table(chooser):
    """The statements with which dbt rebuilds a table."""
    table = chooser.choose_table()
    query = chooser.select_rows(table, table.writable_columns)
    return (
        f"CREATE TABLE {table.path}_new AS {query}; "
        f"ALTER TABLE {table.path} RENAME TO {table.name}_old; "
        f"ALTER TABLE {table.path}_new RENAME TO {table.name}; "
        f"DROP TABLE IF EXISTS {table.path}_old CASCADE"
    )


def drop_table(chooser):
    return f"DROP TABLE {chooser.choose_table().path} {chooser.choose_optional('CASCADE')}"


def add_column(chooser):
    condition = chooser.choose_optional("IF NOT EXISTS")
    definition = chooser.choose_column_definition()
    return f"ALTER TABLE {chooser.choose_table().path} ADD COLUMN {condition} {definition}"


def change_column_type(chooser):
    table = chooser.choose_table()
    name, old_type = chooser.choose(*table.writable_columns)
    type_name = chooser.choose_type()
    # DuckDB also converts the deleted rows that it has not vacuumed, so no cast may fail.
    safe_types = {"INTEGER": "BIGINT", "BIGINT": "DOUBLE", "TIMESTAMP_NS": "TIMESTAMPTZ"}
    change = chooser.choose(
        safe_types.get(old_type, "VARCHAR"),
        f"TIMESTAMPTZ USING try_cast({name} AS TIMESTAMPTZ)",
        f"{type_name} USING try_cast({name} AS {type_name})",
        f"BIGINT USING {chooser.choose_number()}",
        f"BIGINT USING {chooser.choose_number()}",
        "level USING try_cast(if(id % 2 = 0, 'low', 'high') AS level)",
    )
    return f"ALTER TABLE {table.path} ALTER {name} TYPE {change}"


def fail_column_change(chooser):
    """Fails at a new row, so after it has converted the older partitions."""
    table, row_id = chooser.choose_table(), chooser.reserve_ids(1)
    name, _ = chooser.choose(*table.writable_columns)
    return (
        f"INSERT INTO {table.path} (id) VALUES ({row_id}); ALTER TABLE {table.path} "
        f"ALTER {name} TYPE BIGINT USING if(id = {row_id}, 'text', '1')::BIGINT"
    )


def change_volatile_column(chooser):
    table = chooser.choose_table()
    name = chooser.choose(*(name for name, _ in table.columns if name.startswith("volatile_")))
    expression = chooser.choose(*VOLATILE_DEFAULTS["VARCHAR"])
    return f"ALTER TABLE {table.path} ALTER {name} TYPE VARCHAR USING {expression}"


def alter_column(chooser):
    table = chooser.choose_table()
    name, type_name = chooser.choose(*table.writable_columns)
    any_name = chooser.choose(*(name for name, _ in table.columns[1:]))
    change = chooser.choose(
        f"DROP COLUMN {any_name}",
        f"DROP COLUMN IF EXISTS {any_name} CASCADE",
        f"RENAME COLUMN {any_name} TO {chooser.create_name(any_name + '_')}",
        f"ALTER {name} SET DEFAULT ({chooser.choose_literal(type_name)})",
        f"ALTER {name} SET DEFAULT ({chooser.choose_number('3')})",
        f"ALTER {any_name} DROP DEFAULT",
        f"ALTER {name} SET NOT NULL",
        f"ALTER {name} DROP NOT NULL",
    )
    return f"ALTER TABLE {table.path} {change}"


def alter_field(chooser):
    table = chooser.choose_table()
    name = chooser.choose(*(name for name, kind in table.columns if kind.startswith("STRUCT")))
    change = chooser.choose(
        f"ADD COLUMN {name}.{chooser.create_name('f')} {chooser.choose_type()}",
        f"ADD COLUMN {name}.{chooser.create_name('f')} BIGINT DEFAULT {chooser.choose_number('3')}",
        f"DROP COLUMN {name}.b",
        f"RENAME COLUMN {name}.a TO {chooser.create_name('f')}",
    )
    return f"ALTER TABLE {table.path} {change}"


def alter_table(chooser):
    table = chooser.choose_table()
    unique_names = [name for name, kind in table.columns if "serial_" in name or kind == "UUID"]
    change = chooser.choose(
        f"RENAME TO {chooser.create_name(table.name.partition('_')[0] + '_')}",
        f"RENAME TO {chooser.create_name(table.name.partition('_')[0] + '_')}",
        "ADD PRIMARY KEY (id)",
        f"ADD PRIMARY KEY ({chooser.choose('id', *unique_names)})",
        "ADD UNIQUE (id)",
        chooser.choose("ADD CHECK (id <> 5)", "SET SORTED BY (id)", "ALTER id SET NOT NULL"),
    )
    return f"ALTER TABLE {table.path} {change}"


def change_index(chooser):
    if chooser.random.random() < 0.35:
        return f"DROP INDEX IF EXISTS {chooser.choose_name(INDEXES)}"
    table = chooser.choose_table()
    column_name, _ = chooser.choose(*table.stable_columns)
    key = chooser.choose("id", "id", "(id + 1)", "(abs(id))", "(scale(id))", f"id, {column_name}")
    unique = chooser.choose_optional("UNIQUE")
    return f"CREATE {unique} INDEX {chooser.choose(*INDEXES)} ON {table.path} ({key})"


def create_sequence(chooser):
    options = chooser.choose(
        "", "START 100", "INCREMENT BY 5", "MINVALUE 10 MAXVALUE 1000000000000"
    )
    return f"CREATE SEQUENCE {chooser.qualify_name(chooser.create_name('s'))} {options}"


def change_sequence(chooser):
    _, path = chooser.choose_sequence()
    return chooser.choose(
        f"ALTER SEQUENCE {path} OWNED BY {chooser.choose_table().path}",
        f"DROP SEQUENCE {path} {chooser.choose_optional('CASCADE', 0.3)}",
    )


def change_type(chooser):
    name = chooser.choose_name(USER_TYPES)
    return chooser.choose(
        f"CREATE TYPE {name} AS {chooser.choose(*TYPE_DEFINITIONS)}",
        f"CREATE OR REPLACE TYPE {name} AS {chooser.choose(*TYPE_DEFINITIONS)}",
        f"CREATE TYPE {name} AS ENUM (SELECT 'v' || range FROM range(200) ORDER BY range)",
        f"DROP TYPE IF EXISTS {name} {chooser.choose_optional('CASCADE', 0.2)}",
    )


def change_macro(chooser):
    name, number = chooser.choose_name(MACROS), chooser.random.randint(2, 9)
    return chooser.choose(
        f"CREATE OR REPLACE MACRO {name}(x) AS x * {number}",
        f"CREATE OR REPLACE MACRO {name}(x, y := {number}) AS x + y",
        f"CREATE OR REPLACE MACRO {name}(x) AS x - {number}, (x, y) AS x + y",
        f"CREATE OR REPLACE MACRO list_ids() AS TABLE SELECT id FROM {chooser.choose_table().path}",
        # DuckDB can drop the macro of a generated column, and then cannot read its table.
        f"DROP MACRO IF EXISTS {chooser.qualify_name('shift')}",
    )


def change_view(chooser):
    name, table = chooser.choose_name(VIEWS), chooser.choose_table()
    return chooser.choose(
        f"CREATE OR REPLACE VIEW {name} AS FROM {table.path}",
        f"CREATE OR REPLACE VIEW {name} AS SELECT {chooser.choose_number()} AS id "
        f"FROM {table.path}",
        f"CREATE OR REPLACE VIEW {name} (id) AS SELECT id FROM {table.path} "
        f"UNION ALL SELECT id FROM {chooser.choose_table().path}",
        f"ALTER VIEW {name} RENAME TO {chooser.choose(*VIEWS)}",
        f"DROP VIEW IF EXISTS {name}",
    )


def change_schema(chooser):
    name = chooser.choose(*SCHEMAS[1:])
    return chooser.choose(
        *[f"CREATE SCHEMA IF NOT EXISTS {name}"] * 2,
        f"DROP SCHEMA {name} {chooser.choose_optional('CASCADE')}",
    )


def change_trigger(chooser):
    if chooser.random.random() < 0.25:
        query = "SELECT trigger_name, schema_name || '.' || table_name FROM duckdb_triggers()"
        name, path = chooser.choose(*chooser.query_catalog(f"{query} ORDER BY ALL"))
        return f"DROP TRIGGER {name} ON {path}"
    event = chooser.choose("AFTER INSERT", "AFTER INSERT", "BEFORE INSERT", "AFTER DELETE")
    event = chooser.choose(event, event, event, "AFTER UPDATE")
    return create_trigger(chooser, chooser.choose_table(), chooser.choose_table(), event)


def create_trigger(chooser, table, other, event):
    name, source = chooser.choose(*TRIGGERS), chooser.choose(other, chooser.choose_table())
    body = chooser.choose(
        f"INSERT INTO {other.path} (id) SELECT -count(*) FROM {source.path}",
        f"DELETE FROM {other.path} WHERE id = (SELECT max(id) FROM {other.path})",
    )
    return f"CREATE TRIGGER {name} {event} ON {table.path} FOR EACH STATEMENT {body}"


def set_comment(chooser):
    table = chooser.choose_table()
    target = chooser.choose(
        *[f"TABLE {table.path}", f"COLUMN {table.path}.{chooser.choose(*table.columns)[0]}"] * 2,
        f"VIEW {chooser.choose_name(VIEWS)}",
        f"INDEX {chooser.choose_name(INDEXES)}",
        f"SEQUENCE {chooser.choose_sequence()[1]}",
        f"TYPE {chooser.choose_name(USER_TYPES[:2])}",
        f"MACRO {chooser.choose_name(MACROS)}",
    )
    text = chooser.choose("NULL", f"'{chooser.create_name('note ')}'", "'it''s'")
    return f"COMMENT ON {target} IS {text}"


WEIGHTS = {
    create_table: 8,
    create_table_from_query: 2,
    swap_table: 1,
    drop_table: 2,
    add_column: 7,
    change_column_type: 7,
    fail_column_change: 1,
    change_volatile_column: 2,
    alter_column: 7,
    alter_field: 3,
    alter_table: 4,
    change_index: 4,
    create_sequence: 2,
    change_sequence: 2,
    change_type: 2,
    change_macro: 3,
    change_view: 3,
    change_schema: 1,
    change_trigger: 3,
    set_comment: 3,
}
