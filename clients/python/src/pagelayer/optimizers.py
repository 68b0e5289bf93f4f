"""The optimizer rules of DuckDB that are known to return wrong rows."""

import collections
import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

import duckdb

from pagelayer.tokens import quote_literal

# With the first version of DuckDB that has each.
FAULTY_OPTIMIZERS = {
    # It takes a row group's statistics for values that exist, also after a DELETE or an UPDATE, so
    # ORDER BY with LIMIT returns wrong rows.
    "row_group_pruner": (1, 5),
    # It can lose the scale of a decimal sum.
    "partial_aggregate_pushdown": (2, 0),
}
DUCKDB_VERSION = tuple(int(part) for part in duckdb.__version__.split(".")[:2])

Value = TypeVar("Value")


def add_faulty_optimizers(disabled_optimizers: str) -> str:
    """Extends a value of DuckDB's setting `disabled_optimizers`."""
    names = [name for name, version in FAULTY_OPTIMIZERS.items() if version <= DUCKDB_VERSION]
    return ",".join(filter(None, [disabled_optimizers, *names]))


class OptimizerSwitch:
    """Disables rules for some statements of one instance, on any thread.

    The setting is global, so the statements that are planned meanwhile lack the rules too.
    """

    def __init__(self, root: duckdb.DuckDBPyConnection) -> None:
        self._root = root
        self._lock = threading.Condition()
        # With each name once for each statement that needs it.
        self._disabled_names: list[str] = []
        # By name, the number of calls of `disable` so far.
        self._disable_counts = collections.Counter[str]()
        self._original_setting = ""

    def run_with_rule(
        self, name: str, function: Callable[[], Value], timeout_seconds: float
    ) -> Value | None:
        """Returns the result of a call of `function` during which no thread disabled rule `name`.

        Returns None if no such call could start within `timeout_seconds`.
        """
        deadline = time.monotonic() + timeout_seconds
        while (remaining_seconds := deadline - time.monotonic()) > 0:
            with self._lock:
                if not self._lock.wait_for(
                    lambda: name not in self._disabled_names, remaining_seconds
                ):
                    break
                disable_count = self._disable_counts[name]
            result = function()
            with self._lock:
                if self._disable_counts[name] == disable_count:
                    return result
        return None

    @contextlib.contextmanager
    def disable(self, names: list[str]) -> Iterator[None]:
        # A cursor leaves the statement's result and transaction alone.
        with self._root.cursor() as cursor:
            with self._lock:
                if not self._disabled_names:
                    query = "SELECT system.main.current_setting('disabled_optimizers')"
                    [(self._original_setting,)] = cursor.execute(query).fetchall()
                self._disable_counts.update(names)
                self._write_setting(cursor, self._disabled_names + names)
                self._disabled_names += names
            try:
                yield
            finally:
                with self._lock:
                    for name in names:
                        self._disabled_names.remove(name)
                    self._write_setting(cursor, self._disabled_names)
                    self._lock.notify_all()

    def _write_setting(self, cursor: duckdb.DuckDBPyConnection, names: list[str]) -> None:
        value = ",".join([self._original_setting, *names])
        cursor.execute(f"SET GLOBAL disabled_optimizers = {quote_literal(value)}")
