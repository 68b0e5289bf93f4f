//! Tells, without serializing it, that the plan of a query is too large to serialize.
//!
//! DuckDB writes every label of an ENUM several times for each scan of its table, even if the query
//! does not read that column, and a partitioned table has one scan for each partition.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::types::*;

use crate::catalog::query_number;
use crate::database::{Database, ReaderState};
use crate::duckdb::Connection;
use crate::guard::{Guard, normalize_name};

/// The analysis refuses a larger plan anyway.
const MAX_TYPE_BYTES: usize = 4 << 20;

pub fn has_oversized_plan(
    database: &Database,
    connection: &Connection,
    sql: &str,
) -> EngineResult<bool> {
    let state = &database.reader;
    let (tables, mut size_bytes) = (list_tables(state, connection)?, 0);
    for name in database.guard.list_reached_names(connection, sql)? {
        for table in tables.get(&name).into_iter().flatten() {
            size_bytes += measure_types(state, connection, table)?;
        }
    }
    Ok(size_bytes > MAX_TYPE_BYTES)
}

/// Whether the definition of a table that `sql` may read matches the regular expression `type_pattern`.
pub fn reaches_column_type(
    guard: &Guard,
    connection: &Connection,
    sql: &str,
    type_pattern: &str,
) -> EngineResult<bool> {
    let reached_names = guard.list_reached_names(connection, sql)?;
    let query = "SELECT table_name FROM system.main.duckdb_tables()
        WHERE system.main.regexp_matches(sql, ?::VARCHAR)";
    let rows = connection.query_strings(query, &[type_pattern])?;
    Ok((rows.iter()).any(|[name]| reached_names.contains(&normalize_name(name))))
}

fn list_tables<'a>(
    state: &'a ReaderState,
    connection: &Connection,
) -> EngineResult<&'a BTreeMap<String, Vec<TableName>>> {
    if let Some(tables) = state.tables.get() {
        return Ok(tables);
    }
    let sql = "SELECT database_name, schema_name, table_name FROM system.main.duckdb_tables() WHERE NOT temporary";
    let mut tables = BTreeMap::<_, Vec<_>>::new();
    for [catalog, schema, name] in connection.query_strings(sql, &[])? {
        let table = TableName::new(&catalog, &schema, &name);
        tables.entry(normalize_name(&name)).or_default().push(table);
    }
    Ok(state.tables.get_or_init(|| tables))
}

fn measure_types(
    state: &ReaderState,
    connection: &Connection,
    table: &TableName,
) -> EngineResult<usize> {
    let stem = table.name.split(PARTITION_INFIX).next().unwrap_or_default();
    let key = (table.schema.clone(), stem.to_owned());
    if let Some(size_bytes) = state.type_bytes.lock().get(&key) {
        return Ok(*size_bytes);
    }
    let scan_sql = quote_string(&format!("SELECT 1 FROM {}", table.to_sql()));
    let sql = format!(
        "SELECT system.main.strlen(system.main.json_serialize_plan({scan_sql}, optimize := false))"
    );
    let size_bytes = query_number(connection, &sql)? as usize;
    state.type_bytes.lock().insert(key, size_bytes);
    Ok(size_bytes)
}
