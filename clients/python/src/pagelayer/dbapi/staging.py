"""A local table with a target's columns, by which DuckDB parses a file for that target."""

import contextlib
import re
from collections.abc import Iterator, Sequence

import duckdb

from pagelayer.dbapi.gateway_catalog import Column
from pagelayer.tokens import quote_identifier

STAGING_TABLE = "temp.main.pagelayer_staging"
STAGING_SEQUENCE = "pagelayer_staging_sequence"
SEQUENCE_CALL_PATTERN = re.compile(r"\bnextval\('(?:[^']|'')*'\)")


def format_column(column: Column) -> str:
    """The values of a default are discarded, but its form decides how INSERT parses a CSV file."""
    definition = f"{quote_identifier(column.name)} {column.type_name}"
    if column.default is None:
        return definition
    default = SEQUENCE_CALL_PATTERN.sub(f"nextval('{STAGING_SEQUENCE}')", column.default)
    return f"{definition} DEFAULT ({default})"


@contextlib.contextmanager
def open_staging_table(
    local: duckdb.DuckDBPyConnection, columns: Sequence[Column]
) -> Iterator[None]:
    local.execute(
        f"DROP TABLE IF EXISTS {STAGING_TABLE};"
        f"CREATE OR REPLACE TEMPORARY SEQUENCE {STAGING_SEQUENCE};"
        f"CREATE TEMPORARY TABLE {STAGING_TABLE} ({', '.join(map(format_column, columns))})"
    ).fetchall()
    try:
        yield
    finally:
        # After an error, a rollback or the next use drops the table.
        with contextlib.suppress(duckdb.TransactionException, duckdb.ResourceInUseException):
            local.execute(f"DROP TABLE {STAGING_TABLE}").fetchall()
