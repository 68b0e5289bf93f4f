"""The views and macros of attached databases, and the expansion of a macro's call."""

import collections
import contextlib
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import duckdb

from pagelayer.tokens import Tokens, quote_identifier

DEFINITIONS_QUERY = """
    SELECT [database_name, schema_name, view_name], 'view', [], sql
    FROM duckdb_views() WHERE NOT internal AND database_name <> 'temp'
    UNION ALL
    SELECT [database_name, schema_name, function_name], function_type, parameters, macro_definition
    FROM duckdb_functions()
    WHERE NOT internal AND database_name <> 'temp' AND macro_definition IS NOT NULL
"""
NAMED_ARGUMENT_OPERATORS = (":=", "=>")
# Of all variants of an expression. A macro that calls a function of its own name has no last one.
MAXIMUM_INLINED_LENGTH = 100_000


class Definition(NamedTuple):
    sql: str
    # The lowercase name and the default of each parameter. None for a view.
    parameters: tuple[tuple[str, str | None], ...] | None = None


# By lowercase name.
Definitions = Mapping[str, Sequence[Definition]]


class Expansion(NamedTuple):
    definition: Definition
    # The definition's SQL, with the call's arguments in place of its parameters.
    sql: str


def split_arguments(tokens: Tokens, index: int) -> Iterator[tuple[int, int]]:
    """Yields the token range of each item in the parentheses that open at `index`."""
    while tokens.get_word(index) in ("(", ",") and tokens.get_word(index + 1) not in (")", ""):
        start, index = index + 1, tokens.find_word(index + 1, ",")
        yield start, index


def read_parameters(tokens: Tokens, index: int) -> tuple[tuple[str, str | None], ...]:
    parameters = []
    for start, end in split_arguments(tokens, index):
        operator_index = tokens.find_word(start, *NAMED_ARGUMENT_OPERATORS)
        default = tokens.get_text(operator_index + 1, end) if operator_index < end else None
        parameters.append((tokens.read_name(start)[0][0].lower(), default))
    return tuple(parameters)


def parse_definitions(sql: str) -> Iterator[Definition]:
    """Yields the view, or each overload of the macro, that the statement `sql` defines."""
    tokens = Tokens(sql)
    index = tokens.find_word(0, "view", "macro", "function")
    if tokens.get_word(index) == "view":
        yield Definition(sql)
        return
    index = tokens.find_word(index, "(")
    while index < len(tokens):
        start = tokens.skip_words(tokens.skip_group(index), "as", "table")
        end = tokens.find_word(start, ",")
        while end < len(tokens) and not (
            tokens.get_word(end + 1) == "(" and tokens.get_word(tokens.skip_group(end + 1)) == "as"
        ):
            end = tokens.find_word(end + 1, ",")
        # In the query of a table macro, `, (a) AS b` may be a column and not an overload.
        is_query = tokens.get_word(start - 1) == "table"
        body = tokens.get_text(start, None if is_query else end)
        yield Definition(body, read_parameters(tokens, index))
        index = end + 1


def fetch_definitions(connection: duckdb.DuckDBPyConnection) -> Iterator[tuple[str, Definition]]:
    """Yields the lowercase name and the definition of each committed view and macro."""
    for path, kind, names, sql in connection.execute(DEFINITIONS_QUERY).fetchall():
        if kind == "view":
            yield path[-1].lower(), Definition(sql or "")
            continue
        signatures = fetch_signatures(connection, path, kind) if names else []
        matches = [item for item in signatures if len(item) == len(names)]
        for defaults in matches or [[None] * len(names)]:
            parameters = tuple(zip(map(str.lower, names), defaults, strict=True))
            yield path[-1].lower(), Definition(sql, parameters)


def fetch_signatures(
    connection: duckdb.DuckDBPyConnection, path: Sequence[str], kind: str
) -> list[list[str | None]]:
    """Returns the defaults of each overload, which DuckDB shows only for a call that fits none."""
    keyword, message = "FROM" if kind == "table_macro" else "SELECT", ""
    with contextlib.suppress(duckdb.Error):
        try:
            connection.sql(f"{keyword} {quote_identifier(*path)}(pagelayer_missing := 1)")
        except duckdb.BinderException as error:
            message = str(error).partition("Candidate macros:")[2]
    tokens = Tokens(message)
    return [
        [default for _, default in read_parameters(tokens, index)]
        for index, token in enumerate(tokens.items)
        if token.text == "(" and token.depth == 0
    ]


def find_call_start(tokens: Tokens, index: int) -> int:
    """Returns the start of the qualifier or the receiver of the function name at `index`."""
    while tokens.get_word(index - 1) == "." and index > 1:
        index -= 2
        if tokens.get_word(index) == ")":
            depth = tokens.items[index].depth
            index = max(item for item in range(index) if tokens.items[item].depth <= depth)
            index -= (
                tokens.get_word(index - 1).endswith('"')
                or tokens.get_word(index - 1).isidentifier()
            )
    return index


def expand_call(tokens: Tokens, index: int, definitions: Definitions) -> Iterator[Expansion]:
    """Yields an expansion for each macro that the token at `index` may call."""
    if tokens.get_word(index + 1) != "(":
        return
    if not (candidates := definitions.get(tokens.read_name(index)[0][0].lower())):
        return
    positional, named = list[str](), dict[str, str]()
    # In `('a').macro()`, the receiver is the first argument.
    qualifier = tokens.get_text(start := find_call_start(tokens, index), max(start, index - 1))
    if tokens.get_word(start).strip('"') == "system":
        return
    if any(tokens.get_word(item).startswith(("(", "'", "$")) for item in range(start, index)):
        positional.append(qualifier)
    for start, end in split_arguments(tokens, index + 1):
        if tokens.get_word(start + 1) in NAMED_ARGUMENT_OPERATORS:
            named[tokens.read_name(start)[0][0].lower()] = tokens.get_text(start + 2, end)
        else:
            positional.append(tokens.get_text(start, end))
    for definition in candidates:
        if definition.parameters is None:
            continue
        defaults = dict(definition.parameters)
        values = defaults | dict(zip(defaults, positional, strict=False)) | named
        if len(positional) <= len(values) == len(defaults) and None not in values.values():
            yield Expansion(definition, replace_parameters(definition.sql, values))


def replace_parameters(sql: str, values: Mapping[str, str | None]) -> str:
    tokens, replacements = Tokens(sql), []
    for index, token in enumerate(tokens.items):
        if token.is_constant or tokens.get_word(index - 1) in (".", "$"):
            continue
        name = tokens.read_name(index)[0][0].lower()
        if name in values and tokens.get_word(index + 1) not in (*NAMED_ARGUMENT_OPERATORS, "("):
            replacements.append(((token.start, token.end), f" ({values[name]}) "))
    return tokens.replace_spans(replacements)


def inline_macros(sql: str, definitions: Definitions) -> Iterator[str]:
    """Yields the expression `sql`, and its variants in which calls of macros are their bodies."""
    variants, added_length = collections.deque([sql]), -len(sql)
    while variants and added_length < MAXIMUM_INLINED_LENGTH:
        yield (variant := variants.popleft())
        added_length += len(variant)
        tokens = Tokens(variant)
        for index in range(len(tokens)):
            if expansions := list(expand_call(tokens, index, definitions)):
                span = tokens.get_span(find_call_start(tokens, index), tokens.skip_group(index + 1))
                variants += [
                    tokens.replace_spans([(span, f" ({item.sql}) ")]) for item in expansions
                ]
                break
