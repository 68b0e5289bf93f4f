"""Catalog views as DuckDB would show them: with attached databases, and without partitions."""

import json
import re
from collections.abc import Callable

import duckdb

from pagelayer.dbapi.request import replace_references
from pagelayer.dbapi.syntax import QUERY_WORDS, Syntax
from pagelayer.dbapi.tree import Reference
from pagelayer.tokens import Tokens, quote_identifier, quote_literal

IS_PARTITIONED = """({}, {}, {}) IN (
    SELECT database_name, schema_name, split_part(table_name, '__pagelayer_partition_', 1)
    FROM system.main.duckdb_tables() WHERE contains(table_name, '__pagelayer_partition_'))"""
IS_VISIBLE = "NOT contains({} || {}, '__pagelayer')"
TABLES_QUERY = f"""(
    SELECT * REPLACE (
        if({IS_PARTITIONED.format("table_catalog", "table_schema", "table_name")},
           'BASE TABLE', table_type) AS table_type)
    FROM system.information_schema.tables
    WHERE {IS_VISIBLE.format("table_schema", "table_name")}
        AND NOT (table_catalog = 'temp' AND starts_with(table_name, 'pagelayer_upload_')))"""
VIEWS_QUERY = f"""(
    FROM system.information_schema.views
    WHERE NOT {IS_PARTITIONED.format("table_catalog", "table_schema", "table_name")})"""
QUERIES: dict[tuple[str, ...], str] = {
    ("information_schema", "tables"): TABLES_QUERY,
    ("information_schema", "views"): VIEWS_QUERY,
}
# The views and table functions that list the objects of every database.
LISTING_PATTERN = re.compile(
    r"""(system\.)?(
        information_schema\.(?!character_sets)\w+
        | (main\.)?duckdb_(columns|constraints|databases|functions|indexes|schemas|sequences)
        | (main\.)?duckdb_(tables|triggers|types|views)
        | (main\.)?(pragma_database_(list|size)|sqlite_(master|schema))
        | (pg_catalog\.)?pg_(indexes|sequences|tables)
    )""",
    re.VERBOSE,
)
# The statements that do, and a query for each.
LISTING_STATEMENTS = {
    **dict.fromkeys(["show", "describe", "show all", "show all tables"], "(SHOW ALL TABLES)"),
    **dict.fromkeys(["show databases", "pragma show_databases"], "(SHOW DATABASES)"),
    "pragma show_tables_expanded": "(SHOW ALL TABLES)",
    "show schemas": "(SHOW SCHEMAS)",
    "pragma database_list": "pragma_database_list",
    "pragma database_size": "pragma_database_size()",
}
DATABASE_COLUMNS = ("database_name", "table_catalog", "catalog_name", "constraint_catalog")
# Keeps the identifiers of local objects distinct from those of the gateway's.
LOCAL_OID_OFFSET = 1 << 40

# Returns a query for the attached databases' rows in a catalog source, if it has any.
AttachedRows = Callable[[str], str | None]


def rewrite_catalog_reads(syntax: Syntax, copy_rows: AttachedRows | None) -> str:
    """Returns the SQL for the gateway. `copy_rows` is None without attached databases."""
    tokens, sources = syntax.tokens, list[tuple[Reference, str]]()
    for reference in syntax.references:
        if not reference.token_range:
            continue
        path = tuple(part.lower() for part in reference.path)
        query = None if syntax.target else QUERIES.get(path[-2:])
        if copy_rows and syntax.object_type != "view" and LISTING_PATTERN.fullmatch(".".join(path)):
            source = tokens.get_text(*reference.token_range)
            if rows := copy_rows(source):
                query = f"(FROM {query or source} UNION ALL BY NAME {rows})"
        if query:
            sources.append((reference, query))
    sql = replace_references(syntax, sources)
    if paths := {item.path[-2:] for item, _ in sources if len(item.path) > 1 and not item.alias}:
        sql = remove_schema_qualifiers(Tokens(sql), {".".join(path).lower() for path in paths})
    if copy_rows and syntax.verb in ("pragma", "show", "describe", *QUERY_WORDS):
        return rewrite_listing_statements(Tokens(sql) if sources else tokens, copy_rows)
    return sql


def remove_schema_qualifiers(tokens: Tokens, view_names: set[str]) -> str:
    """The subquery that replaces one of `view_names` has no schema to qualify its columns with."""
    spans = []
    for index in range(len(tokens)):
        words = [tokens.get_word(index + offset).strip('"') for offset in range(4)]
        if words[3] == "." and "".join(words[:3]) in view_names:
            start = index - 2 * (tokens.get_word(index - 1) == ".")
            spans.append((tokens.get_span(start, index + 2), " "))
    return tokens.replace_spans(spans)


def rewrite_listing_statements(tokens: Tokens, copy_rows: AttachedRows) -> str:
    """Each of `LISTING_STATEMENTS` can also be a subquery."""
    replacements = []
    for index, token in enumerate(tokens.items):
        if token.word in ("show", "describe", "pragma") and tokens.get_word(index - 1) in ("", "("):
            end = tokens.find_word(index)
            listing = LISTING_STATEMENTS.get(
                " ".join(item.word for item in tokens.items[index:end])
            )
            # In `f(show)`, it is a column.
            if listing and (end > index + 1 or not index) and (rows := copy_rows(listing)):
                query = f"FROM {listing} UNION ALL {rows} ORDER BY ALL"
                replacements.append((tokens.get_span(index, end), query))
    return tokens.replace_spans(replacements)


def copy_attached_rows(
    local: duckdb.DuckDBPyConnection, database_names: set[str], source: str
) -> str | None:
    """Implements `AttachedRows`. The rows are a literal, because an upload would list itself."""
    relation = local.sql(f"FROM {source}")
    names = relation.columns
    candidates = [*DATABASE_COLUMNS, "database", *["name"] * ("file" in names)]
    if column := next(filter(names.__contains__, candidates), None):
        literals = ", ".join(map(quote_literal, database_names))
        relation = relation.filter(f"lower({quote_identifier(column)}) IN ({literals})")
    elif "tbl_name" in names:
        # sqlite_master has the temporary views of registered objects too.
        relation = relation.filter("NOT starts_with(lower(sql), 'create temp')")
    if not (rows := relation.project("COLUMNS(*)::VARCHAR").fetchall()):
        return None
    columns = ", ".join(
        f"CAST(item[{index + 1}]"
        + f"::BIGINT + {LOCAL_OID_OFFSET}" * (name.endswith("_oid") or name == "seq")
        + f" AS {column_type}) AS {quote_identifier(name)}"
        for index, (name, column_type) in enumerate(zip(names, relation.types, strict=True))
    )
    literal = quote_literal(json.dumps(rows, ensure_ascii=False))
    return f"SELECT {columns} FROM unnest({literal}::JSON::VARCHAR[][]) AS items(item)"
