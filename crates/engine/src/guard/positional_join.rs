//! Refuses a POSITIONAL JOIN whose left input is a partitioned table in its stored order.
//!
//! DuckDB streams the branches of a UNION ALL into that input in any order. It stores the right input
//! first, in order.

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::{get_items, get_path};

pub fn check_positional_joins(plan: &Value) -> EngineResult<()> {
    let mut operators = vec![plan];
    let mut index = 0;
    while let Some(&operator) = operators.get(index) {
        operators.extend(get_items(&operator["children"]));
        index += 1;
    }
    let table = (operators.iter())
        .filter(|operator| operator["type"] == "LOGICAL_POSITIONAL_JOIN")
        .find_map(|join| find_streamed_table(&join["children"][0], &operators, false));
    table.map_or(Ok(()), |table| Err(create_positional_join_error(table)))
}

pub fn create_unplanned_join_error(table: &str) -> EngineError {
    EngineError::invalid(format!(
        "table {table} is partitioned, and DuckDB gives no plan that shows whether POSITIONAL JOIN reads it in order: cast the parameters, or give the PIVOT an IN list"
    ))
}

fn create_positional_join_error(table: &str) -> EngineError {
    EngineError::invalid(format!(
        "table {table} is partitioned, so POSITIONAL JOIN would read its rows in no defined order: make it the right input, sort it in a subquery, or join on a key"
    ))
}

/// A table whose partitions reach `node` through a union, and through no operator that orders rows.
fn find_streamed_table<'a>(
    node: &'a Value,
    operators: &[&'a Value],
    is_in_union: bool,
) -> Option<&'a str> {
    let find_in = |child| find_streamed_table(child, operators, is_in_union);
    let is_sorting = |window: &Value| window.get("orders").or(window.get("partitions")).is_some();
    match node["type"].as_str()?.trim_start_matches("LOGICAL_") {
        "GET" if is_in_union => {
            let name = get_path(&node["function_data"]).pop()?;
            name.split_once(PARTITION_INFIX).map(|(stem, _)| stem)
        }
        "UNION" => (get_items(&node["children"]).iter())
            .find_map(|child| find_streamed_table(child, operators, true)),
        "CTE_REF" => (operators.iter())
            .filter(|other| {
                other["type"] == "LOGICAL_MATERIALIZED_CTE"
                    && other["table_index"] == node["cte_index"]
            })
            .find_map(|other| find_in(&other["children"][0])),
        "MATERIALIZED_CTE" => find_in(&node["children"][1]),
        "WINDOW" if get_items(&node["expressions"]).iter().any(is_sorting) => None,
        "FILTER" | "PROJECTION" | "SECURE_VIEW" | "UNNEST" | "WINDOW" => {
            find_in(&node["children"][0])
        }
        _ => None,
    }
}
