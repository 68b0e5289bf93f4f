"""The conditions under which a copy of a table's rows can replace the table in a statement.

A copy has the rows, names and types. It lacks the virtual columns, the collations, the arguments
that come from other tables, the original text of a CSV file, and the rows of such a file that have
an error only in an unused column.
"""

import json
import re
from collections.abc import Sequence
from typing import Any, NoReturn

import duckdb
from duckdb.sqltypes import DuckDBPyType

from pagelayer.dbapi.errors import create_unsupported_error
from pagelayer.dbapi.request import Request, get_alias
from pagelayer.dbapi.syntax import Syntax
from pagelayer.dbapi.tree import Reference, list_expressions
from pagelayer.tokens import quote_identifier, quote_literal

CSV_PATTERN = re.compile(r"read_(single_)?csv|\.[ct]sv", re.IGNORECASE)
SKIPPED_ROWS_PATTERN = re.compile(r"ignore_errors|rejects", re.IGNORECASE)
# A filter that the optimizer cannot remove. It keeps a cast out of a CSV scan.
CAST_BARRIER = "random() < 2"
FILTER_MARKER = "pagelayer_filter"
TABLE_VIRTUAL_COLUMNS = {"rowid", "row_number"}
UNBOUND_TYPE = "ENUM('pagelayer_unbound')"
# Each of NOCASE, NOACCENT, NFC and the ICU collations makes this true.
COLLATION_TEST = "{0} < 'B' OR {0} = 'aA' OR {0} = 'aA\u0301'"
COLLATION_SAMPLE = "coalesce(first({}), 'a\u00c1')"


def create_split_error(source: str, reason: str) -> duckdb.Error:
    return create_unsupported_error(
        f"the statement needs a copy of {source} on another host, but {reason}"
    )


def check_is_uncorrelated(reference: Reference, source: str) -> None:
    if reference.is_correlated:
        raise create_split_error(
            source, "an argument is a column or a subquery: pass a parameter or a variable instead"
        )


def list_missing_columns(syntax: Syntax, reference: Reference, columns: Sequence[str]) -> set[str]:
    """Returns the names that DuckDB may look up in `reference`, and that `columns` lacks."""
    alias = get_alias(reference).lower()
    is_alias_known = reference.alias or not reference.is_function
    names = {
        name
        for path in syntax.column_paths
        for index, name in enumerate(path)
        if index == 0 or path[index - 1] == alias or not is_alias_known
    }
    return names - set(map(str.lower, columns))


def format_column_probe(source: str, names: Sequence[str]) -> str:
    """Returns a query in which each of `names` that `source` lacks has `UNBOUND_TYPE`."""
    columns = list(map(quote_identifier, names))
    outer_columns = ", ".join(f"NULL::{UNBOUND_TYPE} AS {column}" for column in columns)
    return (
        f"SELECT probe.* FROM (SELECT {outer_columns}), "
        f"LATERAL (SELECT {', '.join(columns)} FROM {source} AS pagelayer_source) AS probe"
    )


def can_add_columns(syntax: Syntax, reference: Reference) -> bool:
    """A star, or the table's name as a value, would show a further column."""
    alias = get_alias(reference).lower()
    return not syntax.has_star and all(path[-1] != alias for path in syntax.column_paths)


def create_virtual_column_error(source: str, name: str) -> duckdb.Error:
    return create_split_error(
        source, f"{name} is a virtual column: select it into a temporary table first"
    )


def create_collation_error(source: str) -> duckdb.Error:
    return create_split_error(
        source, "a column has a collation: select it as decode(encode(column)) into a table first"
    )


def check_has_no_collation(relation: duckdb.DuckDBPyRelation, source: str) -> None:
    # No public interface shows a collation. DuckDB 1.5, which `Reader` accepts, lacks this module.
    from duckdb._seam import collation as get_collation

    if any(get_collation(column_type) != "" for column_type in relation.types):
        raise create_collation_error(source)


def refuse_lost_collation() -> NoReturn:
    raise create_collation_error("the relation's rows")


def list_text_leaves(expression: str, value_type: DuckDBPyType) -> list[str]:
    """Returns an expression for each VARCHAR in the value of `expression`, at any depth."""
    if value_type.id not in ("list", "array", "map", "struct", "tuple", "union"):
        return [expression] * (str(value_type) == "VARCHAR")
    children: list[Any] = value_type.children
    if value_type.id in ("list", "array"):
        items = [f"{expression}[1]"]
    elif value_type.id == "map":
        items = [f"map_keys({expression})[1]", f"map_values({expression})[1]"]
    elif value_type.id == "union":
        # Its first child is its tag.
        children = children[1:]
        items = [f"union_extract({expression}, {quote_literal(name)})" for name, _ in children]
    else:
        items = [f"struct_extract_at({expression}, {i + 1})" for i in range(len(children))]
    pairs = zip(items, children, strict=False)
    return [leaf for item, (_, child) in pairs for leaf in list_text_leaves(item, child)]


def format_collation_probe(source: str, rows: duckdb.DuckDBPyRelation) -> str | None:
    """Returns a query for whether each column of `source`, copied as `rows`, has a collation."""
    tests = [
        " OR ".join(
            COLLATION_TEST.format(COLLATION_SAMPLE.format(leaf))
            for leaf in list_text_leaves(f"#{index + 1}", column_type)
        )
        for index, column_type in enumerate(rows.types)
    ]
    columns = ", ".join(f"{test or 'false'} AS c{index}" for index, test in enumerate(tests))
    return f"SELECT {columns} FROM (FROM {source} LIMIT 0)" if any(tests) else None


def may_be_csv(request: Request, reference: Reference) -> bool:
    value = request.objects.get(reference.path[0])
    if isinstance(value, duckdb.DuckDBPyRelation):
        return bool(CSV_PATTERN.search(value.sql_query()))
    return bool(CSV_PATTERN.search(".".join(reference.path)))


def may_skip_rows(request: Request, reference: Reference, source: str) -> bool:
    """Whether the CSV scan `source` may skip rows with errors. A view hides its options."""
    value = request.objects.get(reference.path[0])
    if isinstance(value, duckdb.DuckDBPyRelation):
        return bool(SKIPPED_ROWS_PATTERN.search(value.sql_query()))
    if reference.is_function:
        return bool(SKIPPED_ROWS_PATTERN.search(source))
    return reference.path not in request.file_paths


def format_skip_probe(source: str) -> str:
    """Returns a query for whether `source` has the same rows whichever columns are parsed."""
    return (
        f"SELECT count(*) = (SELECT count(*) FROM {source}), sum(hash(pagelayer_row)) "
        f"FROM (FROM {source}) AS pagelayer_row"
    )


def create_skip_error(source: str) -> duckdb.Error:
    return create_split_error(
        source,
        "the rows that it skips depend on the columns that are used: "
        "select those columns into a temporary table first",
    )


def format_cast_probe(parser: duckdb.DuckDBPyConnection, source: str, casts: Sequence[str]) -> str:
    """Returns a query for whether `casts` give the same rows inside a CSV scan as after it."""
    [(text,)] = parser.execute("SELECT json_serialize_sql('SELECT 1')").fetchall()
    tree, items = json.loads(text), list(map(json.loads, casts))
    for node in list_expressions(items):
        if node["class"] == "COLUMN_REF":
            node["column_names"] = node["column_names"][-1:]
    tree["statements"][0]["node"]["select_list"] = items
    [(select,)] = parser.execute("SELECT json_deserialize_sql(?)", [json.dumps(tree)]).fetchall()
    digests = [
        f"(SELECT sum(hash(pagelayer_row)) FROM ({select} FROM {source} {clause}) pagelayer_row)"
        for clause in ["", f"WHERE {CAST_BARRIER}"]
    ]
    return f"SELECT {' IS NOT DISTINCT FROM '.join(digests)}"


def format_filter_probe(source: str, column_count: int) -> str:
    """Returns an EXPLAIN with one filter on each column of `source`."""
    filters = [f"hash(#{index + 1}, '{FILTER_MARKER}') <> 0" for index in range(column_count)]
    return f"EXPLAIN (FORMAT json) FROM {source} WHERE {' AND '.join(filters)}"


def count_kept_filters(operators: list[Any]) -> int:
    """The optimizer applies a filter on a Hive partition column to the file list instead."""
    return sum(
        str(operator["extra_info"]).count(FILTER_MARKER) * (operator["name"] == "FILTER")
        + count_kept_filters(operator["children"])
        for operator in operators
    )


def create_csv_error(source: str) -> duckdb.Error:
    return create_split_error(
        source,
        "DuckDB may parse this CSV file with the types of a cast, a UNION or the target: "
        "insert the file into a temporary table first",
    )
