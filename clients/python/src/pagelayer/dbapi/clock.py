"""Gives local statements the gateway's `now()`, so that a transaction has one time."""

import duckdb

from pagelayer.dbapi.functions import CLOCK_FUNCTION_TYPES
from pagelayer.dbapi.session import Phase, Session
from pagelayer.tokens import quote_literal


class Clock:
    """Temporary macros of the local connection hide DuckDB's clock functions."""

    def __init__(self, local: duckdb.DuckDBPyConnection, session: Session) -> None:
        self._local, self._session = local, session
        # That of the transaction whose time the macros may have.
        self._transaction_id: str | None = None

    def drop_stale_macros(self) -> None:
        """Call it before a local transaction too, whose rollback would restore them."""
        if self._transaction_id not in (None, self._session.transaction_id):
            for name in CLOCK_FUNCTION_TYPES:
                self._local.execute(f'DROP MACRO IF EXISTS temp.main."{name}"').fetchall()
            self._transaction_id = None

    def prepare_statement(self, reads_clock: bool) -> None:
        """Call it before each local statement."""
        self.drop_stale_macros()
        if reads_clock and self._session.phase is not Phase.AUTOCOMMIT:
            calls = ", ".join(f'"{name}"()::VARCHAR' for name in CLOCK_FUNCTION_TYPES)
            table = self._session.run_statement(f"SELECT {calls}")[0]
            self._transaction_id = self._session.transaction_id
            for index, (name, type_name) in enumerate(CLOCK_FUNCTION_TYPES.items()):
                value = f"{quote_literal(table[index][0].as_py())}::{type_name}"
                sql = f'CREATE OR REPLACE TEMPORARY MACRO "{name}"() AS {value}'
                self._local.execute(sql).fetchall()
