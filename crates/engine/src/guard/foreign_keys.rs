//! Refuses a write that DuckDB would check against an unrelated table.
//!
//! A foreign key is stored in both tables, by name. RENAME of the referencing table leaves its old name
//! in the referenced one. If another table takes that name, the check is an internal error.

use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::{create_table_name, get_items, get_path, get_plan};
use crate::duckdb::Connection;

const SELF_REFERENCE: &str = "FK_TYPE_SELF_REFERENCE_TABLE";

/// `node` is the operator of an INSERT, UPDATE, DELETE or MERGE. Returns the tables with a foreign key
/// to keys that it may delete.
pub fn check_referencing_tables(
    connection: &Connection,
    node: &Value,
) -> EngineResult<Vec<TableName>> {
    let mut referencing_tables = Vec::new();
    let Some(table) = create_table_name(&get_path(&node["table_info"])) else {
        return Ok(referencing_tables);
    };
    let actions = (get_items(&node["actions"]).iter()).flat_map(|entry| get_items(&entry["value"]));
    let deleting_actions = Vec::from_iter(actions.chain([node]).filter(|action| {
        action["type"] == "LOGICAL_DELETE"
            || action["update_is_del_and_insert"] == true
            || action["action_type"] == "MERGE_DELETE"
    }));
    let deletes_rows = !deleting_actions.is_empty();
    for constraint in get_items(&node["table_info"]["constraints"]) {
        let is_self_reference = constraint["fk_type"] == SELF_REFERENCE;
        let is_checked = match is_self_reference {
            true => deletes_rows || node["type"] != "LOGICAL_UPDATE",
            false => deletes_rows && constraint["fk_type"] == "FK_TYPE_PRIMARY_KEY_TABLE",
        };
        let name = constraint["table"].as_str().unwrap_or_default();
        let other = TableName::new(&table.catalog, &table.schema, name);
        let keeps_keys = !is_self_reference
            && (deleting_actions.iter()).all(|action| {
                (get_items(&constraint["pk_keys"]).iter())
                    .all(|key| keeps_column(node, action, key))
            });
        if is_checked && deletes_rows && !keeps_keys {
            referencing_tables.push(if is_self_reference {
                table.clone()
            } else {
                other.clone()
            });
        }
        if !is_checked || other == table {
            continue;
        }
        // DuckDB reports a missing table.
        let Some(plan) = get_plan(connection, &format!("DELETE FROM {}", other.to_sql()))? else {
            continue;
        };
        let parent = if is_self_reference { name } else { &table.name };
        let is_counterpart = |key: &Value| {
            key["fk_keys"] == constraint["fk_keys"]
                && key["pk_keys"] == constraint["pk_keys"]
                && key["table"]
                    .as_str()
                    .is_some_and(|name| name.eq_ignore_ascii_case(parent))
        };
        let keys = find_table_info(&plan, &other).map(|info| get_items(&info["constraints"]));
        if keys.is_some_and(|keys| !keys.iter().any(is_counterpart)) {
            return Err(EngineError::invalid(format!(
                "table {table} is referenced by a table that was renamed from {name}, and DuckDB would check this write against the table that now has that name: rename the referencing table back, or copy {table} to a new table"
            )));
        }
    }
    Ok(referencing_tables)
}

/// Whether `action` of `node` is an update that inserts each deleted row again with its value of `column`.
///
/// DuckDB appends the unassigned columns to the update's, and scans them directly before the row id.
/// Unlike a statement's references, theirs have no alias.
fn keeps_column(node: &Value, action: &Value, column: &Value) -> bool {
    let get_index = |reference: &Value| {
        (reference["expression_class"] == "BOUND_REF")
            .then(|| reference["index"].as_u64().unwrap_or(0))
    };
    let (columns, projection) = (get_items(&action["columns"]), &node["children"][0]);
    let is_kept = || {
        let position = columns.iter().position(|other| other == column)?;
        let inputs = get_items(&projection["expressions"]);
        let input = inputs.get(get_index(&action["expressions"][position])? as usize)?;
        let row_id_index = get_index(inputs.last().filter(|input| input["alias"] == "rowid")?)?;
        let has_alias = input["alias"]
            .as_str()
            .is_some_and(|alias| !alias.is_empty());
        Some(!has_alias && get_index(input)? + (columns.len() - position) as u64 == row_id_index)
    };
    action["update_is_del_and_insert"] == true
        && projection["type"] == "LOGICAL_PROJECTION"
        && is_kept() == Some(true)
}

/// With a trigger, the operator that writes to `table` is not the root.
pub fn find_table_info<'a>(node: &'a Value, table: &TableName) -> Option<&'a Value> {
    match create_table_name(&get_path(&node["table_info"])).as_ref() == Some(table) {
        true => Some(&node["table_info"]),
        false => {
            (get_items(&node["children"]).iter()).find_map(|child| find_table_info(child, table))
        }
    }
}
