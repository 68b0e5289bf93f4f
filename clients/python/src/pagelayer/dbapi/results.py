"""The result of a statement, with the fetch methods of a DuckDB connection."""

import contextlib
from collections.abc import Callable
from typing import Any

import duckdb
import pyarrow as pa

from pagelayer.dbapi.values import get_plain_type, import_table

SUCCESS_TABLE = pa.schema([("Success", pa.bool_())]).empty_table()


class GatewayResult:
    """Python rows of plain types come straight from Arrow. DuckDB converts everything else."""

    def __init__(
        self,
        table: pa.Table,
        open_cursor: Callable[[], duckdb.DuckDBPyConnection],
        rowcount: int = -1,
    ) -> None:
        self.table, self.rowcount = table, rowcount
        self._open_cursor = open_cursor
        self._cursor: duckdb.DuckDBPyConnection | None = None
        self._fetched_count = 0
        self._plain_types = [get_plain_type(field) for field in table.schema]
        self._is_plain = all(self._plain_types)

    @property
    def description(self) -> Any:
        if not self._is_plain:
            return self._get_cursor().description
        with self._open_cursor() as cursor:
            return [
                (name, cursor.sqltype(str(type_name)), *[None] * 5)
                for name, type_name in zip(self.table.column_names, self._plain_types, strict=True)
            ]

    def fetchone(self) -> tuple[Any, ...] | None:
        return next(iter(self.fetchmany(1)), None)

    def fetchall(self) -> list[tuple[Any, ...]]:
        return self.fetchmany(self.table.num_rows + 1)

    def fetchmany(self, size: int = 1) -> list[tuple[Any, ...]]:
        if self._cursor is None and self._is_plain:
            rows = self.table.slice(self._fetched_count, size)
            # Python has no infinite dates, and none outside the years 1 to 9999.
            with contextlib.suppress(OverflowError, ValueError):
                columns = [column.to_pylist() for column in rows.columns]
                self._fetched_count += rows.num_rows
                return list(zip(*columns, strict=True))
        return self._get_cursor().fetchmany(size)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._get_cursor(), name)

    def _get_cursor(self) -> duckdb.DuckDBPyConnection:
        if self._cursor is None:
            cursor = self._open_cursor()
            # The SQL names the rows for as long as the relation lives.
            self._relation = import_table(cursor, self.table.slice(self._fetched_count))
            self._cursor = cursor.execute(self._relation.sql_query())
        return self._cursor


# The local connection holds the result of a local statement.
Result = GatewayResult | duckdb.DuckDBPyConnection


class ArrowResult:
    """The part of the result of DuckDB's private `_submit` that dlt uses."""

    def __init__(self, result: Result, batch_row_count: int) -> None:
        self._result, self._batch_row_count = result, batch_row_count

    def arrow_table(self) -> pa.Table:
        return self._result.to_arrow_table()

    def arrow_reader(self) -> pa.RecordBatchReader:
        return self._result.to_arrow_reader(self._batch_row_count)

    def close(self) -> None:
        """The connection's next statement discards the rows."""


def create_count_table(row_count: int) -> pa.Table:
    return pa.table({"Count": pa.array([row_count] if row_count >= 0 else [], pa.int64())})
