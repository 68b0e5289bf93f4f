//! Computes [`StatementAnalysis::binding_hash`], which shows whether a search path changes a write.

use pagelayer_core::Checksum;
use pagelayer_engine_protocol::types::*;

use super::plan::Inspector;
use super::references::References;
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
