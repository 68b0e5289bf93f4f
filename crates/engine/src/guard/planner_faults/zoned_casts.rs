//! Finds and hides the comparisons from which DuckDB derives a wrong bound for a scan.
//!
//! For `CAST(column AS T) <= constant`, DuckDB converts the constant to the column's type, adds a
//! fixed margin, and skips the row groups beyond that. With a time zone, the margin is too small.
//!
//! It also turns a comparison of `date_trunc(part, column)` with a constant into a range of the
//! column. That is wrong if a part starts at a local time that occurs twice.

mod constant_columns;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use pagelayer_analysis::format_constant_expression;
use pagelayer_engine_protocol::types::EngineResult;
use serde_json::Value;

use self::constant_columns::{
    ConstantColumns, Constants, list_branches, list_reduced_constants, substitute_constants,
};
use super::bound_plan::BoundPlan;
use crate::catalog::{get_items, get_type, query_number, visit_nodes};
use crate::duckdb::Connection;
use crate::sql::TokenCursor;

/// Outside a transaction, the statement reads the clock later than its check.
const CLOCK_MARGIN_MICROSECONDS: i64 = 60_000_000;
const ZONED_TYPES: [&str; 2] = ["TIMESTAMP WITH TIME ZONE", "TIMESTAMPTZ_NS"];
const TRUNCATION_FUNCTIONS: [&str; 2] = ["date_trunc", "datetrunc"];
/// It returns its only argument, and the optimizer does not remove it.
const IDENTITY_FUNCTION: &str = "system.main.least";
/// The tokens that can precede a comparison.
const BOUNDARY_WORDS: &[&str] = &[
    "(", "[", ",", "and", "by", "case", "else", "having", "not", "on", "or", "qualify", "select",
    "then", "when", "where",
];

/// The bounds for which a cast's filter loses rows. Each variant includes the earlier ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum FaultyBounds {
    /// An inclusive upper bound on a day of more than 24 hours.
    EndOfLongDay,
    /// Any bound on a day on which the UTC offset changes.
    OnOffsetChange,
}

fn classify_cast(source_type: &str, target_type: &str) -> Option<FaultyBounds> {
    match (source_type, target_type) {
        _ if !ZONED_TYPES.contains(&source_type) => None,
        (_, "DATE") => Some(FaultyBounds::EndOfLongDay),
        (_, "TIMESTAMP_SEC" | "TIMESTAMP_S" | "TIMESTAMP_MS") | ("TIMESTAMPTZ_NS", "TIMESTAMP") => {
            Some(FaultyBounds::OnOffsetChange)
        }
        _ => None,
    }
}

fn get_type_id(expression: &Value) -> &str {
    get_type(expression)["id"].as_str().unwrap_or_default()
}

/// Those of the plan's worst cast of a column.
fn find_faulty_bounds(plan: &BoundPlan) -> Option<FaultyBounds> {
    // The types that a name may have in the statement, besides its type in the plan.
    let mut other_types = BTreeSet::new();
    if !plan.has_exact_names {
        visit_nodes(&plan.root, &mut |node| {
            other_types.insert(get_type_id(node).to_owned());
        });
    }
    let mut faulty_bounds = None;
    visit_nodes(&plan.root, &mut |node| {
        if let [value] = get_items(&node["children"])
            && node["type"] == "OPERATOR_CAST"
        {
            let bounds = (other_types.iter().map(String::as_str))
                .chain([get_type_id(value)])
                .filter_map(|source_type| classify_cast(source_type, get_type_id(node)))
                .max();
            if bounds > faulty_bounds && super::has_node(value, |node| node["type"] == "BOUND_REF")
            {
                faulty_bounds = bounds;
            }
        }
    });
    faulty_bounds
}

/// The comparisons, and the calls of `date_trunc` in comparisons, that may match wrong rows.
pub fn list_faulty_comparisons<'a>(
    connection: &Connection,
    plan: &'a BoundPlan,
) -> EngineResult<Vec<&'a Value>> {
    let mut nodes = list_faulty_cast_comparisons(connection, plan)?;
    nodes.extend(list_faulty_truncations(connection, plan)?);
    Ok(nodes)
}

/// The optimizer moves bounds across joins and subqueries, so it does not matter what they are
/// compared with.
fn list_faulty_cast_comparisons<'a>(
    connection: &Connection,
    plan: &'a BoundPlan,
) -> EngineResult<Vec<&'a Value>> {
    let Some(faulty_bounds) = find_faulty_bounds(plan) else {
        return Ok(Vec::new());
    };
    let mut bounds = Vec::new();
    let columns = ConstantColumns::from_plan(&plan.root);
    collect_bounds(&plan.root, faulty_bounds, &columns, &[], &mut bounds);
    bounds.retain(|(_, bound)| {
        is_local_time(bound) || (!plan.has_exact_names && may_be_text_of_time(bound))
    });
    let operator = match faulty_bounds {
        FaultyBounds::EndOfLongDay => ">",
        FaultyBounds::OnOffsetChange => "<>",
    };
    let condition = format!(
        "try(system.main.\"-\"(system.main.epoch(CAST(system.main.\"+\"(bound, 1) AS TIMESTAMPTZ)),
             system.main.epoch(CAST(bound AS TIMESTAMPTZ)))) {operator} 86400"
    );
    remove_safe_bounds(connection, plan, bounds, "DATE", &condition)
}

/// Adds each comparison that is not hidden, together with each of its constant operands. `paths`
/// belong to the operator that contains `node`.
fn collect_bounds<'a>(
    node: &'a Value,
    faulty_bounds: FaultyBounds,
    columns: &ConstantColumns,
    paths: &[Constants],
    bounds: &mut Vec<(&'a Value, Value)>,
) {
    if get_hidden_expression(node).is_some() {
        return;
    }
    // A condition with an operand from each side of a join stays in that join.
    let paths = match node.get("right") {
        Some(_) => &[],
        None => columns.get_paths(node).unwrap_or(paths),
    };
    let name = super::get_operator_name(node);
    if name.starts_with("COMPARE_") {
        let operands = match node.get("left") {
            Some(left) => vec![left, &node["right"]],
            None => Vec::from_iter(get_items(&node["children"])),
        };
        // An inclusive lower bound and a strict upper one are harmless. NOT exchanges them.
        let safe_index = match name {
            _ if faulty_bounds != FaultyBounds::EndOfLongDay => None,
            "COMPARE_GREATERTHANOREQUALTO" | "COMPARE_LESSTHAN" | "COMPARE_BETWEEN" => Some(1),
            "COMPARE_LESSTHANOREQUALTO" | "COMPARE_GREATERTHAN" => Some(0),
            _ => None,
        };
        for (index, operand) in operands.into_iter().enumerate() {
            if Some(index) == safe_index {
                continue;
            }
            match substitute_constants(operand, &Constants::new()) {
                Some(bound) => bounds.push((node, bound)),
                None => bounds.extend(
                    (paths.iter())
                        .filter_map(|path| Some((node, substitute_constants(operand, path)?))),
                ),
            }
        }
    }
    let fields = node.as_object().into_iter().flat_map(|map| map.values());
    for child in fields.chain(get_items(node)) {
        collect_bounds(child, faulty_bounds, columns, paths, bounds);
    }
}

/// DuckDB rewrites these before it moves any filter, so only a comparison's own operands matter.
fn list_faulty_truncations<'a>(
    connection: &Connection,
    plan: &'a BoundPlan,
) -> EngineResult<Vec<&'a Value>> {
    let mut bounds_by_part = BTreeMap::<_, Vec<_>>::new();
    visit_nodes(&plan.root, &mut |node| {
        if let [left, right] = get_items(&node["children"])
            && super::get_operator_name(node).starts_with("COMPARE_")
        {
            for (operand, other) in [(left, right), (right, left)] {
                for call in list_truncations(operand) {
                    let get_constant = |node| substitute_constants(node, &Constants::new());
                    if let Some(bound) = get_constant(other)
                        && let Some(part) = get_constant(&call["children"][0])
                        && get_constant(call).is_none()
                    {
                        let part_sql = format_constant_expression(&part.to_string(), 0).ok();
                        bounds_by_part
                            .entry(part_sql)
                            .or_default()
                            .push((call, bound));
                    }
                }
            }
        }
    });
    let mut calls = Vec::new();
    for (part, bounds) in bounds_by_part {
        let Some(part) = part else {
            calls.extend(bounds.into_iter().map(|(call, _)| call));
            continue;
        };
        let truncate = |time: &str| format!("system.main.date_trunc({part}, {time})");
        let start = truncate("bound");
        let end = truncate(&format!(
            "system.main.\"+\"(bound, CAST(system.main.concat('1 ', {part}) AS INTERVAL))"
        ));
        // DuckDB truncates both passes of a repeated time to the later one.
        let [is_start_repeated, is_end_repeated] = [&start, &end].map(|time| {
            let previous = format!("system.main.\"-\"({time}, INTERVAL '1 microsecond')");
            format!("try({} >= {time})", truncate(&previous))
        });
        let condition = format!(
            "system.main.isfinite(bound) AND ({is_start_repeated} OR {is_end_repeated} OR try({end} <= {start}))"
        );
        calls.extend(remove_safe_bounds(
            connection,
            plan,
            bounds,
            "TIMESTAMPTZ",
            &condition,
        )?);
    }
    Ok(calls)
}

/// The calls of `date_trunc` with a zone that the optimizer may reduce `expression` to.
fn list_truncations(expression: &Value) -> Vec<&Value> {
    if !ZONED_TYPES.contains(&get_type_id(expression)) {
        return Vec::new();
    }
    let name = get_items(&expression["qname"]["path"]).last();
    if TRUNCATION_FUNCTIONS
        .map(Some)
        .contains(&name.and_then(Value::as_str))
    {
        return vec![expression];
    }
    let branches = match expression["type"].as_str().unwrap_or_default() {
        "OPERATOR_CAST" => Vec::from_iter(get_items(&expression["children"])),
        _ => list_branches(expression),
    };
    Vec::from_iter(branches.into_iter().flat_map(list_truncations))
}

fn is_local_time(expression: &Value) -> bool {
    let id = get_type_id(expression);
    id == "DATE" || id == "TIMESTAMP" || id.starts_with("TIMESTAMP_")
}

/// A string stays a VARCHAR if the plan compares it with another column than the statement does.
fn may_be_text_of_time(expression: &Value) -> bool {
    get_type_id(expression) == "VARCHAR"
        && super::has_node(expression, |node| {
            (node["value"].as_str()).is_some_and(|text| text.contains(char::is_numeric))
        })
}

/// Returns the nodes of `bounds`, without those whose bound is known and fails `faulty_condition`.
fn remove_safe_bounds<'a>(
    connection: &Connection,
    plan: &BoundPlan,
    bounds: Vec<(&'a Value, Value)>,
    type_name: &str,
    faulty_condition: &str,
) -> EngineResult<Vec<&'a Value>> {
    let mut bounds = Vec::from_iter(bounds.into_iter().flat_map(|(node, bound)| {
        (list_reduced_constants(&bound).into_iter()).map(move |constant| (node, constant))
    }));
    if plan.has_final_constants && !bounds.is_empty() {
        let texts = BTreeSet::from_iter(bounds.iter().map(|(_, bound)| bound.to_string()));
        let safe_bounds = list_safe_bounds(connection, texts, type_name, faulty_condition)?;
        bounds.retain(|(_, bound)| !safe_bounds.contains(&bound.to_string()));
    }
    Ok(Vec::from_iter(bounds.into_iter().map(|(node, _)| node)))
}

/// Those of the serialized `bounds` that can be evaluated, and fail `faulty_condition`. That names
/// their value `bound`, which has the type `type_name`.
fn list_safe_bounds(
    connection: &Connection,
    bounds: BTreeSet<String>,
    type_name: &str,
    faulty_condition: &str,
) -> EngineResult<BTreeSet<String>> {
    let now_microseconds =
        query_number(connection, "SELECT system.main.epoch_us(system.main.now())")? as i64;
    let (mut rows, mut evaluated_bounds) = (BTreeSet::new(), Vec::new());
    for bound in bounds {
        let variants = [0, CLOCK_MARGIN_MICROSECONDS]
            .map(|margin| format_constant_expression(&bound, now_microseconds + margin));
        if let [Ok(now_sql), Ok(later_sql)] = variants {
            let index = evaluated_bounds.len();
            rows.extend(
                [now_sql, later_sql]
                    .map(|sql| format!("({index}, try(CAST({sql} AS {type_name})))")),
            );
            evaluated_bounds.push(bound);
        }
    }
    if rows.is_empty() {
        return Ok(BTreeSet::new());
    }
    let sql = format!(
        "SELECT bound_index FROM (VALUES {}) AS bounds(bound_index, bound) WHERE {faulty_condition}",
        Vec::from_iter(rows).join(", ")
    );
    let faulty_indexes = BTreeSet::from_iter(connection.query_strings::<1>(&sql, &[])?);
    Ok(BTreeSet::from_iter(
        (evaluated_bounds.into_iter().enumerate())
            .filter(|(index, _)| !faulty_indexes.contains(&[index.to_string()]))
            .map(|(_, bound)| bound),
    ))
}

/// `sql` with a call of the identity function around each comparison or `date_trunc` whose bytes are at one of
/// `locations`. A location in a view refers to the view's text, so check the result with
/// [`is_same_plan`].
pub fn hide_comparisons(
    connection: &Connection,
    sql: &str,
    locations: impl IntoIterator<Item = Range<usize>>,
) -> EngineResult<String> {
    let cursor = TokenCursor::new(connection, sql)?;
    // For each token, the first token of the operand that the tokens before it form on its level.
    let mut operand_starts = vec![0; cursor.len()];
    let mut open_starts = Vec::new();
    let mut start = 0;
    for (index, token) in cursor.iter().enumerate() {
        while let Some((_, outer_start)) = open_starts.pop_if(|(end, _)| *end == index) {
            start = outer_start;
        }
        operand_starts[index] = start;
        if cursor.skip_group(index) > index + 1 {
            open_starts.push((cursor.skip_group(index), start));
        }
        let negates_operator =
            cursor.is_at(index, &["not", "between"]) || cursor.is_at(index, &["not", "in"]);
        if token.is_any(BOUNDARY_WORDS) && !negates_operator {
            start = index + 1;
        }
    }
    // The location of BETWEEN or IN lacks the left operand.
    let ranges = BTreeSet::from_iter(locations.into_iter().filter_map(|location| {
        let find_token = |offset| cursor.partition_point(|token| token.range.start < offset);
        let (first, end) = (find_token(location.start), find_token(location.end));
        let is_truncation = (first..end)
            .find(|index| cursor.is_at(index + 1, &["("]))
            .is_some_and(|index| {
                cursor[index].is_any(&TRUNCATION_FUNCTIONS) && cursor.skip_group(index + 1) == end
            });
        let operand_start = *operand_starts.get(first)?;
        let start = cursor[if is_truncation { first } else { operand_start }]
            .range
            .start;
        (first < end).then(|| (start, cursor[end - 1].range.end))
    }));
    let opening = format!(" {IDENTITY_FUNCTION}(");
    let mut insertions = Vec::from_iter(
        (ranges.into_iter()).flat_map(|(start, end)| [(start, &*opening), (end, ") ")]),
    );
    insertions.sort_by_key(|(offset, _)| *offset);
    let (mut output, mut copied_end) = (String::new(), 0);
    for (offset, text) in insertions {
        output.extend([&sql[copied_end..offset], text]);
        copied_end = offset;
    }
    Ok(output + &sql[copied_end..])
}

fn get_hidden_expression(node: &Value) -> Option<&Value> {
    let [argument] = get_items(&node["children"]) else {
        return None;
    };
    let path = get_items(&node["qname"]["path"]).iter();
    path.eq(IDENTITY_FUNCTION.split('.')).then_some(argument)
}

/// Ignores the locations in the text, calls of the identity function, and aliases, which such a call
/// takes from its argument.
pub fn is_same_plan(left: &Value, right: &Value) -> bool {
    match (left, right) {
        _ if let Some(left) = get_hidden_expression(left) => is_same_plan(left, right),
        _ if let Some(right) = get_hidden_expression(right) => is_same_plan(left, right),
        (Value::Object(left_fields), Value::Object(right_fields)) => (left_fields
            .keys()
            .chain(right_fields.keys())
            .collect::<BTreeSet<_>>()
            .into_iter())
        .all(|key| {
            key.starts_with("query_location")
                || key == "alias"
                || is_same_plan(&left[key], &right[key])
        }),
        (Value::Array(left), Value::Array(right)) => {
            left.len() == right.len()
                && (left.iter().zip(right)).all(|(left, right)| is_same_plan(left, right))
        }
        _ => left == right,
    }
}
