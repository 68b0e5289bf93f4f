//! Reads stored definitions that DuckDB's catalog functions omit or abbreviate.
//!
//! `duckdb_views()` has no text for a view that a relation API of DuckDB 1.5 or earlier created, and
//! `duckdb_indexes()` removes the table's name from a field access. The plan of COPY FROM DATABASE
//! has the syntax trees of both. Its cost grows with the whole catalog.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::{get_items, get_path};
use crate::duckdb::{Connection, Instance};

/// The CREATE statement of each stored view that has no text, by schema and name. It omits a view
/// whose query has no SQL spelling, such as one on a Python object.
pub fn restore_view_statements(
    connection: &Connection,
) -> EngineResult<BTreeMap<[String; 2], String>> {
    let mut statements = BTreeMap::new();
    let formatter = QueryFormatter::new()?;
    for entry in list_entries(connection, &["VIEW_ENTRY"])? {
        let (true, &[.., schema, name]) = (entry["sql"] == "", &get_path(&entry)[..]) else {
            continue;
        };
        let Ok(query) = formatter.format_query(&entry["query"]) else {
            continue;
        };
        let aliases = (get_items(&entry["aliases"]).iter()).filter_map(Value::as_str);
        let aliases = match Vec::from_iter(aliases.map(quote_identifier)).join(", ") {
            aliases if aliases.is_empty() => aliases,
            aliases => format!(" ({aliases})"),
        };
        let path = [schema, name].map(quote_identifier).join(".");
        let statement = format!("CREATE VIEW {path}{aliases} AS {query}");
        statements.insert([schema, name].map(str::to_owned), statement);
    }
    Ok(statements)
}

/// The serialized `CreateInfo` of each stored object of `entry_types`, such as `INDEX_ENTRY`.
pub fn list_entries(connection: &Connection, entry_types: &[&str]) -> EngineResult<Vec<Value>> {
    let sql = "SELECT entry::VARCHAR FROM (
            SELECT unnest(system.main.json_extract(system.main.json_serialize_plan($1::VARCHAR), '$.plans[0].info.entries[*]')) AS entry
        ) WHERE system.main.json_extract_string(entry, '$.type') IN (SELECT unnest(system.main.string_split($2, ',')))";
    let catalog = quote_identifier(connection.get_catalog());
    let statement = format!("COPY FROM DATABASE {catalog} TO temp (SCHEMA)");
    let rows = connection.query_strings(sql, &[&statement, &entry_types.join(",")])?;
    Ok(Vec::from_iter(
        rows.iter().filter_map(|[text]| super::parse_json(text)),
    ))
}

/// Converts syntax trees to SQL. It has its own instance, because an error aborts the transaction.
pub struct QueryFormatter {
    connection: Connection,
    _instance: Instance,
}

impl QueryFormatter {
    pub fn new() -> EngineResult<Self> {
        let options = [
            ("threads", "1"),
            ("async_threads", "0"),
            ("autoload_known_extensions", "false"),
            ("disable_database_invalidation", "true"),
        ];
        let mut instance = Instance::create(&options.map(|(name, value)| (name, value.into())))?;
        instance.attach("memory", ":memory:", &[])?;
        Ok(Self {
            connection: instance.connect()?,
            _instance: instance,
        })
    }

    fn format_query(&self, statement: &Value) -> EngineResult<String> {
        let tree = format!(r#"{{"statements":[{statement}]}}"#);
        let sql = "SELECT json_deserialize_sql(?::VARCHAR::JSON)";
        Ok((self.connection.query_value(sql, &[&tree])?).unwrap_or_default())
    }

    pub fn format_expression(&self, expression: &Value) -> EngineResult<String> {
        let mut tree = super::serialize_expression(&self.connection, "1")?;
        let statement = &mut tree["statements"][0];
        statement["node"]["select_list"][0] = expression.clone();
        let query = self.format_query(statement)?;
        Ok(query.trim_start_matches("SELECT ").to_owned())
    }
}
