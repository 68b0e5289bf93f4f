"""What a statement reads, calls and writes, according to DuckDB's parser.

DuckDB serializes the parse tree only of a query. So the parts of any other statement that can read
tables are first turned into a query in which each keeps its byte offset.
"""

import bisect
import json
from dataclasses import dataclass, field
from typing import Any

import duckdb

from pagelayer.dbapi.tokens import Tokens

QUERY_WORDS = ("select", "from", "with", "values", "table", "(", "pivot", "unpivot")
WRITE_WORDS = ("insert", "update", "delete", "merge", "truncate")
CTE_PREFIX = "WITH statement AS ("
# Functions of the gateway's session, which a local instance would answer differently.
SESSION_FUNCTIONS = {
    *("current_catalog", "current_database", "current_schema", "current_schemas"),
    *("currval", "nextval", "setval"),
}


@dataclass(frozen=True)
class Reference:
    """A table or a call of a table function. `token_range` excludes its alias."""

    path: tuple[str, ...]
    is_function: bool
    has_alias: bool
    # The parser omits it in some short forms, such as DESCRIBE t.
    token_range: tuple[int, int] | None


@dataclass
class Syntax:
    tokens: Tokens
    verb: str = ""
    # For CREATE, DROP, ALTER and COMMENT: "table", "view" and so on.
    object_type: str = ""
    is_temporary: bool = False
    target: tuple[str, ...] = ()
    # The token index after the target's name.
    target_end: int = 0
    # The token indexes of the query whose rows the statement stores, if it stands alone.
    source: tuple[int, int] | None = None
    references: list[Reference] = field(default_factory=list)
    # The lowercase names of scalar, aggregate and window functions, and of types.
    names: set[str] = field(default_factory=set)
    has_nested_write: bool = False

    def has_constant_name(self) -> bool:
        """Whether a string names a table, as in FROM 'file.csv'."""
        names = {*self.target, *(part for item in self.references for part in item.path)}
        return any(
            token.is_constant
            and (
                token.text[0] not in "'.0123456789" or token.text[1:-1].replace("''", "'") in names
            )
            for token in self.tokens.items
        )


def analyze_statement(parser: duckdb.DuckDBPyConnection, tokens: Tokens) -> Syntax:
    syntax = Syntax(tokens)
    verb_index = 0
    if tokens.get_word(0) == "with":
        verb_index = tokens.find_word(1, *WRITE_WORDS, "select", "from", "values", "pivot")
    syntax.verb = tokens.get_word(verb_index)
    read_target(syntax, verb_index)
    query = convert_to_query(syntax, verb_index)
    if query is not None:
        prefix, suffix = (CTE_PREFIX, "\n) SELECT 1") if is_cte_body(syntax) else ("", "")
        tree = parse_query(parser, prefix + query.decode() + suffix)
        if tree["error"]:
            remove_pivots(tokens, query)
            tree = parse_query(parser, prefix + query.decode() + suffix)
        # Without a tree it goes to the gateway as it is, which reads nothing local.
        collect_names(syntax, tree.get("statements"), frozenset(), len(prefix))
    return syntax


def is_cte_body(syntax: Syntax) -> bool:
    return syntax.verb in ("insert", "update", "delete")


def parse_query(parser: duckdb.DuckDBPyConnection, sql: str) -> Any:
    statement = "SELECT json_serialize_sql(?, skip_null := true, skip_empty := true)"
    return json.loads(parser.execute(statement, [sql]).fetchall()[0][0])


def read_target(syntax: Syntax, verb_index: int) -> None:
    tokens, verb, index = syntax.tokens, syntax.verb, verb_index + 1
    if verb in ("create", "drop", "alter", "comment"):
        modifiers = ("or", "replace", "local", "temp", "temporary", "persistent", "unique")
        type_index = tokens.skip_words(index, *modifiers, "recursive", "secure", "on")
        words = {tokens.get_word(position) for position in range(index, type_index)}
        syntax.is_temporary = bool(words & {"temp", "temporary"})
        syntax.object_type = tokens.get_word(type_index)
        index = tokens.skip_words(type_index + 1, "if", "not", "exists")
        if verb == "create" and syntax.object_type in ("index", "trigger"):
            index = tokens.find_word(index, "on") + 1
    elif verb in ("insert", "merge"):
        index = tokens.find_word(index, "into") + 1
    elif verb in ("delete", "truncate"):
        index = tokens.skip_words(index, "from", "table")
    elif verb == "copy" and tokens.get_word(index) == "(":
        syntax.source = (index + 1, tokens.skip_group(index) - 1)
        return
    elif verb not in ("update", "copy"):
        return
    syntax.target, syntax.target_end = tokens.read_name(index)
    index = syntax.target_end
    if verb == "create" and syntax.object_type in ("table", "view"):
        index = tokens.find_word(index, "as") + 1
        end = len(tokens)
        if tokens.get_word(end - 1) == "data":
            end -= 2 * (tokens.get_word(end - 2) == "with") + 3 * (tokens.get_word(end - 2) == "no")
        syntax.source = (index, end) if index < end else None
    elif verb == "insert" and verb_index == 0:
        index += 2 * (tokens.get_word(index) in ("by", "as"))
        index += 2 * (tokens.get_word(index) == "by")
        if tokens.get_word(index + 1) not in QUERY_WORDS:
            index = tokens.skip_group(index)
        end = tokens.find_word(index, "returning", "conflict")
        while tokens.get_word(end) == "conflict" and tokens.get_word(end - 1) != "on":
            end = tokens.find_word(end + 1, "returning", "conflict")
        end -= tokens.get_word(end) == "conflict"
        # The target's columns give VALUES their types and defaults.
        is_query = tokens.get_word(index) in set(QUERY_WORDS) - {"values"}
        syntax.source = (index, end) if is_query else None


def convert_to_query(syntax: Syntax, verb_index: int) -> bytearray | None:
    """Returns the text with its other parts blanked, or None if it cannot read tables."""
    tokens, verb = syntax.tokens, syntax.verb
    query = bytearray(tokens.source[: tokens.get_span(0)[1]])
    if verb == "merge":
        using_index = tokens.find_word(verb_index, "using")
        overwrite_tokens(tokens, query, verb_index, using_index + 1, "FROM")
        overwrite_tokens(tokens, query, tokens.find_word(using_index + 1, "on", "using"), None)
    elif verb == "call":
        overwrite_tokens(tokens, query, 0, 1, "FROM")
    elif verb == "explain":
        overwrite_tokens(tokens, query, 0, tokens.skip_words(1, "analyze", "analyse"))
    elif verb == "set" and tokens.get_word(1) == "variable":
        overwrite_tokens(tokens, query, 0, 4, "SELECT")
    elif verb in ("create", "copy") and syntax.source:
        overwrite_tokens(tokens, query, 0, syntax.source[0])
        overwrite_tokens(tokens, query, syntax.source[1], None)
    elif syntax.target and not is_cte_body(syntax):
        return None
    return query


def overwrite_tokens(
    tokens: Tokens, query: bytearray, start_index: int, end_index: int | None, word: str = ""
) -> None:
    start, end = tokens.get_span(start_index, end_index)
    end = min(end, len(query))
    query[start:end] = word.encode().ljust(end - start)


def remove_pivots(tokens: Tokens, query: bytearray) -> None:
    """Reduces each PIVOT statement to its source: one without an IN list has no parse tree."""
    for index, token in enumerate(tokens.items):
        if token.word in ("pivot", "pivot_wider") and query[token.start : token.end].strip():
            on_index = tokens.find_word(index, "on")
            if tokens.get_word(on_index) == "on":
                overwrite_tokens(tokens, query, index, index + 1, "FROM")
                overwrite_tokens(tokens, query, on_index, tokens.find_word(index))


def collect_names(syntax: Syntax, node: Any, cte_names: frozenset[str], offset: int) -> None:
    if isinstance(node, list):
        for child in node:
            collect_names(syntax, child, cte_names, offset)
    if not isinstance(node, dict) or node.get("class") == "CONSTANT":
        return
    node_type, skipped_keys = str(node.get("type")), {"cte_map"}
    for entry in node.get("cte_map", {}).get("map", []):
        collect_names(syntax, entry["value"], cte_names, offset)
        if not (offset and entry["key"] == "statement"):
            cte_names |= {entry["key"].lower()}
    if "cte_name" in node:
        cte_names |= {node["cte_name"].lower()}
    if node_type == "BASE_TABLE":
        path = tuple(node["qualified_name"]["path"])
        if len(path) > 1 or path[0].lower() not in cte_names:
            syntax.references.append(create_reference(syntax.tokens, node, path, offset))
    elif node_type == "TABLE_FUNCTION":
        path = tuple(node["function"]["qualified_name"]["path"])
        syntax.references.append(create_reference(syntax.tokens, node, path, offset))
        node = node["function"]
    elif node_type == "SHOW_REF" and "query" not in node:
        syntax.references.append(Reference(("duckdb_tables",), True, False, None))
    elif node_type.endswith("_QUERY_NODE"):
        syntax.has_nested_write = True
        skipped_keys |= {"table", "table_ref"}
    elif name := node.get("function_name") or node.get("type_name"):
        syntax.names.add(name.lower())
    elif node_type == "COLLATE":
        # Arrow has no collations. No function has this name, so the gateway evaluates it.
        syntax.names.add("collate")
    elif node_type == "COLUMN_REF":
        syntax.names |= {node["column_names"][0].lower()} & SESSION_FUNCTIONS
    for key, child in node.items():
        if key not in skipped_keys and isinstance(child, dict | list):
            collect_names(syntax, child, cte_names, offset)


def create_reference(tokens: Tokens, node: Any, path: tuple[str, ...], offset: int) -> Reference:
    is_function, token_range = node["type"] == "TABLE_FUNCTION", None
    if node.get("query_location_length"):
        start = node["query_location"] - offset
        index = bisect.bisect_left(tokens.items, start, key=lambda token: token.start)
        index = tokens.skip_words(index, "lateral")
        index += 2 * (tokens.get_word(index + 1) == ":")
        end = tokens.read_name(index)[1]
        if is_function:
            end = tokens.skip_group(end)
            end += 2 * (node.get("with_ordinality") == "WITH_ORDINALITY")
        token_range = (index, end)
    return Reference(path, is_function, "alias" in node, token_range)
