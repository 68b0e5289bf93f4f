//! Describes a table that has only columns, in a time that does not grow with the catalog.
//!
//! DuckDB's catalog functions visit every table of a schema, whatever their filter. So the columns
//! come from `pragma_table_info`, and the constraints and indexes from the plan of an UPDATE.
//!
//! - A result equals that of [`super::read_definition`], except that it may omit an uncommitted
//!   index of a table with a list. Any doubt gives no result.
//! - No trigger is bound, because that can advance a sequence.

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;
use parking_lot::Mutex;

use super::{CATALOG_FILTER, INDEXED_TABLES_SQL, get_items, get_plan, query_catalog};
use crate::duckdb::Connection;

#[derive(Default)]
pub struct PlainTables {
    /// A catalog version, and its tables with a trigger. Listing them visits every table.
    trigger_tables: Mutex<Option<(u64, BTreeSet<TableName>)>>,
}

impl PlainTables {
    /// `None` unless the table at `path` is known to be stored, and to have only columns. Call it in
    /// a transaction of its own, which an ignored error may abort. `version` is that of the
    /// transaction's catalog, if it is known.
    pub fn read_definition(
        &self,
        connection: &Connection,
        path: &[String],
        version: Option<u64>,
    ) -> EngineResult<Option<TableDefinition>> {
        let name = TableName::new(&path[0], &path[1], &path[2]);
        if name.is_temporary() {
            return Ok(None);
        }
        let columns = match self.has_triggers(connection, &name, version) {
            Ok(false) => read_columns(connection, path, &name),
            result => result.map(|_| None),
        };
        match columns {
            Err(error) if error.is_fatal() || error.kind == EngineErrorKind::Interrupted => {
                Err(error)
            }
            columns => Ok((columns.ok().flatten()).map(|list| TableDefinition::new(name, list))),
        }
    }

    fn has_triggers(
        &self,
        connection: &Connection,
        table: &TableName,
        version: Option<u64>,
    ) -> EngineResult<bool> {
        // Concurrent callers with one version wait for one listing.
        let mut cached = version.map(|_| self.trigger_tables.lock());
        if let Some(Some((cached_version, tables))) = cached.as_deref()
            && Some(*cached_version) == version
        {
            return Ok(tables.contains(table));
        }
        let sql =
            "SELECT database_name, schema_name, table_name FROM system.main.duckdb_triggers()";
        let rows = connection.query_strings(sql, &[])?;
        let tables = BTreeSet::from_iter(
            (rows.iter()).map(|[catalog, schema, name]| TableName::new(catalog, schema, name)),
        );
        let has_triggers = tables.contains(table);
        if let Some(cached) = &mut cached {
            **cached = version.map(|version| (version, tables));
        }
        Ok(has_triggers)
    }
}

/// `None` if the table may have a generated column, an index, or a constraint other than NOT NULL.
fn read_columns(
    connection: &Connection,
    path: &[String],
    table: &TableName,
) -> EngineResult<Option<Vec<ColumnDescription>>> {
    // The function's parser of names has no escape for a quote.
    if path.iter().any(|part| part.contains('"')) {
        return Ok(None);
    }
    let sql = format!(
        "SELECT name, type, \"notnull\", dflt_value FROM system.main.pragma_table_info({})",
        quote_string(&table.to_sql())
    );
    let rows = connection.query_text(&sql, &[])?.into_iter();
    let columns = Vec::from_iter(rows.map(|mut row| ColumnDescription {
        name: row[0].take().unwrap_or_default(),
        duckdb_type: row[1].take().unwrap_or_default(),
        is_nullable: row[2].as_deref() == Some("false"),
        default_expression: row[3].take(),
    }));
    let assignments =
        (columns.iter()).map(|column| format!("{} = NULL", quote_identifier(&column.name)));
    let assignments = Vec::from_iter(assignments).join(", ");
    // A view or a generated column fails to bind.
    let sql = format!("UPDATE {} SET {assignments}", table.to_sql());
    let Some(plan) = get_plan(connection, &sql)? else {
        return Ok(None);
    };
    let constraints = get_items(&plan["table_info"]["constraints"]);
    let has_list = (columns.iter()).any(|column| column.duckdb_type.contains('['));
    let is_plain = plan["type"] == "LOGICAL_UPDATE"
        && (constraints.iter()).all(|constraint| constraint["type"] == "NOT_NULL")
        // DuckDB sets it for an indexed column, and for a type with a list or an array.
        && !(plan["update_is_del_and_insert"] == true && (!has_list || may_have_index(connection, path)?));
    Ok(is_plain.then_some(columns))
}

fn may_have_index(connection: &Connection, path: &[String]) -> EngineResult<bool> {
    // It can name the wrong table (`index_listing.rs`), but not the wrong schema.
    let sql = "SELECT 1 FROM system.main.duckdb_indexes()
        WHERE database_name = $1 AND schema_name = $2 LIMIT 1";
    if !connection.has_rows(sql, &[&path[0], &path[1]])? {
        return Ok(false);
    }
    let sql = format!("SELECT 1 FROM {INDEXED_TABLES_SQL} {CATALOG_FILTER}");
    Ok(!query_catalog(connection, &sql, path)?.is_empty())
}
