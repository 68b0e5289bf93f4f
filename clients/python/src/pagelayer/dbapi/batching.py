"""Which rows of `executemany` can share a batch, whose every parameter has one type.

DuckDB binds each row with its own types, and None without a type. A batch gives None the type of
the other rows, and an INTEGER beside a BIGINT that type. Only an immediate cast hides that.
"""

import itertools
import re
from collections.abc import Collection, Mapping, Sequence
from typing import Any

from pagelayer.dbapi.syntax import Syntax
from pagelayer.dbapi.values import get_parameter_type
from pagelayer.tokens import Tokens

# A cast to one of these keeps the type of its input, or depends on its width.
TYPE_SENSITIVE_PATTERN = re.compile(r"\b(BIT|UNION|VARIANT)\b")
# None of these names can be an alias of such a type.
PLAIN_TYPE_WORDS = {
    *("bigint", "blob", "boolean", "date", "decimal", "double", "float", "hugeint", "int"),
    *("integer", "numeric", "smallint", "text", "timestamp", "timestamptz", "uuid", "varchar"),
}


def get_value_kind(value: Any) -> object:
    return get_parameter_type(value) or type(value)


def find_mixed_parameters(value_rows: Sequence[Mapping[str, Any]]) -> set[str]:
    return {
        name
        for name in value_rows[0]
        if len({get_value_kind(values[name]) for values in value_rows}) > 1
    }


def split_rows(value_rows: Sequence[Mapping[str, Any]], names: Collection[str]) -> list[range]:
    """Returns the runs of rows in which each of the parameters `names` has one kind of value."""
    runs, start = [], 0
    for _, rows in itertools.groupby(
        value_rows, lambda values: [get_value_kind(values[name]) for name in names]
    ):
        runs.append(range(start, start := start + len(list(rows))))
    return runs


def find_cast_parameters(syntax: Syntax) -> set[str]:
    """Returns the parameters that are only ever cast: to a target column, or to a plain type."""
    tokens = syntax.tokens
    ranges = {*list_inserted_items(syntax), *list_assigned_items(syntax)}
    names, other_names = set[str](), set[str]()
    indexes = {token.start: index for index, token in enumerate(tokens.items)}
    for (offset, _), name in tokens.list_parameters():
        # A request's markers have two tokens.
        start, end = indexes[offset], indexes[offset] + 2
        is_in_cast = (tokens.get_word(start - 2), tokens.get_word(end)) == ("cast", "as")
        is_cast = (is_in_cast or tokens.get_word(end) == "::") and (
            tokens.get_word(end + 1) in PLAIN_TYPE_WORDS
        )
        (names if is_cast or (start, end) in ranges else other_names).add(name)
    return names - other_names


def list_inserted_items(syntax: Syntax) -> list[tuple[int, int]]:
    """Returns the token range of each value of an INSERT whose whole source is a VALUES list."""
    tokens, items = syntax.tokens, []
    if tokens.get_word(0) != "insert" or syntax.source:
        return []
    index = tokens.find_word(syntax.target_end, "values")
    while tokens.get_word(index) in ("values", ",") and tokens.get_word(index + 1) == "(":
        items += split_items(tokens, index + 2)
        index = tokens.skip_group(index + 1)
    return items if tokens.get_word(index) in ("", "on", "returning") else []


def list_assigned_items(syntax: Syntax) -> list[tuple[int, int]]:
    """Returns the token range of the value of each `SET column = value`."""
    tokens = syntax.tokens
    start = tokens.find_word(syntax.target_end, "set") + 1
    items = split_items(tokens, start, "from", "where", "returning")
    return [(start + 2, end) for start, end in items if tokens.get_word(start + 1) == "="]


def split_items(tokens: Tokens, index: int, *end_words: str) -> list[tuple[int, int]]:
    items = [(index, tokens.find_word(index, ",", *end_words))]
    while tokens.get_word(index := items[-1][1]) == ",":
        items.append((index + 1, tokens.find_word(index + 1, ",", *end_words)))
    return items
