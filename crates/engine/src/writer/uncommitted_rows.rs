//! Addresses the rows that the open transaction has appended to a table, so that it can remove them.

use std::ops::Range;

use pagelayer_engine_protocol::types::*;

use crate::catalog::{FIRST_UNCOMMITTED_ROW_ID, query_number};
use crate::duckdb::Connection;
use crate::writer::tables::find_insert_target;

pub fn find_next_row_id(connection: &Connection, name: &TableName) -> EngineResult<u64> {
    let table = find_insert_target(connection, name)?.to_sql();
    let schema = connection.query(&format!("FROM {table} LIMIT 0"))?.schema;
    if (schema.fields().iter()).any(|field| field.name().eq_ignore_ascii_case("rowid")) {
        let message = format!("a column of table {name} is named rowid");
        return Err(EngineError::new(EngineErrorKind::Conflict, message));
    }
    let sql = format!(
        "SELECT system.main.max(rowid) FROM {table} WHERE rowid >= {FIRST_UNCOMMITTED_ROW_ID}"
    );
    Ok(FIRST_UNCOMMITTED_ROW_ID.max(query_number(connection, &sql)? + 1))
}

/// `row_ids` are from [`find_next_row_id`]. Returns the number of deleted rows.
pub fn delete_rows(
    connection: &Connection,
    name: &TableName,
    Range { start, end }: Range<u64>,
) -> EngineResult<u64> {
    if start < FIRST_UNCOMMITTED_ROW_ID {
        let message = format!("row id {start} of table {name} is that of a committed row");
        return Err(EngineError::invalid(message));
    }
    let table = find_insert_target(connection, name)?.to_sql();
    connection.run(&format!(
        "DELETE FROM {table} WHERE rowid >= {start} AND rowid < {end}"
    ))
}
