"""Reads and compares the catalog and the rows of two databases."""

import collections

from tests.differential.steps import DifferenceError

VOLATILE_PREFIXES = ("volatile_", "serial_")
PARTITION_SUFFIX = "__pagelayer_partition_[0-9]+$"
# Each partition must have the definition of the plain table, so equal rows are merged.
TABLE = f"regexp_replace(table_name, '{PARTITION_SUFFIX}', '')"
CATALOG_QUERIES = {
    "schemas": "comment",
    "tables": f"{TABLE}, comment, has_primary_key",
    "columns": f"{TABLE}, column_index, column_name, data_type, column_default, is_nullable, "
    "generation_expression, comment",
    "constraints": f"{TABLE}, constraint_text",
    "views": "view_name, sql, comment",
    "indexes": "index_name, table_name, is_unique, expressions, comment",
    "sequences": "sequence_name, increment_by, min_value, max_value, cycle, comment",
    "triggers": "trigger_name, table_name, sql, comment",
    "types": "type_name, logical_type, labels, comment",
    "functions": "function_name, parameters, macro_definition, comment",
}
USER_OBJECTS = "database_name = current_database() AND schema_name NOT LIKE '%pagelayer%'"


def read_catalog(connection):
    catalog = set()
    tables = connection.execute(
        f"SELECT schema_name, {TABLE}, table_name FROM duckdb_tables() WHERE {USER_OBJECTS}"
    ).fetchall()
    table_names = {(schema, name) for schema, name, _ in tables}
    for kind, columns in CATALOG_QUERIES.items():
        condition = USER_OBJECTS + (" AND NOT internal" if kind in ("types", "functions") else "")
        for row in connection.execute(
            f"SELECT schema_name, {columns} FROM duckdb_{kind}() WHERE {condition}"
        ).fetchall():
            is_table = row[:2] in table_names
            # A partitioned table's own name is a view. The columns of views are bound lazily.
            if not (kind == "views" and is_table) and not (kind == "columns" and not is_table):
                catalog.add((kind, *map(str, row)))
    partitioned = {(schema, name) for schema, name, stored_name in tables if name != stored_name}
    return catalog, partitioned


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
    (expected, _), (actual, partitioned) = read_catalog(reference), read_catalog(snapshot)
    # The columns of a partitioned table's view have no defaults or constraints.
    actual -= {row for row in actual - expected if is_view_column(row, partitioned, expected)}
    compare_rows("catalog", "the snapshot's catalog", sorted(expected), sorted(actual))
    for name, columns in list_columns(reference).items():
        query = f"SELECT {format_row(select_stable(columns))} FROM {name}"
        rows = [connection.execute(query).fetchall() for connection in (reference, snapshot)]
        compare_rows("rows", name, *rows, is_ordered=".log_" in name)


def is_view_column(row, partitioned, expected):
    return (
        row[0] == "columns"
        and row[1:3] in partitioned
        and row[6:9] == ("None", "True", "None")
        and any(other[:6] == row[:6] and other[9] == row[9] for other in expected)
    )
