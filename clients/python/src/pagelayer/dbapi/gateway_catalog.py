"""What routing must know of the gateway's catalog."""

import contextlib
from collections.abc import Sequence
from typing import Any, NamedTuple

import duckdb

from pagelayer.dbapi.functions import find_dependents, list_words
from pagelayer.dbapi.local import LocalInstance
from pagelayer.dbapi.session import Phase, Session
from pagelayer.dbapi.tokens import quote_identifier, quote_literal
from pagelayer.dbapi.values import import_table

MACROS_QUERY = """
    SELECT function_name, macro_definition FROM system.main.duckdb_functions() WHERE NOT internal
"""
VIEWS_QUERY = "SELECT lower(view_name), sql FROM system.main.duckdb_views() WHERE NOT internal"
TABLE_QUERY = """
    FROM (
        SELECT database_name, schema_name, table_name FROM system.main.duckdb_tables()
        UNION ALL SELECT database_name, schema_name, view_name FROM system.main.duckdb_views()
    ) WHERE lower(table_name) = lower({table}) AND {condition}
"""
GENERATED_COLUMNS_QUERY = """
    SELECT column_name, generation_expression FROM system.main.duckdb_columns()
    WHERE lower(table_name) = lower({table}) AND is_generated
"""


class Column(NamedTuple):
    name: str
    type_name: str
    default: str | None = None


class GatewayCatalog:
    def __init__(self, instance: LocalInstance, session: Session) -> None:
        self._instance, self._session = instance, session

    def load_macros(self) -> None:
        """Reads them once. A limited token may not, and the refusal would fail a transaction."""
        instance = self._instance
        if instance.can_read_catalog is None and self._session.phase is Phase.AUTOCOMMIT:
            is_allowed = False
            with contextlib.suppress(duckdb.PermissionException):
                for name, definition in self._query_rows(MACROS_QUERY):
                    instance.add_gateway_macro(name, definition or "")
                is_allowed = True
            instance.can_read_catalog = is_allowed

    def is_readable(self) -> bool:
        self.load_macros()
        return bool(self._instance.can_read_catalog)

    def has_table(self, path: Sequence[str]) -> bool:
        if self._session.phase is Phase.AUTOCOMMIT:
            try:
                self._session.describe_query(f"FROM {quote_identifier(*path)}")
            except duckdb.CatalogException:
                return False
            except duckdb.PermissionException:
                # The gateway denies a path, and a table that the token does not cover.
                return "." not in path[-1]
            return True
        # A binding error would fail the transaction.
        condition = "lower(schema_name) IN (SELECT lower(unnest(current_schemas(true))))"
        if len(path) > 1:
            qualifier = quote_literal(path[-2].lower())
            condition = f"{qualifier} IN (lower(schema_name), lower(database_name))"
        return self._has_table_where(path[-1], condition)

    def has_temporary_table(self, name: str) -> bool:
        return (
            self._session.has_state
            and self.is_readable()
            and self._has_table_where(name, "database_name = 'temp'")
        )

    def has_stored_table(self, name: str) -> bool:
        """Searches every schema."""
        return self.is_readable() and self._has_table_where(name, "database_name <> 'temp'")

    def find_readers(self, table_names: set[str]) -> set[str]:
        """Returns the names of the views and macros that may read one of `table_names`."""
        definitions = [
            (name, list_words(sql) - {name}) for name, sql in self._query_rows(VIEWS_QUERY)
        ]
        return find_dependents(table_names, [*definitions, *self._instance.gateway_macros.items()])

    def fetch_columns(self, path: Sequence[str]) -> list[Column]:
        """Returns the columns that an INSERT fills. Defaults are known only if `is_readable`."""
        table = quote_identifier(*path)
        if not self.is_readable():
            with self._instance.root.cursor() as cursor:
                rows = import_table(cursor, self._session.run_statement(f"FROM {table} LIMIT 0")[0])
                return list(map(Column, rows.columns, map(str, rows.types)))
        sql = f"SELECT name, type, dflt_value FROM pragma_table_info({quote_literal(table)})"
        columns = [Column(*row) for row in self._query_rows(sql)]
        if any(column.default for column in columns):
            sql = GENERATED_COLUMNS_QUERY.format(table=quote_literal(path[-1]))
            generated = self._query_rows(sql)
            return [column for column in columns if (column.name, column.default) not in generated]
        return columns

    def _has_table_where(self, name: str, condition: str) -> bool:
        sql = TABLE_QUERY.format(table=quote_literal(name), condition=condition)
        return bool(self._query_rows(sql))

    def _query_rows(self, sql: str) -> list[tuple[Any, ...]]:
        columns = self._session.run_statement(sql)[0].columns
        return list(zip(*(column.to_pylist() for column in columns), strict=True))
