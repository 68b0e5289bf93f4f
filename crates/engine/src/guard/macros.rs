//! Keeps users' macros out of index expressions and generated columns.
//!
//! DuckDB stores these expressions by function name, and binds them again under another search
//! path. With a macro in one, it can write a checkpoint that it cannot open, or an index that it
//! cannot bind.

use std::collections::BTreeSet;

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::builtins::IMPLICIT_FUNCTIONS;
use super::plan::{get_items, list_calls};
use super::references::normalize_name;
use crate::catalog::serialize_expression;
use crate::duckdb::Connection;
use crate::writer::index_listing::query_indexes;

/// `info` is that of the plan of a CREATE TABLE or CREATE INDEX.
pub fn check_stored_expressions(connection: &Connection, info: &Value) -> EngineResult<()> {
    let generated_expressions = (get_items(&info["columns"]["columns"]).iter())
        .filter(|column| column["category"] == "GENERATED")
        .map(|column| &column["expression"]);
    let expressions = Vec::from_iter(
        (get_items(&info["parsed_expressions"]).iter())
            .filter(|expression| expression["class"] != "COLUMN_REF")
            .chain(generated_expressions),
    );
    if expressions.is_empty() {
        return Ok(());
    }
    let macros = Macros::load(connection)?;
    let calls = macros.list_reached_calls(expressions)?;
    match calls.intersection(&macros.user_names).next() {
        Some(name) => Err(EngineError::invalid(format!(
            "an index or a generated column cannot call {name}(), because a macro has that name: DuckDB could write a database file that it cannot open; write the macro's expression instead"
        ))),
        None => Ok(()),
    }
}

/// Refuses a macro that would shadow a built-in function in an index or a generated column.
pub fn check_macro_name(connection: &Connection, name: &str) -> EngineResult<()> {
    let sql = "SELECT table_name, column_default FROM system.main.duckdb_columns() WHERE is_generated
        UNION ALL SELECT table_name, unnest(expressions::VARCHAR[]) FROM system.main.duckdb_indexes()";
    let (macros, name) = (Macros::load(connection)?, normalize_name(name));
    if !macros.builtins.iter().any(|(builtin, _)| *builtin == name) {
        return Ok(());
    }
    for [table, sql] in query_indexes(connection, sql)? {
        let expression = serialize_expression(connection, &sql)?;
        if macros.list_reached_calls([&expression])?.contains(&name) {
            let table = table.split(PARTITION_INFIX).next().unwrap_or_default();
            return Err(EngineError::invalid(format!(
                "a macro cannot have the name {name}: it would shadow the built-in function in an index or a generated column of table {table}"
            )));
        }
    }
    Ok(())
}

struct Macros<'a> {
    connection: &'a Connection,
    /// Of all schemas, since any of them can be on a later search path.
    user_names: BTreeSet<String>,
    /// The name of each built-in function, and its expression if it is a macro.
    builtins: Vec<(String, String)>,
}

impl<'a> Macros<'a> {
    fn load(connection: &'a Connection) -> EngineResult<Self> {
        let sql = "SELECT DISTINCT function_name, macro_definition, internal
            FROM system.main.duckdb_functions() WHERE function_type IN ('macro', 'scalar')";
        let (mut user_names, mut builtins) = (BTreeSet::new(), Vec::new());
        for [name, definition, is_internal] in connection.query_strings(sql, &[])? {
            if is_internal == "true" {
                builtins.push((normalize_name(&name), definition));
            } else {
                user_names.insert(normalize_name(&name));
            }
        }
        Ok(Self {
            connection,
            user_names,
            builtins,
        })
    }

    /// The functions that the parsed `expressions` may call, also through built-in macros.
    fn list_reached_calls<'v>(
        &self,
        expressions: impl IntoIterator<Item = &'v Value>,
    ) -> EngineResult<BTreeSet<String>> {
        let mut pending = Vec::from_iter(expressions.into_iter().flat_map(list_calls));
        pending.extend(IMPLICIT_FUNCTIONS.map(str::to_owned));
        let mut calls = BTreeSet::new();
        while let Some(call) = pending.pop() {
            if !calls.insert(call.clone()) {
                continue;
            }
            for (name, definition) in &self.builtins {
                if *name == call && !definition.is_empty() {
                    pending.extend(list_calls(&serialize_expression(
                        self.connection,
                        definition,
                    )?));
                }
            }
        }
        Ok(calls)
    }
}
