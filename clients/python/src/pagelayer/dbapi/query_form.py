"""Gets DuckDB's syntax tree for any statement that can read tables.

DuckDB serializes the tree only of a query. So the tokens of another statement are first replaced,
one for one, to form a query with the same tables and expressions.
"""

import bisect
import itertools
import json
from typing import Any

import duckdb

from pagelayer.tokens import Tokens


class QueryForm:
    def __init__(self, tokens: Tokens) -> None:
        self.tokens = tokens
        self.prefix = self.suffix = ""
        # Whether the statement uses every column of a source without a star.
        self.has_implicit_star = False
        starts = [token.start for token in tokens.items] + [tokens.get_span(0)[1]]
        self._pieces = [tokens.source[start:end] for start, end in itertools.pairwise(starts)]

    def replace_tokens(self, start_index: int, end_index: int | None, text: str = "") -> None:
        for index in range(len(self._pieces))[start_index:end_index]:
            self._pieces[index] = f" {text} ".encode() if index == start_index else b" "

    def parse_tree(self, parser: duckdb.DuckDBPyConnection) -> Any:
        """Returns None if the text is not a query."""
        sql = self.prefix + b"".join(self._pieces).decode() + self.suffix
        self._starts = list(itertools.accumulate(map(len, self._pieces), initial=len(self.prefix)))
        statement = "SELECT json_serialize_sql(?, skip_null := true, skip_empty := true)"
        return json.loads(parser.execute(statement, [sql]).fetchall()[0][0]).get("statements")

    def get_token_index(self, query_location: int) -> int:
        return bisect.bisect_right(self._starts, query_location) - 1

    def convert_pivots(self) -> None:
        """A PIVOT statement without an IN list has no tree: `FROM source SELECT ...` has one."""
        tokens = self.tokens
        for index, token in enumerate(tokens.items):
            if token.word not in ("pivot", "pivot_wider") or not self._pieces[index].strip():
                continue
            on_index = tokens.find_word(index, "on")
            if tokens.get_word(on_index) == "on":
                self.replace_tokens(index, index + 1, "FROM")
                self.replace_tokens(on_index, on_index + 1, "SELECT DISTINCT *,")
                using_index = tokens.find_word(on_index, "using")
                if tokens.get_word(using_index) == "using":
                    self.replace_tokens(using_index, using_index + 1, ",")

    def convert_merge(self, verb_index: int) -> None:
        """Forms `FROM source, (SELECT 1) WHERE row(each expression of the MERGE)`."""
        tokens = self.tokens
        using_index = tokens.find_word(verb_index, "using")
        self.replace_tokens(verb_index, using_index + 1, "SELECT 1 FROM")
        # The source may be a join, so the last condition is that of the MERGE.
        index = using_index
        while (next_index := tokens.find_word(index + 1, "on", "using")) < len(tokens):
            index = next_index
        self.replace_tokens(index, index + 1, ", (SELECT 1) WHERE row(")
        self.suffix, case_depth = "\n)", 0
        keywords = ("case", "end", "when", "then", "returning")
        while (index := tokens.find_word(index + 1, *keywords)) < len(tokens):
            word = tokens.get_word(index)
            case_depth += (word == "case") - (word == "end")
            if case_depth or word == "end":
                continue
            if word == "returning":
                self.replace_tokens(index, index + 1, ") UNION ALL SELECT")
                self.suffix = ""
                return
            if word == "when":
                end = tokens.skip_words(index + 1, "not", "matched", "by", "source", "target")
                self.replace_tokens(index, end, ", true")
            else:
                self._convert_merge_action(index)

    def _convert_merge_action(self, then_index: int) -> None:
        tokens = self.tokens
        action, end = tokens.get_word(then_index + 1), then_index + 2
        if action == "insert":
            end = tokens.skip_group(end)
        has_expressions = tokens.get_word(end) in ("set", "values")
        if has_expressions and tokens.get_word(end + 1) != "*":
            # In `true AND column = value`, the column is not the name of an argument.
            self.replace_tokens(then_index, end + 1, ", true AND")
        elif action == "error" and tokens.get_word(end) not in ("when", "returning", ""):
            self.replace_tokens(then_index, end, ",")
        else:
            self.has_implicit_star |= action in ("insert", "update")
            words = ("by", "name", "position", "set", "*", "default", "values", "nothing")
            self.replace_tokens(then_index, tokens.skip_words(end, *words))
