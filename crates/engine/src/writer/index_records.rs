//! The views that record the indexes that [`crate::writer::index_repair`] has dropped.
//!
//! The record of a UNIQUE index names its table. Until it is dropped, no write may add a key to that
//! table. A record of release 0.3.0 names no table, and refuses nothing.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};

use pagelayer_engine_protocol::types::*;

use crate::duckdb::Connection;
use crate::sql::{TokenCursor, get_plain_string, unquote};
use crate::statement_cache::CatalogChange;

/// While it is false, a write needs no catalog query. The process has one database.
static MAY_HAVE_RECORDS: AtomicBool = AtomicBool::new(true);

pub struct UniqueIndexRecord {
    pub schema: String,
    pub table: String,
    pub index_name: String,
    pub statement: String,
    /// The index's comment, if each start tries to build the index again.
    pub rebuild_comment: Option<String>,
}

impl UniqueIndexRecord {
    /// Quoted, with its schema.
    fn format_view_name(&self) -> String {
        let name = format!("{DROPPED_INDEX_PREFIX}{}", self.index_name);
        [&self.schema, &name]
            .map(|part| quote_identifier(part))
            .join(".")
    }
}

/// Call it before a record is created, and keep the result until its commit.
pub fn start_record_creation() -> CatalogChange {
    MAY_HAVE_RECORDS.store(true, Ordering::SeqCst);
    CatalogChange::start()
}

/// Call it before any client's statement.
pub fn detect_records(connection: &Connection) -> EngineResult<()> {
    let has_records = !list_records(connection)?.is_empty();
    MAY_HAVE_RECORDS.store(has_records, Ordering::SeqCst);
    Ok(())
}

/// Reads the views' text, because the query of an imported view must not run.
pub fn list_records(connection: &Connection) -> EngineResult<Vec<UniqueIndexRecord>> {
    if !MAY_HAVE_RECORDS.load(Ordering::SeqCst) {
        return Ok(Vec::new());
    }
    let sql = "SELECT schema_name, view_name, sql FROM system.main.duckdb_views()
        WHERE database_name = $1 AND system.main.starts_with(view_name, $2)";
    let parameters = [connection.get_catalog(), DROPPED_INDEX_PREFIX];
    let mut records = Vec::new();
    for [schema, view_name, sql] in connection.query_strings(sql, &parameters)? {
        let cursor = TokenCursor::new(connection, &sql)?;
        let get_column = |name: &str| {
            let mut windows = cursor.windows(3);
            let tokens =
                windows.find(|tokens| tokens[1].is("as") && unquote(&tokens[2]) == name)?;
            get_plain_string(&tokens[0])
        };
        if let (Some(table), Some(statement)) = (get_column("table_name"), get_column("statement"))
            && statement.starts_with("CREATE UNIQUE INDEX ")
        {
            records.push(UniqueIndexRecord {
                schema,
                table,
                index_name: view_name[DROPPED_INDEX_PREFIX.len()..].to_owned(),
                statement,
                rebuild_comment: get_column("rebuild_comment"),
            });
        }
    }
    Ok(records)
}

/// The record of a UNIQUE index of one of `tables`.
pub fn find_record(
    connection: &Connection,
    tables: &[TableName],
) -> EngineResult<Option<UniqueIndexRecord>> {
    if tables.is_empty() {
        return Ok(None);
    }
    let catalog = connection.get_catalog();
    Ok((list_records(connection)?.into_iter())
        .find(|record| tables.contains(&TableName::new(catalog, &record.schema, &record.table))))
}

/// Refuses a write that may add keys to `tables`, if one of them has lost a UNIQUE index.
pub fn check_unique_indexes(connection: &Connection, tables: &[TableName]) -> EngineResult<()> {
    let Some(record) = find_record(connection, tables)? else {
        return Ok(());
    };
    let view = record.format_view_name();
    let rebuild_advice = match record.rebuild_comment {
        Some(_) => "Each start of a gateway tries to build the index again, and logs the error. ",
        None => "",
    };
    Err(EngineError::invalid(format!(
        "table {}.{} accepts only deletes, because the gateway had to drop its UNIQUE index {}: the view {view} has the statement and the cause. {rebuild_advice}To write without that index, or to replace it, run DROP VIEW {view}",
        record.schema, record.table, record.index_name
    )))
}

/// Runs `definition`, and drops the records of those of `tables` that it has dropped or replaced.
/// Call it in a transaction.
pub fn run_definition(
    connection: &Connection,
    tables: &[TableName],
    definition: impl FnOnce() -> EngineResult<()>,
) -> EngineResult<()> {
    if find_record(connection, tables)?.is_none() {
        return definition();
    }
    // An ALTER keeps the id.
    let find_table_id = |record: &UniqueIndexRecord| {
        let sql = "SELECT table_oid::VARCHAR FROM system.main.duckdb_tables()
            WHERE database_name = $1 AND schema_name = $2 AND table_name = $3";
        connection.query_value(
            sql,
            &[connection.get_catalog(), &record.schema, &record.table],
        )
    };
    let mut table_ids = BTreeMap::new();
    for record in list_records(connection)? {
        table_ids.insert(record.format_view_name(), find_table_id(&record)?);
    }
    definition()?;
    for record in list_records(connection)? {
        let view = record.format_view_name();
        if table_ids.get(&view) != Some(&find_table_id(&record)?) {
            let catalog = quote_identifier(connection.get_catalog());
            connection.run(&format!("DROP VIEW {catalog}.{view}"))?;
        }
    }
    Ok(())
}

/// Refuses a client's definition of a record, whose statement a start would run.
pub fn check_view_name(name: &str) -> EngineResult<()> {
    if name.to_ascii_lowercase().starts_with(DROPPED_INDEX_PREFIX) {
        return Err(EngineError::denied(format!(
            "clients may not create or alter the view {name}: names that start with {DROPPED_INDEX_PREFIX} are reserved"
        )));
    }
    Ok(())
}
