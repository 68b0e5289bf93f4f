//! Finds what the tables of a plan do not show of views, so that a token's limit covers it.

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::Guard;
use super::references::{Reference, References, normalize_name};
use super::table_names::{QuerySources, find_table_references};
use crate::catalog::entries::restore_view_statements;
use crate::catalog::{resolve_view, serialize_query};
use crate::duckdb::Connection;
use crate::sql::TokenCursor;

impl Guard {
    fn read_sources(&self, connection: &Connection, tree: &Value) -> EngineResult<QuerySources> {
        QuerySources::read(connection, tree, |name| {
            !self.scanner.is_builtin(name) && self.has_macro(name)
        })
    }

    /// The views that the statement in `cursor` may read, and that hold rows themselves: they name no
    /// table, or have a VALUES list. `references` are the statement's direct ones.
    pub(super) fn list_constant_views(
        &self,
        connection: &Connection,
        cursor: &TokenCursor,
        references: &References,
    ) -> EngineResult<Vec<TableName>> {
        let reached = self.expand_shared(connection, references)?;
        if !reached.has_view() {
            return Ok(Vec::new());
        }
        let references = references
            .remove_other_words(connection, cursor, |name| reached.has_view_named(name))?;
        let reached = self.expand_shared(connection, &references)?;
        let sql = "SELECT database_name, schema_name, view_name, sql FROM system.main.duckdb_views() WHERE NOT internal AND NOT temporary";
        let mut views = Vec::new();
        for [catalog, schema, name, mut sql] in connection.query_strings(sql, &[])? {
            let key = Reference::View(normalize_name(&schema), normalize_name(&name));
            if !reached.has(&key) || sql.contains(PARTITION_INFIX) {
                continue;
            }
            let view = TableName::new(&catalog, &schema, &name);
            if sql.is_empty() {
                sql = restore_view_statements(connection)?
                    .remove(&[schema, name])
                    .unwrap_or_default();
            }
            let definition = TokenCursor::new(connection, &sql)?;
            let query = definition.get_suffix(definition.find_clause(0, &["as"]).unwrap_or(0) + 1);
            let sources = self.read_sources(
                connection,
                &serialize_query(connection, query)?.unwrap_or_default(),
            )?;
            if (sources.paths.is_empty() || sources.has_values_list)
                && self.may_read_view(connection, cursor, &references, &view)?
            {
                views.push(view);
            }
        }
        Ok(views)
    }

    /// False if the statement's only uses of the name of `view` are other objects.
    fn may_read_view(
        &self,
        connection: &Connection,
        cursor: &TokenCursor,
        references: &References,
        view: &TableName,
    ) -> EngineResult<bool> {
        let name = normalize_name(&view.name);
        let Some(mut tables) = find_table_references(connection, cursor, references, &name)? else {
            return Ok(true);
        };
        let query = cursor
            .find_source_query()
            .filter(|query| query.target.is_some());
        if let Some(tree) = serialize_query(
            connection,
            query.as_ref().map_or(cursor.sql, |query| &query.sql),
        )? {
            let paths = self.read_sources(connection, &tree)?.paths;
            let is_stored = paths
                .iter()
                .any(|path| matches!(&path[..], [other] if normalize_name(other) == name));
            tables.retain(|table| table.schema.is_some() || is_stored);
        }
        let mut others = references.clone();
        others.demote_name(&name);
        for table in &tables {
            match resolve_view(connection, table)? {
                Some(other) if other == *view => return Ok(true),
                // A view of this name in another schema may read `view`.
                Some(other) => others
                    .0
                    .insert(Reference::View(normalize_name(&other.schema), name.clone())),
                None => false,
            };
        }
        let key = Reference::View(normalize_name(&view.schema), name.clone());
        let reached = self.expand_shared(connection, &others)?;
        Ok(reached.has(&key))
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
