//! Rewrites or refuses a query in which DuckDB would silently round a DECIMAL, if the query asks for that.
//!
//! If the common type of two decimals needs more than 38 digits, DuckDB drops decimal places, as in
//! `coalesce(sum(price), 0.004)`. The bound plan has each such implicit cast.
//! It also casts a value to the type of the first argument, as in `lag`, or of a recursive query.

use std::collections::BTreeSet;
use std::ptr;

use arrow::array::RecordBatch;
use pagelayer_engine_protocol::reader::EXACT_DECIMALS_COMMENT;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::decimal_widening::{Location, get_location, list_groups, widen_operands};
use crate::catalog::{get_items, get_plan, get_type, serialize_query, visit_nodes};
use crate::duckdb::Connection;
use crate::parameters::{BoundQuery, format_constants};

const MAX_DECIMAL_WIDTH: u64 = 38;
const MAX_BIGINT_WIDTH: u64 = 19;
/// These cast their arguments to a common type, and never to the type of one of them.
const UNIFYING_FUNCTIONS: [&str; 9] = [
    "+",
    "-",
    "*",
    "/",
    "//",
    "%",
    "greatest",
    "least",
    "list_value",
];

/// These keep the decimal places of their arguments, so a cast directly below one is explicit.
const EXACT_FUNCTIONS: [&str; 4] = ["+", "-", "*", "/"];
const SET_OPERATORS: [&str; 3] = ["LOGICAL_EXCEPT", "LOGICAL_INTERSECT", "LOGICAL_UNION"];
/// The most rewritten queries that are planned for one statement.
const MAX_ATTEMPT_COUNT: usize = 32;

/// An implicit cast that drops decimal places.
struct Rounding {
    location: Option<Location>,
    source_size: (u64, u64),
    target_size: (u64, u64),
}

impl Rounding {
    fn create_error(&self) -> EngineError {
        let ((source_width, source_scale), (width, scale)) = (self.source_size, self.target_size);
        EngineError::invalid(format!(
            "Out of Range Error: DuckDB would round a DECIMAL({source_width}, {source_scale}) to the type DECIMAL({width}, {scale}) of the value beside it, such as a sum: cast both to one type, such as NUMERIC(38, {source_scale})"
        ))
    }
}

/// If `sql` would round, returns a query without parameters that does not, or fails.
/// The guard has approved `sql`. It passes unless it is a SELECT with one plan.
pub fn find_exact_query(
    connection: &Connection,
    sql: &str,
    parameters: Option<&RecordBatch>,
) -> EngineResult<Option<String>> {
    if !sql.ends_with(EXACT_DECIMALS_COMMENT) {
        return Ok(None);
    }
    let Some(mut syntax) = serialize_query(connection, sql)? else {
        return Ok(None);
    };
    let (mut sql, mut can_rewrite) = (sql.to_owned(), true);
    if let Some(batch) = parameters.filter(|batch| batch.num_columns() > 0) {
        let names = connection.parse_one(&sql)?.get_parameter_names()?;
        let query = format_constants(connection, batch.clone())
            .and_then(|constants| BoundQuery::new(connection, &sql, &names, &constants));
        match query {
            Ok(query) => (can_rewrite, sql, syntax) = (query.is_exact(), query.sql, query.syntax),
            // The port casts each numeric parameter, so DuckDB can usually plan without the values.
            Err(error) if error.kind == EngineErrorKind::Invalid => can_rewrite = false,
            Err(error) => return Err(error),
        }
    }
    let Some(plan) = get_plan(connection, &sql)? else {
        return Ok(None);
    };
    let (mut roundings, column_types) =
        (list_roundings(&plan, &syntax), list_set_column_types(&plan));
    let (mut exact_sql, mut attempt_count) = (None, 0);
    'roundings: while let Some(rounding) = roundings.first() {
        for group in list_groups(&syntax, rounding.location) {
            attempt_count += 1;
            if !can_rewrite || attempt_count > MAX_ATTEMPT_COUNT {
                break;
            }
            let widened = widen_operands(connection, &syntax, &group, rounding.source_size.1)?;
            if let Ok(query) = BoundQuery::from_syntax(connection, widened)
                && query.is_exact()
                && let Some(plan) = get_plan(connection, &query.sql)?
                && list_set_column_types(&plan) == column_types
                && let remaining = list_roundings(&plan, &query.syntax)
                && remaining.len() < roundings.len()
            {
                (exact_sql, syntax, roundings) = (Some(query.sql), query.syntax, remaining);
                continue 'roundings;
            }
        }
        return Err(rounding.create_error());
    }
    Ok(exact_sql)
}

/// The type, without its size, of each column of each set operation. An integer that became a decimal
/// would change the operators above it, such as `//`.
fn list_set_column_types(plan: &Value) -> Vec<Value> {
    let mut types = Vec::new();
    visit_nodes(plan, &mut |node| {
        if SET_OPERATORS.iter().any(|name| node["type"] == *name) {
            let mut branch = node;
            while branch["type"] != "LOGICAL_PROJECTION" && !branch.is_null() {
                let is_cte = branch["type"] == "LOGICAL_MATERIALIZED_CTE";
                branch = &branch["children"][usize::from(is_cte)];
            }
            let columns = get_items(&branch["expressions"]).iter();
            types.extend(columns.map(|column| get_type(column)["id"].clone()));
        }
    });
    types
}

fn list_roundings(plan: &Value, syntax: &Value) -> Vec<Rounding> {
    let (mut operand_locations, mut constant_defaults) = (BTreeSet::new(), BTreeSet::new());
    visit_nodes(syntax, &mut |node| {
        if node["class"].as_str().is_some_and(|class| class != "CAST") {
            operand_locations.extend(get_location(node));
        }
        if has_only_short_defaults(node) {
            constant_defaults.extend(get_location(node));
        }
    });
    let (mut adapted_values, mut exact_values) = (BTreeSet::new(), BTreeSet::new());
    if plan["type"] == "LOGICAL_PROJECTION" {
        exact_values.extend(get_items(&plan["expressions"]).iter().map(ptr::from_ref));
    }
    visit_nodes(plan, &mut |node| {
        exact_values.extend(list_exact_operands(node).iter().map(ptr::from_ref));
        // Those constants leave room for more places, so they have not caused the first cast.
        if node["type"] == "OPERATOR_COALESCE"
            && get_location(node).is_some_and(|location| constant_defaults.contains(&location))
            && get_decimal_size(get_type(node))
                .is_some_and(|(_, scale)| scale + MAX_BIGINT_WIDTH < MAX_DECIMAL_WIDTH)
        {
            exact_values.insert(ptr::from_ref(&node["children"][0]));
        }
        adapted_values.extend(list_adapted_values(node).into_iter().map(ptr::from_ref));
    });
    let mut roundings = Vec::new();
    visit_nodes(plan, &mut |node| {
        if node["type"] != "OPERATOR_CAST" || exact_values.contains(&ptr::from_ref(node)) {
            return;
        }
        let [operand] = get_items(&node["children"]) else {
            return;
        };
        let is_adapted = adapted_values.contains(&ptr::from_ref(node));
        for (source_size, target_size) in pair_decimal_sizes(get_type(operand), get_type(node)) {
            let ((_, source_scale), (width, scale)) = (source_size, target_size);
            if scale
                < count_constant_places(operand)
                    .unwrap_or(source_scale)
                    .min(source_scale)
                && (width >= MAX_DECIMAL_WIDTH || is_adapted)
                && is_implicit_cast(node, operand, &operand_locations)
            {
                roundings.push(Rounding {
                    location: get_location(node),
                    source_size,
                    target_size,
                });
            }
        }
    });
    roundings
}

/// Whether the syntax `node` is a COALESCE whose later arguments are constants that a BIGINT's digits hold.
fn has_only_short_defaults(node: &Value) -> bool {
    let is_short_constant = |child: &Value| {
        child["class"] == "CONSTANT"
            && get_location(child)
                .is_some_and(|(_, length)| (1..MAX_BIGINT_WIDTH).contains(&length))
    };
    node["type"] == "OPERATOR_COALESCE"
        && get_items(&node["children"])
            .iter()
            .skip(1)
            .all(is_short_constant)
}

fn get_function_name(node: &Value) -> Option<&str> {
    get_items(&node["qname"]["path"]).last()?.as_str()
}

/// The operands of `node`, if DuckDB never drops their decimal places for it.
fn list_exact_operands(node: &Value) -> &[Value] {
    let children = get_items(&node["children"]);
    let is_comparison = (node["type"].as_str()).is_some_and(|name| {
        ["COMPARE_LESS", "COMPARE_GREATER"]
            .iter()
            .any(|prefix| name.starts_with(prefix))
    });
    let is_exact_call = get_function_name(node).is_some_and(|name| EXACT_FUNCTIONS.contains(&name));
    match is_comparison
        || is_exact_call
        || (node["expression_class"] == "BOUND_AGGREGATE" && children.len() == 1)
    {
        true => children,
        false => &[],
    }
}

/// The expressions of `node` that DuckDB may cast to the type of another value. Every other cast
/// that drops decimal places below [`MAX_DECIMAL_WIDTH`] is explicit, whatever its location.
fn list_adapted_values(node: &Value) -> Vec<&Value> {
    let children = get_items(&node["children"]);
    if node["type"] == "LOGICAL_RECURSIVE_CTE" {
        let branches = children.iter().skip(1);
        return Vec::from_iter(branches.flat_map(|branch| get_items(&branch["expressions"])));
    }
    let name = get_function_name(node);
    if name.is_some_and(|name| name.ends_with("reduce")) {
        let mut values = Vec::new();
        visit_nodes(node, &mut |value| values.push(value));
        return values;
    }
    let is_call = node["type"] == "BOUND_FUNCTION"
        || node["expression_class"] == "BOUND_AGGREGATE"
        || node["expression_class"] == "BOUND_WINDOW";
    if !is_call || name.is_some_and(|name| UNIFYING_FUNCTIONS.contains(&name)) {
        return Vec::new();
    }
    let mut sizes = Vec::new();
    for child in children {
        visit_nodes(get_type(child), &mut |data_type| {
            if data_type["id"] == "DECIMAL" {
                sizes.extend(get_decimal_size(data_type));
            }
        });
    }
    sizes.sort_unstable();
    let shares_size = |child: &&Value| {
        (pair_decimal_sizes(get_type(child), get_type(child)).into_iter()).any(|(size, _)| {
            sizes.get(sizes.partition_point(|other| *other < size) + 1) == Some(&size)
        })
    };
    Vec::from_iter(children.iter().skip(1).filter(shares_size))
}

/// An implicit cast has its operand's location. The plan has none for a column, so the syntax tells.
fn is_implicit_cast(cast: &Value, operand: &Value, operand_locations: &BTreeSet<Location>) -> bool {
    match (get_location(cast), get_location(operand)) {
        (Some(location), None) => operand_locations.contains(&location),
        (location, operand_location) => location == operand_location,
    }
}

/// The sizes of each decimal in the type `source`, and of the one in `target` that a cast makes of it.
fn pair_decimal_sizes(source: &Value, target: &Value) -> Vec<((u64, u64), (u64, u64))> {
    let [source_info, target_info] = [&source["type_info"], &target["type_info"]];
    if source["id"] == "DECIMAL" && target["id"] == "DECIMAL" {
        return Vec::from_iter(get_decimal_size(source).zip(get_decimal_size(target)));
    }
    if let Some(item) = source_info.get("child_type") {
        return pair_decimal_sizes(item, &target_info["child_type"]);
    }
    let get_name = |field: &Value| field["first"].as_str().unwrap_or_default().to_lowercase();
    let targets = get_items(&target_info["child_types"]);
    let fields = get_items(&source_info["child_types"]).iter().enumerate();
    Vec::from_iter(fields.flat_map(|(index, field)| {
        let name = get_name(field);
        let named = (targets.iter()).find(|other| !name.is_empty() && get_name(other) == name);
        (named.or(targets.get(index)).into_iter())
            .flat_map(|other| pair_decimal_sizes(&field["second"], &other["second"]))
    }))
}

/// The width and the scale of a DECIMAL, or of the items of a list.
fn get_decimal_size(data_type: &Value) -> Option<(u64, u64)> {
    let info = &data_type["type_info"];
    match data_type["id"].as_str()? {
        "DECIMAL" => Some((info["width"].as_u64()?, info["scale"].as_u64().unwrap_or(0))),
        "LIST" | "ARRAY" => get_decimal_size(&info["child_type"]),
        _ => None,
    }
}

/// The decimal places of a constant, or of its cast, without trailing zeros.
fn count_constant_places(expression: &Value) -> Option<u64> {
    if expression["type"] == "OPERATOR_CAST" {
        return count_constant_places(&expression["children"][0]);
    }
    let constant = &expression["value"];
    let count_zeros = |digits: &str| (digits.len() - digits.trim_end_matches('0').len()) as u64;
    match (constant["type"]["id"].as_str()?, &constant["value"]) {
        _ if constant["is_null"] == true => Some(0),
        ("VARCHAR", Value::String(text)) if !text.contains(['e', 'E', '[']) => {
            let (_, fraction) = text.split_once('.').unwrap_or_default();
            Some(fraction.len() as u64 - count_zeros(fraction))
        }
        ("DECIMAL", Value::Number(number)) if number.as_i64() == Some(0) => Some(0),
        ("DECIMAL", Value::Number(number)) => {
            let (_, scale) = get_decimal_size(&constant["type"])?;
            Some(scale.saturating_sub(count_zeros(&number.to_string())))
        }
        _ => None,
    }
}
