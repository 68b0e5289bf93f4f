//! Limits the depth of stored types. Named types let short statements build any depth, and every
//! engine that opens the database needs memory in proportion to its square.

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::{get_items, get_plan};
use crate::duckdb::Connection;

const MAX_TYPE_DEPTH: usize = 100;

/// `node` is a part of a plan.
pub fn check_type_depth(node: &Value) -> EngineResult<()> {
    match measure_type_depth(node) {
        0..=MAX_TYPE_DEPTH => Ok(()),
        depth => Err(EngineError::invalid(format!(
            "a stored type may have at most {MAX_TYPE_DEPTH} nested levels, but this one has {depth}"
        ))),
    }
}

/// For a statement without a plan. Call it after that has created or altered `table`, before the commit.
pub fn check_column_depth(connection: &Connection, table: &TableName) -> EngineResult<()> {
    let plan = get_plan(connection, &format!("FROM {}", table.to_sql()))?;
    plan.as_ref().map_or(Ok(()), check_type_depth)
}

fn measure_type_depth(node: &Value) -> usize {
    let fields = node.as_object().into_iter().flat_map(|map| map.values());
    let nested_depths = fields.chain(get_items(node)).map(measure_type_depth);
    let is_nested_type = node.get("child_type").or(node.get("child_types")).is_some();
    nested_depths.max().unwrap_or(0) + usize::from(is_nested_type)
}
