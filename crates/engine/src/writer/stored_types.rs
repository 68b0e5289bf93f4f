//! Keeps TIMESTAMPTZ_NS out of a file of a storage version before 2.0.
//!
//! DuckDB checks its other new types against the file's version, but stores this one. DuckDB 1.5 then
//! cannot open the file.

use arrow::datatypes::{DataType, Schema, TimeUnit};
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::get_items;
use crate::duckdb::Connection;

pub const NEW_TYPE_NAME: &str = "timestamptz_ns";

/// `info` is that of the plan of a CREATE or an ALTER.
pub fn check_stored_types(connection: &Connection, info: &Value) -> EngineResult<()> {
    match has_new_type(info) {
        true => check_new_type_is_storable(connection),
        false => Ok(()),
    }
}

/// `schema` has the columns of a new table.
pub fn check_stored_fields(connection: &Connection, schema: &Schema) -> EngineResult<()> {
    let has_new_type = schema.flattened_fields().iter().any(|field| {
        matches!(
            field.data_type(),
            DataType::Timestamp(TimeUnit::Nanosecond, Some(_))
        )
    });
    match has_new_type {
        true => check_new_type_is_storable(connection),
        false => Ok(()),
    }
}

/// For a statement without a plan. Call it after that has created `table`, before the commit.
pub fn check_created_table(connection: &Connection, table: &TableName) -> EngineResult<()> {
    match &list_tables_with_new_type(connection)?[..] {
        [only_table] if only_table == table => check_storage_version(connection),
        _ => Ok(()),
    }
}

/// A file that already has a column of the type needs DuckDB 2.0 anyway.
pub fn check_new_type_is_storable(connection: &Connection) -> EngineResult<()> {
    match list_tables_with_new_type(connection)?.is_empty() {
        true => check_storage_version(connection),
        false => Ok(()),
    }
}

/// Includes views. Empty from storage version 2.0 on.
fn list_tables_with_new_type(connection: &Connection) -> EngineResult<Vec<TableName>> {
    if find_old_version(connection)?.is_none() {
        return Ok(Vec::new());
    }
    let sql = "SELECT DISTINCT schema_name, table_name FROM system.main.duckdb_columns()
        WHERE database_name = $1 AND system.main.contains(data_type, 'TIMESTAMPTZ_NS')";
    let catalog = connection.get_catalog();
    let rows = connection.query_strings(sql, &[catalog])?;
    Ok(Vec::from_iter(rows.iter().map(|[schema, name]| {
        TableName::new(catalog, schema, name)
    })))
}

fn find_old_version(connection: &Connection) -> EngineResult<Option<String>> {
    let sql = "SELECT tags['storage_version'] FROM system.main.duckdb_databases()
        WHERE database_name = $1 AND tags['storage_version'] < 'v2'";
    connection.query_value(sql, &[connection.get_catalog()])
}

fn check_storage_version(connection: &Connection) -> EngineResult<()> {
    match find_old_version(connection)? {
        // The snapshot of the restored table has the type.
        Some(_) if crate::writer::indexes::is_table_restore(connection)? => Ok(()),
        Some(version) => Err(EngineError::invalid(format!(
            "a database of storage version {version} cannot store the type TIMESTAMPTZ_NS, because DuckDB 1.5 could then not open it: convert the nanosecond timestamps with a time zone to microseconds, or create the table with a TIMESTAMPTZ column first"
        ))),
        None => Ok(()),
    }
}

fn has_new_type(node: &Value) -> bool {
    let fields = node.as_object().into_iter().flat_map(|map| map.values());
    let name = node["id"].as_str().or(node["type_name"].as_str());
    name.is_some_and(|name| name.eq_ignore_ascii_case(NEW_TYPE_NAME))
        || fields.chain(get_items(node)).any(has_new_type)
}
