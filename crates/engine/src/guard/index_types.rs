//! Refuses the statements after which [`crate::writer::indexes`] could not bind an index as it was created.

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::references::normalize_name;
use crate::catalog::entries::list_entries;
use crate::catalog::{
    CATALOG_FILTER, INDEXED_TABLES_SQL, create_table_name, get_items, get_path, get_plan,
    query_catalog,
};
use crate::duckdb::Connection;
use crate::sql::TokenCursor;
use crate::writer::index_listing::{has_index, list_index_types};
use crate::writer::indexes::is_table_restore;
use crate::writer::indexes::keys::{
    find_connection_function, find_unstable_conversion, list_column_names, list_nodes,
};

/// `node` is the plan of a CREATE INDEX. An index of a restored table is accepted: its connection has
/// the default time zone, stays open, and runs nothing else.
pub fn check_index_keys(connection: &Connection, node: &Value) -> EngineResult<()> {
    let keys = &node["unbound_expressions"];
    let message = if let Some(function) = find_connection_function(keys) {
        format!(
            "an index cannot use this call of {function}(): DuckDB cannot compute it in a commit"
        )
    } else if let Some(conversion) = find_unstable_conversion(keys) {
        format!(
            "an index cannot use {conversion}: DuckDB computes its keys with the connection that created the index, and in that connection's time zone"
        )
    } else {
        return Ok(());
    };
    if node["info"]["on_conflict"] == "IGNORE_ON_CONFLICT"
        && let Some(name) = create_table_name(&get_path(&node["info"]))
        && has_index(connection, &name)?
    {
        return Ok(());
    }
    if find_connection_function(keys).is_none() && is_table_restore(connection)? {
        return Ok(());
    }
    Err(EngineError::invalid(format!(
        "{message}; store the value in a column, and index that"
    )))
}

/// `sql` defines an index on a table that its transaction has updated. DuckDB refuses that for a plain
/// column, but indexes the old fields of a STRUCT, and then fails fatally at a delete.
pub fn check_index_after_update(connection: &Connection, sql: &str) -> EngineResult<()> {
    let plan = get_plan(connection, sql)?.unwrap_or_default();
    let reads_struct = list_nodes(&plan["unbound_expressions"]).iter().any(|node| {
        node["type"] == "BOUND_COLUMN_REF"
            && ["STRUCT", "TUPLE"]
                .iter()
                .any(|id| node["return_type"]["id"] == *id)
    });
    match reads_struct {
        true => Err(EngineError::invalid(
            "an index cannot use a STRUCT column of a table that its transaction has updated, because DuckDB would index the old values: commit the update first",
        )),
        false => Ok(()),
    }
}

/// Refuses an ADD COLUMN whose name an index of the table uses for something else.
pub fn check_added_column(connection: &Connection, cursor: &TokenCursor) -> EngineResult<()> {
    let Some(target) = cursor.find_target(0).filter(|target| {
        cursor.is_at(0, &["alter", "table"]) && cursor.is_at(target.name_range.end, &["add"])
    }) else {
        return Ok(());
    };
    let start = cursor.skip(target.name_range.end + 1, &["column"]);
    let start = cursor.skip(start, &["if", "not", "exists"]);
    let (Some(path), Some(token)) = (connection.find_table(&target.reference)?, cursor.get(start))
    else {
        return Ok(());
    };
    let sql = format!("SELECT 1 FROM {INDEXED_TABLES_SQL} {CATALOG_FILTER}");
    if path[0] != connection.get_catalog() || query_catalog(connection, &sql, &path)?.is_empty() {
        return Ok(());
    }
    super::literals::check_name_is_plain(cursor, start..start + 1)?;
    let column = normalize_name(token.text);
    let is_column = |name: &str| normalize_name(name) == column;
    let definition = crate::catalog::read_definition(connection, &path)?;
    if definition
        .columns
        .iter()
        .any(|other| is_column(&other.name))
    {
        return Ok(());
    }
    for index in list_entries(connection, &["INDEX_ENTRY"])? {
        if index["table"] == *path[2]
            && get_path(&index).get(1) == Some(&&*path[1])
            && list_column_names(&index, &path[0])
                .into_iter()
                .any(is_column)
        {
            return Err(EngineError::invalid(format!(
                "table {} cannot get the column {}: after a restart, that name in its index {} would mean the new column; drop the index first",
                path[2], token.text, index["name"]
            )));
        }
    }
    Ok(())
}

/// `info` is that of the plan of a CREATE INDEX.
pub fn check_index_types(connection: &Connection, info: &Value) -> EngineResult<()> {
    let names = list_type_names(&info["parsed_expressions"]);
    let (&[catalog, schema, _], Some(table)) = (&get_path(info)[..], info["table"].as_str()) else {
        return Ok(());
    };
    if names.is_empty() || TableName::new(catalog, schema, table).is_temporary() {
        return Ok(());
    }
    let sql = "SELECT type_name FROM system.main.duckdb_types() WHERE database_name = 'temp' AND NOT internal";
    for [name] in connection.query_strings(sql, &[])? {
        if names.iter().any(|other| other.eq_ignore_ascii_case(&name)) {
            return Err(EngineError::invalid(format!(
                "an index cannot name {name}, which is a temporary type: the index would outlive it"
            )));
        }
    }
    let mut types = list_index_types(connection, &[catalog, schema, table])?;
    let entries = get_items(&info["dependencies"]["set"])
        .iter()
        .map(|item| &item["entry"]);
    for entry in entries.filter(|entry| entry["type"] == "TYPE_ENTRY") {
        let [schema, name] = [&entry["schema_path"][0], &entry["name"]]
            .map(|part| part.as_str().unwrap_or_default().to_owned());
        let is_ambiguous = |[other_schema, other_name]: &&[String; 2]| {
            other_name.eq_ignore_ascii_case(&name) && !other_schema.eq_ignore_ascii_case(&schema)
        };
        if let Some([other_schema, _]) = types.iter().find(is_ambiguous) {
            return Err(EngineError::invalid(format!(
                "the indexes of table {table} cannot use both {schema}.{name} and {other_schema}.{name}: DuckDB binds them together, by name"
            )));
        }
        types.push([schema, name]);
    }
    Ok(())
}

fn list_type_names(node: &Value) -> Vec<&str> {
    let fields = node.as_object().into_iter().flat_map(|map| map.values());
    let nested_names = fields.chain(get_items(node)).flat_map(list_type_names);
    node["type_name"]
        .as_str()
        .into_iter()
        .chain(nested_names)
        .collect()
}
