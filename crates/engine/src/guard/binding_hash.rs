//! Computes [`StatementAnalysis::binding_hash`], which shows whether a search path changes a write.

use pagelayer_core::Checksum;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::references::References;
use crate::catalog::get_path;
use crate::duckdb::Connection;
use crate::sql::TokenCursor;

/// A plan has the calls of these, and not their values.
const SEARCH_PATH_FUNCTIONS: &[&str] = &[
    "current_schema",
    "current_schemas",
    "current_setting",
    "duckdb_settings",
    "in_search_path",
];

pub fn hash_binding(text: &str) -> u64 {
    u128::from_le_bytes(Checksum::compute(text.as_bytes()).0) as u64
}

pub fn hash_plan(plan: &Value) -> u64 {
    let mut text = String::new();
    write_plan(plan, &mut text);
    hash_binding(&text)
}

/// Omits the counters of sequences, which an earlier attempt may have advanced.
fn write_plan(value: &Value, text: &mut String) {
    text.push('(');
    match value {
        Value::Object(fields) => {
            for (key, field) in fields {
                text.push_str(key);
                match key.as_str() {
                    "sequence_create_info" => text.push_str(&format!("{:?}", get_path(field))),
                    _ => write_plan(field, text),
                }
            }
        }
        Value::Array(items) => items.iter().for_each(|item| write_plan(item, text)),
        _ => text.push_str(&value.to_string()),
    }
    text.push(')');
}

/// The hash that replaces the plan's, unless the plan shows each name's object.
pub fn hash_unbound_names(
    connection: &Connection,
    cursor: &TokenCursor,
    reached: &References,
    has_plan: bool,
) -> EngineResult<Option<u64>> {
    // The plan of an ALTER has unbound expressions.
    if has_plan
        && !cursor.is_at(0, &["alter"])
        && !(SEARCH_PATH_FUNCTIONS.iter()).any(|name| reached.has_word(name))
    {
        return Ok(None);
    }
    let sql = "SELECT unnest(system.main.current_schemas(false))";
    let mut schemas = connection.query_strings::<1>(sql, &[])?.concat();
    schemas.pop_if(|schema| schema.eq_ignore_ascii_case("main"));
    Ok(Some(hash_binding(&format!("{schemas:?}"))))
}
