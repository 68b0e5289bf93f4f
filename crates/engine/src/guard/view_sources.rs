//! Finds what the tables of a plan do not show of views, so that a token's limit covers it.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::Guard;
use super::references::{Reference, References, normalize_name};
use super::table_names::{QuerySources, find_table_references};
use crate::catalog::entries::restore_view_statements;
use crate::catalog::{list_columns, resolve_view, serialize_query};
use crate::duckdb::Connection;
use crate::sql::TokenCursor;

impl Guard {
    fn read_sources(&self, connection: &Connection, tree: &Value) -> EngineResult<QuerySources> {
        QuerySources::read(connection, tree, |name| {
            !self.scanner.is_builtin(name) && self.has_macro(name)
        })
    }

    /// The views that the statement in `cursor` reads, and that hold rows themselves: they name no
    /// table, or have a VALUES list. `references` are the statement's direct ones.
    pub(super) fn list_constant_views(
        &self,
        connection: &Connection,
        cursor: &TokenCursor,
        references: &References,
    ) -> EngineResult<Vec<TableName>> {
        let reached = self.expand_shared(connection, references)?;
        let reads_no_rows = cursor.is_any_at(0, &["alter", "comment", "drop"])
            || (cursor.is_at(0, &["create"])
                && cursor.is_any_at(cursor.find_object_type(), &["view", "macro", "function"]));
        if reads_no_rows || !reached.has_view() {
            return Ok(Vec::new());
        }
        let sql = "SELECT database_name, schema_name, view_name, sql FROM system.main.duckdb_views() WHERE NOT internal";
        let mut candidates = BTreeMap::new();
        for [catalog, schema, name, mut sql] in connection.query_strings(sql, &[])? {
            let key = Reference::View(normalize_name(&schema), normalize_name(&name));
            if reached.has(&key) && !sql.contains(PARTITION_INFIX) {
                let view = TableName::new(&catalog, &schema, &name);
                if sql.is_empty() {
                    sql = restore_view_statements(connection)?
                        .remove(&[schema, name])
                        .unwrap_or_default();
                }
                candidates.insert(view, sql);
            }
        }
        // Each has the view that names it, if one does.
        let mut pending: Vec<(TableReference, Option<TableName>)> =
            match self.list_sources(connection, cursor, references, &reached)? {
                Some(tables) => tables.into_iter().map(|table| (table, None)).collect(),
                None => candidates
                    .keys()
                    .map(|view| (view.to_reference(), None))
                    .collect(),
            };
        let mut views = Vec::new();
        while let Some((table, parent)) = pending.pop() {
            if !(candidates.keys()).any(|view| view.name.eq_ignore_ascii_case(&table.name)) {
                continue;
            }
            let view = resolve_source(connection, &table, parent.as_ref())?;
            let Some((view, sql)) = view.and_then(|view| candidates.remove_entry(&view)) else {
                continue;
            };
            let definition = TokenCursor::new(connection, &sql)?;
            let query = definition.get_suffix(definition.find_clause(0, &["as"]).unwrap_or(0) + 1);
            let sources = self.read_sources(
                connection,
                &serialize_query(connection, query)?.unwrap_or_default(),
            )?;
            pending.extend(
                sources
                    .list_tables()
                    .map(|table| (table, Some(view.clone()))),
            );
            if !view.is_temporary() && (sources.paths.is_empty() || sources.has_values_list) {
                views.push(view);
            }
        }
        Ok(views)
    }

    /// The statement's references that may be views, also those in macros. `None` if they are unknown.
    fn list_sources(
        &self,
        connection: &Connection,
        cursor: &TokenCursor,
        references: &References,
        reached: &References,
    ) -> EngineResult<Option<Vec<TableReference>>> {
        if reached.has(&Reference::Description) || reached.has(&Reference::ComputedTable) {
            return Ok(None);
        }
        let query = cursor
            .find_source_query()
            .filter(|query| query.target.is_some());
        if let Some(tree) = serialize_query(
            connection,
            query.as_ref().map_or(cursor.sql, |query| &query.sql),
        )? {
            return Ok(Some(
                self.read_sources(connection, &tree)?
                    .list_tables()
                    .collect(),
            ));
        }
        let (mut tables, mut calls) = (Vec::new(), Vec::new());
        for reference in &references.0 {
            match reference {
                Reference::Call(name) => calls.push(serde_json::json!({ "function_name": name })),
                Reference::Name(name) if reached.has_view_named(name) => {
                    match find_table_references(connection, cursor, references, name)? {
                        Some(found) => tables.extend(found),
                        None => return Ok(None),
                    }
                }
                _ => {}
            }
        }
        tables.extend(
            self.read_sources(connection, &Value::Array(calls))?
                .list_tables(),
        );
        Ok(Some(tables))
    }

    /// The tables that the names without a schema in a stored view can come to mean. DuckDB searches
    /// the view's schema, then its reader's search path, and then `main`.
    pub(super) fn list_fallback_tables(
        &self,
        connection: &Connection,
        query: &Value,
    ) -> EngineResult<Vec<TableName>> {
        let catalog = connection.get_catalog();
        let paths = self.read_sources(connection, query)?.paths;
        let names = Vec::from_iter(paths.iter().filter_map(|path| match &path[..] {
            [name] => Some(name),
            [qualifier, name] if qualifier.eq_ignore_ascii_case(catalog) => Some(name),
            _ => None,
        }));
        if names.is_empty() {
            return Ok(Vec::new());
        }
        let mut tables = Vec::from_iter(
            names
                .iter()
                .map(|name| TableName::new(catalog, "main", name)),
        );
        let sql = "SELECT schema_name, table_name FROM system.main.duckdb_tables() WHERE NOT temporary
            UNION ALL SELECT schema_name, view_name FROM system.main.duckdb_views() WHERE NOT internal AND NOT temporary";
        for [schema, name] in connection.query_strings(sql, &[])? {
            if names.iter().any(|other| other.eq_ignore_ascii_case(&name)) {
                tables.push(TableName::new(catalog, &schema, &name));
            }
        }
        Ok(tables)
    }
}

/// The table or view that `table` means, in the view `parent` or in a statement.
fn resolve_source(
    connection: &Connection,
    table: &TableReference,
    parent: Option<&TableName>,
) -> EngineResult<Option<TableName>> {
    if let Some(parent) = parent.filter(|_| table.schema.is_none()) {
        let neighbor = TableName::new(&parent.catalog, &parent.schema, &table.name);
        if !list_columns(connection, &neighbor)?.is_empty() {
            return Ok(Some(neighbor));
        }
    }
    resolve_view(connection, table)
}
