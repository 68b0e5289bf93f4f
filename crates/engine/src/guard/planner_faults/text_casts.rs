//! Counts the casts of nested values to text in a front end's probe.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::text_casts::TextCast;
use pagelayer_engine_protocol::types::EngineResult;
use serde_json::Value;

use super::bound_plan::Planner;
use crate::catalog::{get_items, get_type, visit_nodes};
use crate::duckdb::Connection;
use crate::guard::ApprovedStatement;
use crate::writer::partition::PartitionStatement;

/// Returns the metadata for the parameter schema of `sql`, which is empty without a plan.
pub fn count_text_casts(
    connection: &Connection,
    approved: &ApprovedStatement,
    sql: &str,
    is_in_transaction: bool,
) -> EngineResult<BTreeMap<String, String>> {
    let planner = Planner {
        connection,
        parameters: None,
        names_sequence_function: approved.names_sequence_function,
        is_in_transaction,
    };
    let plan = match &approved.partition_statement {
        Some(PartitionStatement::Rewrite(rewrite)) => {
            planner.plan_statement(&rewrite.get_newest_sql())?
        }
        _ => planner.plan_statement(sql)?,
    };
    let Some(plan) = plan else {
        return Ok(BTreeMap::new());
    };
    Ok(BTreeMap::from(TextCast::ALL.map(|cast| {
        let mut cast_count = 0;
        visit_nodes(&plan.root, &mut |node| {
            if node["type"] == "OPERATOR_CAST"
                && let [operand] = get_items(&node["children"])
            {
                cast_count += count_conversions(cast, get_type(operand), get_type(node), false);
            }
        });
        (cast.get_metadata_key().to_owned(), cast_count.to_string())
    })))
}

/// The number of positions in the type `source` at which a cast to `target` is a `cast`.
fn count_conversions(cast: TextCast, source: &Value, target: &Value, is_item: bool) -> usize {
    let (sources, targets) = (list_child_types(source), list_child_types(target));
    if target["id"] == "VARCHAR" {
        let is_json = target["type_info"]["alias"] == "JSON";
        // An ENUM's labels are text, and NULL has no value.
        let is_text = matches!(source["id"].as_str(), Some("ENUM" | "NULL" | "VARCHAR"));
        return usize::from(match cast {
            TextCast::NestedToJson => is_json && !sources.is_empty(),
            TextCast::ItemToVarchar => is_item && !is_json && !is_text,
        });
    }
    let counts = (sources.iter().enumerate()).filter_map(|(index, (name, child))| {
        let named = (targets.iter())
            .find(|(other, _)| !name.is_empty() && other.eq_ignore_ascii_case(name));
        let (_, target) = named.or(targets.get(index))?;
        Some(count_conversions(cast, child, target, true))
    });
    counts.sum()
}

/// The fields of a struct with their names, or the item of a list or a map without one.
fn list_child_types(data_type: &Value) -> Vec<(&str, &Value)> {
    let details = &data_type["type_info"];
    let fields = (get_items(&details["child_types"]).iter()).map(|field| {
        (
            field["first"].as_str().unwrap_or_default(),
            &field["second"],
        )
    });
    Vec::from_iter(fields.chain(details.get("child_type").map(|item| ("", item))))
}
