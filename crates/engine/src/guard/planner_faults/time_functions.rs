//! Finds the calls that DuckDB 2.0.1 computes wrongly for a time with a zone, and formats the
//! temporary macros that replace them. journal/reported-faults.md has the alternatives.

use pagelayer_engine_protocol::types::{EngineError, EngineResult};
use serde_json::Value;

use crate::catalog::{get_items, get_type, visit_nodes};
use crate::guard::suspected_faults::has_single_unit;

const ZONED_TYPE: &str = "TIMESTAMP WITH TIME ZONE";
const ZONED_NANOSECOND_TYPE: &str = "TIMESTAMPTZ_NS";
/// The macro of an operator copies its operands four times, so binding takes exponential time.
pub const MAX_OPERATOR_DEPTH: usize = 7;
const MAX_FORMAT_COUNT: usize = 32;

fn get_function_name(node: &Value) -> &str {
    let name = get_items(&node["qname"]["path"]).last();
    name.and_then(Value::as_str).unwrap_or_default()
}

fn has_zoned_type(node: &Value) -> bool {
    [ZONED_TYPE, ZONED_NANOSECOND_TYPE].contains(&get_type(node)["id"].as_str().unwrap_or_default())
}

/// With a list of formats, `strptime` keeps the offsets of earlier rows, and of the current date.
pub fn is_zoned_format_list(node: &Value) -> bool {
    ["strptime", "try_strptime"].contains(&get_function_name(node))
        && has_zoned_type(node)
        && get_type(&node["children"][1])["id"] == "LIST"
}

/// They try each format in a call of its own. The last call raises DuckDB's error if none matches.
pub fn format_strptime_macros() -> String {
    let format_macro = |name: &str| {
        let call = format!("system.main.{name}(__pagelayer_text, formats)");
        let attempts = String::from_iter((1..=MAX_FORMAT_COUNT).map(|index| {
            format!(
                "system.main.cast_to_type(system.main.try_strptime(__pagelayer_text,
                    system.main.list_extract(formats, {index})), {call}), "
            )
        }));
        format!(
            "CREATE OR REPLACE TEMP MACRO {name}(text, format) AS system.main.{name}(text, format),
            (text, formats VARCHAR[]) AS system.main.list_extract(system.main.list_transform(
                system.main.list_value(text), lambda __pagelayer_text:
                CASE WHEN system.main.len(formats) > {MAX_FORMAT_COUNT}
                THEN system.main.error('{name}() accepts at most {MAX_FORMAT_COUNT} formats if one has a time zone')
                ELSE coalesce({attempts}{call}) END), 1);"
        )
    };
    ["strptime", "try_strptime"].map(format_macro).concat()
}

/// If any part of an interval is negative, DuckDB adds its time before its months and days.
/// `has_final_constants` is false if the constants can have other values in a later execution.
pub fn may_misorder_interval(node: &Value, has_final_constants: bool) -> bool {
    let sign = match get_function_name(node) {
        "+" => 1,
        "-" => -1,
        _ => return false,
    };
    has_zoned_type(node)
        && (get_items(&node["children"]).iter())
            .filter(|operand| get_type(operand)["id"] == "INTERVAL")
            .any(|operand| match operand["type"] == "VALUE_CONSTANT" {
                true if has_final_constants => is_misordered(&operand["value"]["value"], sign),
                _ => !has_one_part(operand),
            })
}

fn is_misordered(interval: &Value, sign: i64) -> bool {
    let get_sign = |name| interval[name].as_i64().unwrap_or(0).signum() * sign;
    let signs @ [months, days, time] = ["months", "days", "micros"].map(get_sign);
    time != 0 && (months != 0 || days != 0) && signs.contains(&-1)
}

/// Whether the interval `expression` is a multiple of one unit.
fn has_one_part(expression: &Value) -> bool {
    match (
        get_function_name(expression),
        get_items(&expression["children"]),
    ) {
        ("__cast", [text]) => (text["value"]["value"].as_str()).is_some_and(has_single_unit),
        ("*", operands) => operands.iter().any(has_one_part),
        (name, [_]) => name.starts_with("to_"),
        _ => false,
    }
}

/// Refuses a plan in which the macros of [`format_operator_macros`] cannot replace the operators.
pub fn check_operators(plan: &Value, has_final_constants: bool) -> EngineResult<()> {
    let mut has_nanoseconds = false;
    visit_nodes(plan, &mut |node| {
        has_nanoseconds |= may_misorder_interval(node, has_final_constants)
            && get_type(node)["id"] == ZONED_NANOSECOND_TYPE;
    });
    let remedy = if has_nanoseconds {
        "cast the TIMESTAMPTZ_NS to TIMESTAMPTZ".to_owned()
    } else if measure_operator_depth(plan) > MAX_OPERATOR_DEPTH {
        format!("chain at most {MAX_OPERATOR_DEPTH} of the operators + and - in each expression")
    } else {
        return Ok(());
    };
    Err(EngineError::invalid(format!(
        "DuckDB would add the parts of an INTERVAL with a negative part to a time with a zone in the wrong order: add its months, days and time separately, or {remedy}"
    )))
}

fn measure_operator_depth(node: &Value) -> usize {
    let fields = node.as_object().into_iter().flat_map(|map| map.values());
    let depths = fields.chain(get_items(node)).map(measure_operator_depth);
    depths.max().unwrap_or(0) + usize::from(["+", "-"].contains(&get_function_name(node)))
}

/// They add an interval's months and days to a TIMESTAMPTZ, and then its time. A typed overload
/// would also take operands whose type the binder cannot find in advance, such as aggregates.
pub fn format_operator_macros() -> String {
    let format_operand = |data_type: &str| {
        let [first, second] = [1, 2].map(|index| {
            format!(
                "TRY_CAST(system.main.struct_extract_at(__pagelayer_pair, {index}) AS {data_type})"
            )
        });
        format!("coalesce({first}, {second})")
    };
    let [time, interval] = ["TIMESTAMPTZ", "INTERVAL"].map(format_operand);
    let calendar_part = format!("system.main.date_trunc('day', {interval})");
    let format_macro = |operator: &str| {
        let function = format!("system.main.\"{operator}\"");
        format!(
            "CREATE OR REPLACE TEMP MACRO \"{operator}\"(x) AS {function}(x),
            (x, y) AS CASE WHEN system.main.typeof({function}(x, y)) = '{ZONED_TYPE}'
                THEN system.main.cast_to_type(system.main.list_extract(system.main.list_transform(
                    system.main.list_value(system.main.row(x, y)),
                    lambda __pagelayer_pair: {function}({function}({time}, {calendar_part}),
                        system.main.\"-\"({interval}, {calendar_part}))), 1), {function}(x, y))
                ELSE {function}(x, y) END;"
        )
    };
    ["+", "-"].map(format_macro).concat()
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_a_time_beside_a_calendar_part_is_misordered() {
        let cases = [
            (json!({"months": 1, "micros": -1}), [true, true]),
            (json!({"days": 1, "micros": 1}), [false, true]),
            (json!({"months": 1, "days": -1}), [false, false]),
            (json!({"micros": i64::MIN}), [false, false]),
        ];
        for (interval, expected) in cases {
            assert_eq!([1, -1].map(|sign| is_misordered(&interval, sign)), expected);
        }
    }
}
