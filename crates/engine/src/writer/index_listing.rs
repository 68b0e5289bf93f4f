//! Finds indexes while other transactions are open.
//!
//! `duckdb_indexes()` looks up each index's table by a name that a rename changes before its commit.
//! After a transaction has dropped an index and renamed its table, the function therefore fails or
//! reports another table in each transaction that still sees that index (journal/dbt-threads.md).

use pagelayer_engine_protocol::search_path::format_index_oids_query;
use pagelayer_engine_protocol::types::*;

use crate::catalog::get_plan;
use crate::duckdb::Connection;

pub fn has_index(connection: &Connection, name: &TableName) -> EngineResult<bool> {
    Ok(get_plan(connection, &format!("DROP INDEX {}", name.to_sql()))?.is_some())
}

/// Runs `sql`, which calls `duckdb_indexes()`. Nothing else has an index's name and expressions.
pub fn query_indexes<const N: usize>(
    connection: &Connection,
    sql: &str,
) -> EngineResult<Vec<[String; N]>> {
    connection.query_strings(sql, &[]).map_err(|error| match error.kind {
        EngineErrorKind::NotFound | EngineErrorKind::Invalid => EngineError::new(
            EngineErrorKind::Conflict,
            format!(
                "cannot list the indexes, because another transaction has dropped an index and renamed its table: {error}"
            ),
        ),
        _ => error,
    })
}

/// The schema and the name of each named type in the indexes of the table at `path`.
pub fn list_index_types(connection: &Connection, path: &[&str]) -> EngineResult<Vec<[String; 2]>> {
    let filter =
        "WHERE database_name = $1 AND system.main.lower(schema_name) = system.main.lower($2)
        AND system.main.lower(table_name) = system.main.lower($3)";
    let sql = format!(
        "SELECT DISTINCT schema_name, type_name FROM system.main.duckdb_types()
        JOIN system.main.duckdb_dependencies() ON type_oid = objid WHERE refobjid IN ({})",
        format_index_oids_query(filter)
    );
    connection.query_strings(&sql, path)
}
