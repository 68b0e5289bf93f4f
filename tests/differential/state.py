"""Reads and compares the catalog and the rows of two databases."""

import collections
import re

from tests.differential.steps import DifferenceError

VOLATILE_PREFIXES = ("volatile_", "serial_")
PARTITION_NAME = re.compile(r"\w+__pagelayer_partition_\d+")
CATALOG_QUERIES = {
    "schemas": "comment",
    "tables": "table_name, comment, has_primary_key",
    "columns": "table_name, column_index, column_name, data_type, column_default, is_nullable, "
    "generation_expression, comment",
    "constraints": "table_name, constraint_text",
    "views": "view_name, sql, comment",
    "indexes": "index_name, table_name, is_unique, expressions, comment",
    "sequences": "sequence_name, increment_by, min_value, max_value, cycle, comment",
    "triggers": "trigger_name, table_name, sql, comment",
    "types": "type_name, logical_type, labels, comment",
    "functions": "function_name, parameters, macro_definition, comment",
}
USER_OBJECTS = "database_name = current_database() AND schema_name NOT LIKE '%pagelayer%'"


def read_catalog(connection):
    """Describes a partitioned table as a plain one. Its partitions must all give the same rows."""
    rows = {}
    for kind, columns in CATALOG_QUERIES.items():
        condition = USER_OBJECTS + (" AND NOT internal" if kind in ("types", "functions") else "")
        query = f"SELECT schema_name, {columns} FROM duckdb_{kind}() WHERE {condition}"
        rows[kind] = connection.execute(query).fetchall()
    owners = {
        (schema, partition): name
        for schema, name, sql, _ in rows["views"]
        for partition in PARTITION_NAME.findall(sql)
    }
    rows["views"] = [row for row in rows["views"] if not PARTITION_NAME.search(row[2])]
    # The columns of views are bound lazily.
    tables = {row[:2] for row in rows["tables"]}
    rows["columns"] = [row for row in rows["columns"] if row[:2] in tables]
    return {
        (kind, row[0], *map(str, (owners.get(row[:2], row[1]), *row[2:])))
        for kind in rows
        for row in rows[kind]
    }


def list_columns(connection):
    """Returns the (name, type) pairs of each table, by its qualified name."""
    names = connection.execute(
        f"SELECT schema_name || '.' || table_name FROM duckdb_tables() WHERE {USER_OBJECTS} "
        "ORDER BY 1"
    ).fetchall()
    return {name: describe_table(connection, name) for (name,) in names}


def describe_table(connection, name):
    return [row[:2] for row in connection.execute(f"DESCRIBE {name}").fetchall()]


def select_stable(columns):
    return [column for column in columns if not column[0].startswith(VOLATILE_PREFIXES)]


def format_row(columns):
    """Returns an expression for one row's text, with the type of each VARIANT and UNION value."""
    parts = [f"{name}::VARCHAR" for name, _ in columns]
    for name, type_name in columns:
        if type_name == "VARIANT":
            parts.append(f"variant_typeof({name})")
        elif type_name.startswith("UNION") and type_name.endswith(")"):
            parts.append(f"union_tag({name})::VARCHAR")
    return f"[{', '.join(parts)}]::VARCHAR"


def compare_rows(category, description, expected, actual, is_ordered=False):
    if expected == actual:
        return
    expected_counts, actual_counts = collections.Counter(expected), collections.Counter(actual)
    if expected_counts != actual_counts:
        missing, extra = expected_counts - actual_counts, actual_counts - expected_counts
        raise DifferenceError(
            category,
            f"{description} lacks {missing.total()} rows {str(list(missing)[:3])[:700]} "
            f"and has {extra.total()} others {str(list(extra)[:3])[:700]}",
        )
    if is_ordered:
        index = next(index for index, row in enumerate(expected) if row != actual[index])
        raise DifferenceError(
            "row order", f"row {index} of {description} is {actual[index]}, not {expected[index]}"
        )


def compare_databases(reference, snapshot):
    expected, actual = read_catalog(reference), read_catalog(snapshot)
    compare_rows("catalog", "the snapshot's catalog", sorted(expected), sorted(actual))
    for name, columns in list_columns(reference).items():
        query = f"SELECT {format_row(select_stable(columns))} FROM {name}"
        rows = [connection.execute(query).fetchall() for connection in (reference, snapshot)]
        compare_rows("rows", name, *rows, is_ordered=".log_" in name)
