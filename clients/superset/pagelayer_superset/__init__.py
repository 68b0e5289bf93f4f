"""Connects Superset to a query service with PostgreSQL's protocol and DuckDB's SQL."""
