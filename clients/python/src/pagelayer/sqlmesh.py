"""A SQLMesh connection to a cluster. See docs/guide/migration.md."""

import contextlib
import functools
import threading
from collections.abc import Callable
from typing import Any

import duckdb
from sqlglot import exp
from sqlmesh.core.config import DuckDBConnectionConfig
from sqlmesh.core.engine_adapter import DuckDBEngineAdapter
from sqlmesh.core.engine_adapter.shared import SourceQuery

from pagelayer.dbapi.connection import connect
from pagelayer.dbapi.errors import FailoverError
from pagelayer.discovery import load_config
from pagelayer.retry import MAXIMUM_FAILOVER_COUNT


class Replacement(threading.local):
    # While this thread replaces rows: the DROP TABLE calls that wait for its transaction to end.
    deferred_drops: list[Callable[[], None]] | None = None


_replacement = Replacement()


class EngineAdapter(DuckDBEngineAdapter):  # type: ignore[misc]
    """Commits a model's DELETE together with its INSERT, so that no snapshot has only the first.

    `SUPPORTS_TRANSACTIONS` would also enclose DDL that needs a checkpoint, statements whose errors
    SQLMesh ignores, and Python models, which leave a transaction idle.
    """

    def _insert_overwrite_by_condition(
        self,
        table_name: Any,
        source_queries: list[SourceQuery],
        target_columns_to_types: Any = None,
        where: Any = None,
        *arguments: Any,
        **options: Any,
    ) -> None:
        """The model's query runs before the transaction, in which it would block checkpoints."""
        table, columns = exp.to_table(table_name), target_columns_to_types
        columns = columns or self.columns(table)
        with contextlib.ExitStack() as stack:
            sources = []
            for source in source_queries:
                query = stack.enter_context(source)
                # A model that reads its own table must see the DELETE.
                if all(item.name != table.name for item in query.find_all(exp.Table)):
                    helper_table = self._get_temp_table(table)
                    stack.callback(self.drop_table, helper_table)
                    query = self._order_projections_and_filter(query, columns, where=where)
                    self._create_table(helper_table, query, track_rows_processed=False)
                    query = self._select_columns(columns).from_(helper_table)
                sources.append(SourceQuery(query.copy))
            replace = super()._insert_overwrite_by_condition
            self._replace_rows(replace, table_name, sources, columns, where, *arguments, **options)

    def _replace_by_key(self, *arguments: Any, **options: Any) -> None:
        self._replace_rows(super()._replace_by_key, *arguments, **options)

    def delete_from(self, *arguments: Any, **options: Any) -> None:
        # As a transaction's first statement, it waits for other writers instead of conflicting.
        if _replacement.deferred_drops is not None:
            self.cursor.begin()
        super().delete_from(*arguments, **options)

    def drop_table(self, *arguments: Any, **options: Any) -> None:
        drop = functools.partial(super().drop_table, *arguments, **options)
        if _replacement.deferred_drops is None:
            drop()
        else:
            # A failed transaction would refuse it, and a repeated one reads the table again.
            _replacement.deferred_drops.append(drop)

    def _replace_rows(self, replace: Callable[..., None], *arguments: Any, **options: Any) -> None:
        _replacement.deferred_drops = drops = list[Callable[[], None]]()
        try:
            for attempt_count in range(1, MAXIMUM_FAILOVER_COUNT + 1):
                try:
                    replace(*arguments, **options)
                    self.cursor.commit()
                    return
                except BaseException as error:
                    # It may not have begun, and a failed commit ends it.
                    with contextlib.suppress(duckdb.TransactionException):
                        self.cursor.rollback()
                    is_last = attempt_count == MAXIMUM_FAILOVER_COUNT
                    if is_last or not isinstance(error, FailoverError):
                        raise
        finally:
            _replacement.deferred_drops = None
            for drop in drops:
                drop()


class ConnectionConfig(DuckDBConnectionConfig):  # type: ignore[misc]
    """`database` is the path of a configuration file, such as writer.toml."""

    @property
    def _engine_adapter(self) -> type[EngineAdapter]:
        return EngineAdapter

    @property
    def _connection_kwargs_keys(self) -> set[str]:
        return set()

    @property
    def _connection_factory(self) -> Any:
        return functools.partial(connect, self.database)

    def get_catalog(self) -> str:
        return load_config(self.database).database
