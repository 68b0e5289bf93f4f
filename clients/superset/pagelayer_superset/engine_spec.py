"""Makes Superset parse and print SQL in DuckDB's dialect.

Superset prints each query again. In PostgreSQL's dialect, that changes the meaning of DuckDB's
syntax: it moves a LIMIT inside the subquery that replaces QUALIFY.
"""

import datetime
from typing import Any, ClassVar

from sqlalchemy import types
from sqlglot.dialects import Dialects
from superset.db_engine_specs.postgres import PostgresEngineSpec
from superset.sql.parse import SQLGLOT_DIALECTS

SQLGLOT_DIALECTS["pagelayer"] = Dialects.DUCKDB


class PagelayerEngineSpec(PostgresEngineSpec):
    engine = "pagelayer"
    engine_name = "pagelayer"
    engine_aliases: ClassVar[set[str]] = set()
    sqlalchemy_uri_placeholder = "pagelayer://reader:token@host:port/database"
    metadata: ClassVar[dict[str, Any]] = {"description": "A pagelayer query service"}

    @classmethod
    def convert_dttm(
        cls, target_type: str, dttm: datetime.datetime, db_extra: dict[str, Any] | None = None
    ) -> str | None:
        """DuckDB's dialect would read the format of PostgreSQL's TO_TIMESTAMP as a scale."""
        column_type = cls.get_sqla_column_type(target_type)
        if isinstance(column_type, types.Date):
            return f"DATE '{dttm:%Y-%m-%d}'"
        if isinstance(column_type, types.DateTime):
            return f"TIMESTAMP '{dttm:%Y-%m-%d %H:%M:%S.%f}'"
        return None
