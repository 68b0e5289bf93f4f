"""The SQLAlchemy dialect of `pagelayer://`, by whose name Superset finds the specification."""

from sqlalchemy.dialects.postgresql.psycopg2 import PGDialect_psycopg2


class PagelayerDialect(PGDialect_psycopg2):
    name = "pagelayer"
    supports_statement_cache = True
