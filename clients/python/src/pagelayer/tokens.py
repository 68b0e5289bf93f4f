"""SQL as DuckDB's tokens. Offsets count bytes, as in DuckDB's parse trees."""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import duckdb

Span = tuple[int, int]
CONSTANT_TYPES = (duckdb.token_type.numeric_const, duckdb.token_type.string_const)


class Token(NamedTuple):
    start: int
    end: int
    text: str
    # The lowercase text. A string or a quoted identifier keeps its quotes, so it is no keyword.
    word: str
    # The number of enclosing brackets. A bracket does not enclose itself.
    depth: int
    is_constant: bool


class Tokens:
    def __init__(self, sql: str) -> None:
        self.source = sql.encode()
        self.items: list[Token] = []
        starts = duckdb.tokenize(sql)
        ends = [start for start, _ in starts[1:]] + [len(self.source)]
        depth = 0
        for (start, token_type), end in zip(starts, ends, strict=False):
            data = self.source[start:end].rstrip()
            text = data.decode()
            if token_type == duckdb.token_type.comment or text in (";", ""):
                continue
            depth -= text in (")", "]", "}")
            is_constant = token_type in CONSTANT_TYPES
            self.items.append(
                Token(start, start + len(data), text, text.lower(), depth, is_constant)
            )
            depth += text in ("(", "[", "{")

    def __len__(self) -> int:
        return len(self.items)

    def get_template(self) -> tuple[str | None, ...]:
        """Equal for two statements that differ only in their constants."""
        return tuple(None if token.is_constant else token.text for token in self.items)

    def get_word(self, index: int) -> str:
        return self.items[index].word if 0 <= index < len(self.items) else ""

    def get_span(self, start_index: int, end_index: int | None = None) -> Span:
        items = self.items[start_index:end_index]
        return (items[0].start, items[-1].end) if items else (0, 0)

    def get_text(self, start_index: int, end_index: int | None = None) -> str:
        return self.source[slice(*self.get_span(start_index, end_index))].decode()

    def skip_words(self, index: int, *words: str) -> int:
        while self.get_word(index) in words:
            index += 1
        return index

    def find_word(self, index: int, *words: str) -> int:
        """The first of `words` at the depth of `index`, or the end of the enclosing brackets."""
        for position in range(index, len(self.items)):
            token, depth = self.items[position], self.items[index].depth
            is_field = self.get_word(position - 1) == "."
            if token.depth < depth or (
                token.depth == depth and token.word in words and not is_field
            ):
                return position
        return len(self.items)

    def skip_group(self, index: int) -> int:
        """Returns the index after the parentheses that open at `index`, if any do."""
        return self.find_word(index, ")") + 1 if self.get_word(index) == "(" else index

    def read_name(self, index: int) -> tuple[tuple[str, ...], int]:
        """Returns the parts of a qualified name, and the index after it."""
        parts = []
        while index < len(self.items):
            text = self.items[index].text
            quote = text[0]
            parts.append(text[1:-1].replace(quote * 2, quote) if quote in "\"'" else text)
            index += 2
            if self.get_word(index - 1) != ".":
                break
        return tuple(parts), index - 1

    def list_parameters(self) -> Iterator[tuple[Span, str]]:
        """Yields each parameter marker with its lowercase name or its number."""
        highest_number = 0
        for index, token in enumerate(self.items):
            if token.text not in ("?", "$"):
                continue
            name, end = self.get_word(index + 1), index + 2
            is_adjacent = name and self.items[index + 1].start == token.end
            if token.text == "?" and not (is_adjacent and name.isdecimal()):
                name, end = str(highest_number + 1), index + 1
            if name.isdecimal():
                highest_number = max(highest_number, int(name))
            yield self.get_span(index, end), name.strip('"')

    def replace_spans(self, replacements: Iterable[tuple[Span, str]]) -> str:
        pieces, position = [], 0
        for (start, end), text in sorted(replacements):
            pieces += [self.source[position:start].decode(), text]
            position = end
        return "".join(pieces) + self.source[position:].decode()


def quote_identifier(*parts: str) -> str:
    return ".".join('"' + part.replace('"', '""') + '"' for part in parts)


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"
