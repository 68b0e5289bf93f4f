//! Compares `pagelayer-duckdb-format` with DuckDB, on files that DuckDB writes in this process.

mod catalog;
mod database;
mod histories;
mod identity;
mod slices;
