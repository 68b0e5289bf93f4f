"""Keeps DuckDB 2.0's IEJoin out of a local semi or anti join, where it can lose NULLs and rows."""

import duckdb

from pagelayer.optimizers import DUCKDB_VERSION
from pagelayer.tokens import Tokens

INEQUALITY_COUNTS = {"<": 1, "<=": 1, ">": 1, ">=": 1, "between": 2}


class SemiJoinWorkaround:
    """Decides by a statement's words, because another bind could consume a stream or a pipe."""

    def __init__(self, local: duckdb.DuckDBPyConnection) -> None:
        self._local, self._is_active = local, False

    def prepare_statement(self, tokens: Tokens) -> None:
        words = [token.word for token in tokens.items]
        is_needed = (
            DUCKDB_VERSION >= (2, 0)
            and ("semi" in words or "anti" in words)
            and sum(INEQUALITY_COUNTS.get(word, 0) for word in words) >= 2
        )
        if is_needed:
            self._is_active = True
            self._local.execute(f"SET SESSION nested_loop_join_threshold = {2**63 - 1}").fetchall()
        elif self._is_active:
            self._local.execute("RESET SESSION nested_loop_join_threshold").fetchall()
            self._is_active = False
