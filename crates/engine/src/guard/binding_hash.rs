//! Computes [`StatementAnalysis::binding_hash`], which shows whether a search path changes a write.

use pagelayer_core::Checksum;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::plan::Inspector;
use super::references::References;
use crate::catalog::get_path;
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

impl Inspector<'_> {
    /// Replaces the plan's hash by that of the search path, unless the plan shows each name's object.
    pub fn complete_binding_hash(
        &mut self,
        cursor: &TokenCursor,
        reached: &References,
    ) -> EngineResult<()> {
        // The plan of an ALTER has unbound expressions.
        let is_complete = self.has_plan
            && !cursor.is_at(0, &["alter"])
            && !(SEARCH_PATH_FUNCTIONS.iter()).any(|name| reached.has_word(name));
        if !is_complete && self.analysis.kind != StatementKind::Query {
            let sql = "SELECT unnest(system.main.current_schemas(false))";
            let mut schemas = self.connection.query_strings::<1>(sql, &[])?.concat();
            schemas.pop_if(|schema| schema.eq_ignore_ascii_case("main"));
            self.analysis.binding_hash = hash_binding(&format!("{schemas:?}"));
        }
        Ok(())
    }
}
