"""Collects from DuckDB's syntax tree what decides whether a statement can be split."""

import dataclasses
import json
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any

from pagelayer.dbapi.functions import AGE_FROM_NOW, KEYWORD_FUNCTIONS
from pagelayer.dbapi.macros import Macros, expand_macros
from pagelayer.dbapi.query_form import QueryForm

COLUMN_CLASSES = ("COLUMN_REF", "POSITIONAL_REFERENCE", "STAR")
SELECT_ITEM_END_WORDS = (
    *(",", "from", "where", "group", "having", "window", "qualify", "using", "order", "limit"),
    *("offset", "fetch", "union", "except", "intersect", "on", "returning"),
)


@dataclass(frozen=True)
class Scope:
    """The surroundings of a node.

    DuckDB moves a cast into a CSV scan, which then parses the text as the cast's type, if only
    projections lie between them. See src/optimizer/type_pushdown.cpp in DuckDB.
    """

    cte_names: frozenset[str] = frozenset()
    # Whether an enclosing query or INSERT may cast the columns, with only projections between.
    may_be_cast: bool = False
    # The casts of columns in the nearest select list, as JSON.
    casts: tuple[str, ...] = ()
    # Whether the statement needs every column, so that the optimizer removes none.
    is_output: bool = False
    # Whether only a filter keeps a cast from the source.
    has_cast_above_filter: bool = False


@dataclass(frozen=True)
class Reference:
    """A table or a call of a table function. `token_range` excludes its alias."""

    path: tuple[str, ...]
    is_function: bool
    alias: str | None = None
    # The parser omits it in some short forms, such as DESCRIBE t.
    token_range: tuple[int, int] | None = None
    scope: Scope = Scope()
    # Whether an argument has a subquery, or may be a column of another table.
    is_correlated: bool = False


@dataclass
class Reads:
    """Every name here but a reference's path is lowercase."""

    references: list[Reference] = field(default_factory=list)
    # Scalar, aggregate and window functions, and types.
    names: set[str] = field(default_factory=set)
    column_paths: set[tuple[str, ...]] = field(default_factory=set)
    # Whether a further column of a source could change the result.
    has_star: bool = False
    written_paths: list[tuple[str, ...]] = field(default_factory=list)
    # The token ranges of select items that are named after the text of a subquery.
    unnamed_items: list[tuple[int, int]] = field(default_factory=list)


class TreeReader:
    def __init__(self, form: QueryForm, reads: Reads, macros: Macros) -> None:
        self._form, self._tokens, self._reads, self._macros = form, form.tokens, reads, macros

    def visit_node(self, node: Any, scope: Scope) -> None:
        if isinstance(node, list):
            for child in node:
                self.visit_node(child, scope)
        if not isinstance(node, dict) or node.get("class") == "CONSTANT":
            return
        for entry in node.get("cte_map", {}).get("map", []):
            self.visit_node(entry["value"], Scope(scope.cte_names))
            scope = dataclasses.replace(scope, cte_names=scope.cte_names | {entry["key"].lower()})
        node_type, inner_scope = str(node.get("type")), Scope(scope.cte_names)
        scopes: dict[str, Scope | None] = {"cte_map": None}
        if node_type == "BASE_TABLE":
            path = node["qualified_name"]["path"]
            if len(path) > 1 or path[0].lower() not in scope.cte_names:
                self._add_reference(node, scope)
        elif node_type == "TABLE_FUNCTION":
            self._add_reference(node, scope)
            node = node["function"]
        elif node_type == "SHOW_REF" and "query" not in node:
            self._reads.references.append(Reference(("duckdb_tables",), True))
        elif node_type.endswith("_QUERY_NODE"):
            target = node["table"] if isinstance(node.get("table"), dict) else node
            self._reads.written_paths.append(
                tuple(target.get("qualified_name", {}).get("path", ()))
            )
            source_scope = Scope(scope.cte_names, "on_conflict_info" not in node, is_output=True)
            scopes |= {"table": None, "table_ref": None, "select_statement": source_scope}
        elif node_type == "SELECT_NODE":
            scopes["from_table"] = get_source_scope(node, scope, self._macros)
            self._add_unnamed_items(node.get("select_list", []))
        elif node_type in ("SET_OPERATION_NODE", "RECURSIVE_CTE_NODE"):
            inner_scope = Scope(scope.cte_names, True, is_output=scope.is_output)
            if "cte_name" in node:
                scopes["right"] = Scope(scope.cte_names | {node["cte_name"].lower()}, True)
        elif "class" in node:
            self._add_expression(node)
        elif node_type == "SUBQUERY" or "node" in node:
            inner_scope = dataclasses.replace(
                scope,
                may_be_cast=scope.may_be_cast or bool(scope.casts),
                is_output=scope.is_output and "node" in node,
            )
        else:
            self._reads.has_star |= node_type == "PIVOT" or node.get("ref_type") == "NATURAL"
            self._reads.column_paths |= {(name.lower(),) for name in node.get("using_columns", [])}
            if "pivot_enum" in node:
                self._reads.names.add(node["pivot_enum"].lower())
        for key, child in node.items():
            if isinstance(child, dict | list) and (child_scope := scopes.get(key, inner_scope)):
                self.visit_node(child, child_scope)

    def _add_expression(self, node: Any) -> None:
        reads = self._reads
        if name := (node.get("function_name") or node.get("type_name") or "").lower():
            is_age_from_now = name == "age" and len(node.get("arguments", [])) < 2
            reads.names.add(AGE_FROM_NOW if is_age_from_now else name)
            # In `filename.upper()`, the qualifier is a column.
            if qualifier := node.get("qualified_name", {}).get("path", [])[:-1]:
                reads.column_paths.add(tuple(map(str.lower, qualifier)))
        elif node["class"] == "COLLATE":
            # Arrow has no collations. No function has this name, so the gateway evaluates it.
            reads.names.add("collate")
        elif node["class"] == "COLUMN_REF":
            reads.column_paths.add(path := tuple(map(str.lower, node["column_names"])))
            reads.names |= {path[0]} & KEYWORD_FUNCTIONS
        else:
            reads.has_star |= node["class"] in COLUMN_CLASSES

    def _add_reference(self, node: Any, scope: Scope) -> None:
        tokens, function, token_range = self._tokens, node.get("function"), None
        if node.get("query_location_length"):
            index = tokens.skip_words(self._form.get_token_index(node["query_location"]), "lateral")
            index += 2 * (tokens.get_word(index + 1) == ":")
            end = tokens.read_name(index)[1]
            if function:
                end = tokens.skip_group(end)
                end += 2 * (node.get("with_ordinality") == "WITH_ORDINALITY")
            token_range = (index, end)
        path = tuple((function or node)["qualified_name"]["path"])
        is_correlated = any(map(may_be_correlated, (function or {}).get("arguments", [])))
        self._reads.references.append(
            Reference(path, bool(function), node.get("alias"), token_range, scope, is_correlated)
        )

    def _add_unnamed_items(self, select_list: list[Any]) -> None:
        tokens = self._tokens
        for item in select_list:
            nodes = [] if "alias" in item else list(list_expressions(item))
            classes = {node["class"] for node in nodes}
            if "SUBQUERY" not in classes or "STAR" in classes:
                continue
            start = self._form.get_token_index(min(node["query_location"] for node in nodes))
            while tokens.get_word(start - 1) in ("(", "not", "exists", "array", "-"):
                start -= 1
            end = tokens.find_word(start, *SELECT_ITEM_END_WORDS)
            while (tokens.get_word(end - 1), tokens.get_word(end)) == ("distinct", "from"):
                end = tokens.find_word(end + 1, *SELECT_ITEM_END_WORDS)
            if tokens.get_word(start - 1) in ("select", "distinct", "all", ",", ")"):
                self._reads.unnamed_items.append((start, end))


def list_expressions(node: Any) -> Iterator[Any]:
    """Yields the expressions in `node`, except those inside its subqueries."""
    if isinstance(node, dict):
        if "class" in node:
            yield node
        node = [child for key, child in node.items() if key != "subquery"]
    if isinstance(node, list):
        for child in node:
            yield from list_expressions(child)


def is_column(node: Any) -> bool:
    name = node.get("column_names", [""])[0].lower()
    return node["class"] in COLUMN_CLASSES and name not in KEYWORD_FUNCTIONS


def has_column(node: Any) -> bool:
    return any(map(is_column, list_expressions(node)))


def may_be_correlated(argument: Any) -> bool:
    expression = argument["expression"]
    nodes = list(list_expressions(expression))
    if any(node["class"] == "SUBQUERY" for node in nodes):
        return True
    # DuckDB reads an identifier as text in an option, and in read_csv("rows.csv").
    is_option = "name" in argument or expression["type"] == "COMPARE_EQUAL"
    return not is_option and any(
        is_column(node) and "." not in node.get("column_names", [""])[0] for node in nodes
    )


def is_filter_kept(condition: Any) -> bool:
    """The optimizer may remove a disjunction, and apply a test of `filename` to the file list."""
    if condition["type"] == "CONJUNCTION_AND":
        return any(map(is_filter_kept, condition["children"]))
    if condition["type"] == "CONJUNCTION_OR":
        return all(map(is_filter_kept, condition["children"]))
    nodes = list(list_expressions(condition))
    names = {node.get("column_names", [""])[-1].lower() for node in filter(is_column, nodes)}
    return bool(names - {"filename"}) or any(node["class"] == "SUBQUERY" for node in nodes)


def get_source_scope(select: Any, scope: Scope, macros: Macros) -> Scope:
    """Returns the scope of the FROM clause of `select`."""
    items = select.get("select_list", [])
    expansions = [list(expand_macros(item, macros)) if macros else [] for item in items]
    # DuckDB moves no cast out of, or through, a projection that computes anything else.
    has_computed_item = any(
        item["class"] != "CAST" and not has_column([item, expanded])
        for item, expanded in zip(items, expansions, strict=True)
    )
    if (scope.is_output and has_computed_item) or "group_expressions" in select:
        return Scope(scope.cte_names)
    casts = [
        json.dumps(node)
        for node in list_expressions([items, expansions])
        if node["class"] == "CAST" and is_column(node["child"])
    ]
    casts = list(dict.fromkeys(casts))
    may_be_cast = scope.may_be_cast and has_column([items, expansions])
    has_cast = scope.has_cast_above_filter
    if "where_clause" in select and is_filter_kept(select["where_clause"]):
        return Scope(scope.cte_names, has_cast_above_filter=has_cast or may_be_cast or bool(casts))
    return Scope(scope.cte_names, may_be_cast, tuple(casts), has_cast_above_filter=has_cast)
