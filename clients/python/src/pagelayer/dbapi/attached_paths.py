"""Finds the paths that attached views and macros read, without the bind that would sample them."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any

import duckdb

from pagelayer.dbapi.definitions import Definition, Definitions, expand_call, inline_macros
from pagelayer.dbapi.functions import list_words
from pagelayer.dbapi.pipes import get_first_argument, may_read_during_bind
from pagelayer.dbapi.request import Request
from pagelayer.tokens import Tokens

FILE_FUNCTION_PREFIXES = ("read_", "sniff_")
TABLE_KEYWORDS = (
    *("from", "join", "table", "lateral", "describe", "summarize"),
    *("pivot", "pivot_wider", "unpivot", "pivot_longer"),
)
# After these, a comma no longer separates tables.
CLAUSE_KEYWORDS = ("select", "values", "group", "window", "order")


class PathFinder:
    """With `is_executed_once`, it omits the readers that read nothing while they are bound."""

    def __init__(
        self,
        request: Request,
        definitions: Definitions,
        get_cursor: Callable[[], duckdb.DuckDBPyConnection],
        is_executed_once: bool,
    ) -> None:
        self._request, self._definitions = request, definitions
        self._get_cursor, self._is_executed_once = get_cursor, is_executed_once
        self._visited_texts: set[str] = set()

    def list_paths(self, view_names: Iterable[str]) -> Iterator[Any]:
        """Yields each path or list of paths behind `view_names` and the request's macro calls."""
        yield from self._visit_views(view_names)
        yield from self._visit_macro_calls(Tokens(self._request.sql), frozenset())

    def _visit_views(self, names: Iterable[str]) -> Iterator[Any]:
        for name in names:
            for definition in self._definitions.get(name, ()):
                if definition.parameters is None:
                    yield from self._visit_sql(definition.sql, frozenset())

    def _visit_macro_calls(self, tokens: Tokens, callers: frozenset[Definition]) -> Iterator[Any]:
        for index in range(len(tokens)):
            for definition, sql in expand_call(tokens, index, self._definitions):
                if definition not in callers:
                    yield from self._visit_sql(sql, callers | {definition})

    def _visit_sql(self, sql: str, callers: frozenset[Definition]) -> Iterator[Any]:
        if sql in self._visited_texts:
            return
        self._visited_texts.add(sql)
        tokens = Tokens(sql)
        yield list(list_quoted_tables(tokens))
        for index in reversed(range(len(tokens))):
            if tokens.get_word(index + 1) == "(":
                yield from self._visit_function(tokens, index, callers)
        yield from self._visit_macro_calls(tokens, callers)
        yield from self._visit_views(list_words(sql))

    def _visit_function(
        self, tokens: Tokens, index: int, callers: frozenset[Definition]
    ) -> Iterator[Any]:
        name = tokens.get_word(index).strip('"')
        if not (name.startswith(FILE_FUNCTION_PREFIXES) or name in ("query", "query_table")):
            return
        call = tokens.get_text(index, tokens.skip_group(index + 1))
        for value in self._list_values(get_first_argument(call)):
            if name == "query":
                yield from self._visit_sql(str(value), callers)
            elif name == "query_table":
                tables = map(str, value if isinstance(value, list) else [value])
                for table in tables:
                    yield [table, table.strip("'\"")]
                    yield from self._visit_views(list_words(table))
            elif not self._is_executed_once or may_read_during_bind(call, value):
                yield value

    def _list_values(self, argument: str) -> Iterator[Any]:
        """Yields the values that the constant expression `argument` may have."""
        for variant in inline_macros(argument, self._definitions):
            tokens = Tokens(variant)
            start = tokens.skip_words(0, "(")
            if len(tokens) == 2 * start + 1 and tokens.get_word(start).startswith(("'", '"')):
                yield tokens.read_name(start)[0][0]
                continue
            sql, values = self._request.replace_sql(f"SELECT {variant}").bind_by_position()
            try:
                [(value,)] = self._get_cursor().execute(sql, values).fetchall()
            except (duckdb.Error, ValueError):
                # DuckDB reads an identifier in such an argument as text.
                yield [tokens.read_name(index)[0][0] for index in range(len(tokens))]
            else:
                yield value


def list_quoted_tables(tokens: Tokens) -> Iterator[str]:
    """Yields the strings and quoted names that stand in the place of a table."""
    # By depth, whether a comma separates tables.
    is_table_list, is_table = dict[int, bool](), False
    for index, token in enumerate(tokens.items):
        previous = tokens.get_word(index - 1)
        if previous in TABLE_KEYWORDS:
            is_table = (tokens.get_word(index - 2), previous) != ("distinct", "from")
            is_table_list[token.depth] = is_table or is_table_list.get(token.depth, False)
        elif previous in ("(", "[", "{"):
            is_table_list[token.depth] = is_table = is_table and previous == "("
        elif previous == ",":
            is_table = is_table_list.get(token.depth, False)
        else:
            # In `FROM alias: 'path'`.
            is_table = previous == ":" and is_table_list.get(token.depth, False)
        if token.word in CLAUSE_KEYWORDS and previous not in (".", "as"):
            is_table_list[token.depth] = False
        elif is_table and token.text.startswith(("'", '"')):
            yield ".".join(tokens.read_name(index)[0])
