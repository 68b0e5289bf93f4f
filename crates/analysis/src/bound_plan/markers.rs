//! Writes and recognises markers: volatile expressions that enclose a hole's constant.
//!
//! A marker keeps the constant, so the bound plan shows what its text has resolved to. No client's
//! query has one, because a query that calls `random()` is not analysed.

use super::json::{self, Scalar};
use super::types::convert_type;
use crate::expression::Hole;

/// An expression with the type of `value_sql` that DuckDB cannot fold. It is bound, and never run.
pub fn format_marker(hole: Hole, value_sql: &str) -> String {
    let number = match hole {
        Hole::Clock => 0,
        Hole::Value(index) => index + 1,
    };
    format!("CASE WHEN system.main.random() = {number} THEN {value_sql} END")
}

/// The SQL of a serialized type.
pub fn format_type(serialized: &serde_json::Value) -> Option<String> {
    let serialized: json::Type = serde::Deserialize::deserialize(serialized).ok()?;
    Some(convert_type(&serialized).ok()?.to_string())
}

/// If `scalar` is a marker, its hole and the expression that it encloses.
pub fn parse_marker(scalar: &Scalar) -> Option<(Hole, &Scalar)> {
    let [check] = &*scalar.case_checks else {
        return None;
    };
    let [call, number] = &*check.when_expr.children else {
        return None;
    };
    if call.qname.path != ["system", "main", "random"] {
        return None;
    }
    let constant = number.children.first().unwrap_or(number).value.as_ref()?;
    let number: usize = constant.value.as_ref()?.get().parse().ok()?;
    let hole = number.checked_sub(1).map_or(Hole::Clock, Hole::Value);
    Some((hole, &check.then_expr))
}
