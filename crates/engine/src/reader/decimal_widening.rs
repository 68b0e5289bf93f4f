//! Gives the operands that share a type more decimal places, in a query's syntax tree.
//!
//! DuckDB's sum of two decimals has the larger scale, and fails on an overflow. So `x + 0.00` never
//! rounds, whatever the type of `x`.

use pagelayer_engine_protocol::types::EngineResult;
use serde_json::Value;

use crate::catalog::{get_items, serialize_expression};
use crate::duckdb::Connection;

/// The offset and the length of an expression in the text.
pub type Location = (u64, u64);

pub fn get_location(node: &Value) -> Option<Location> {
    let offset = (node["query_location"].as_u64()).filter(|offset| *offset != u64::MAX)?;
    Some((offset, node["query_location_length"].as_u64().unwrap_or(0)))
}

/// The groups of operands, as JSON pointers, that can have the rounded one at `location`. The cast of
/// a set operation has no location, so each column of each one is a candidate too.
pub fn list_groups(syntax: &Value, location: Option<Location>) -> Vec<Vec<String>> {
    let mut groups = Vec::new();
    visit_pointers(syntax, String::new(), &mut |node, pointer| {
        let operands = list_unified_operands(node);
        let has_location =
            |operand: &String| node.pointer(operand).and_then(get_location) == location;
        if location.is_some() && operands.iter().any(has_location) {
            groups.push(Vec::from_iter(
                operands.iter().map(|operand| format!("{pointer}{operand}")),
            ));
        }
    });
    visit_pointers(syntax, String::new(), &mut |node, pointer| {
        let mut branches = Vec::new();
        if node["type"] == "SET_OPERATION_NODE"
            && list_branches(syntax, pointer.to_owned(), &mut branches).is_some()
        {
            let first_list = branches.first().and_then(|branch| syntax.pointer(branch));
            groups.extend(
                (0..first_list.map_or(0, |list| get_items(list).len())).map(|index| {
                    Vec::from_iter(branches.iter().map(|branch| format!("{branch}/{index}")))
                }),
            );
        }
    });
    groups
}

/// Visits each object and array before its children.
fn visit_pointers(node: &Value, pointer: String, visit: &mut impl FnMut(&Value, &str)) {
    visit(node, &pointer);
    let fields = (node.as_object().into_iter().flatten()).map(|(key, child)| (key.clone(), child));
    let items =
        (get_items(node).iter().enumerate()).map(|(index, child)| (index.to_string(), child));
    for (key, child) in fields
        .chain(items)
        .filter(|(_, child)| child.is_object() || child.is_array())
    {
        visit_pointers(child, format!("{pointer}/{key}"), visit);
    }
}

/// Pointers, relative to `node`, to the operands that DuckDB casts to a common type.
fn list_unified_operands(node: &Value) -> Vec<String> {
    let list_items = |field: &str, suffix: &str| {
        let indexes = 0..get_items(&node[field]).len();
        Vec::from_iter(indexes.map(|index| format!("/{field}/{index}{suffix}")))
    };
    let name = node["function_name"].as_str().or(node["type"].as_str());
    match name.unwrap_or_default() {
        "greatest" | "least" | "list_value" => list_items("arguments", "/expression"),
        "OPERATOR_COALESCE" | "ARRAY_CONSTRUCTOR" => list_items("children", ""),
        "CASE_EXPR" => [
            list_items("case_checks", "/then_expr"),
            vec!["/else_expr".to_owned()],
        ]
        .concat(),
        _ => Vec::new(),
    }
}

/// Adds the pointer to each branch's select list. `None` if the columns have no known positions.
fn list_branches(syntax: &Value, pointer: String, branches: &mut Vec<String>) -> Option<()> {
    let node = syntax.pointer(&pointer)?;
    if node["type"] == "SELECT_NODE" {
        branches.push(format!("{pointer}/select_list"));
        return (get_items(&node["select_list"]).iter())
            .all(|item| item["class"] != "STAR")
            .then_some(());
    }
    let is_positional =
        node["type"] == "SET_OPERATION_NODE" && node["setop_type"] != "UNION_BY_NAME";
    is_positional.then_some(())?;
    (0..get_items(&node["children"]).len()).try_for_each(|index| {
        list_branches(syntax, format!("{pointer}/children/{index}"), branches)
    })
}

/// `syntax` with at least `scale` decimal places in each operand of `group`.
pub fn widen_operands(
    connection: &Connection,
    syntax: &Value,
    group: &[String],
    scale: u64,
) -> EngineResult<Value> {
    let template =
        serialize_expression(connection, &format!("a + 0.{}", "0".repeat(scale as usize)))?;
    let mut syntax = syntax.clone();
    for pointer in group {
        let Some(operand) = syntax.pointer_mut(pointer) else {
            continue;
        };
        let mut sum = template["statements"][0]["node"]["select_list"][0].clone();
        sum["alias"] = std::mem::replace(&mut operand["alias"], "".into());
        // ORDER BY may name the column.
        if let Some(name) = get_items(&operand["column_names"]).last()
            && sum["alias"] == ""
            && pointer.rsplit('/').nth(1) == Some("select_list")
        {
            sum["alias"] = name.clone();
        }
        sum["arguments"][0]["expression"] = operand.take();
        *operand = sum;
    }
    Ok(syntax)
}
