//! Avoids the faults of DuckDB 2.0.1's planner that no setting can avoid for all statements at a
//! bearable cost. A statement whose bound plan has a trigger runs with a change to its connection.

use std::collections::BTreeSet;

use arrow::array::RecordBatch;
use pagelayer_analysis::format_constant_expression;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::{get_items, get_plan, get_type, query_number, visit_nodes};
use crate::duckdb::Connection;
use crate::parameters::format_constants;
use crate::replay::updates_interval_in_place;

/// The guard denies them to clients.
pub const WORKAROUND_SETTINGS: [&str; 3] = [
    "debug_force_update_to_del_and_insert",
    "enable_optimizer",
    "nested_loop_join_threshold",
];
/// Outside a transaction, the statement reads the clock later than its check.
const CLOCK_MARGIN_MICROSECONDS: i64 = 60_000_000;
const MAX_SUBSTITUTED_BYTES: usize = 16 << 20;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fault {
    /// With a residual condition, the IEJoin of a semi or anti join loses NULLs and rows.
    SemiJoin,
    /// `date_part` reads the statistics of a TIMESTAMP_NS value as microseconds.
    NanosecondPart,
    /// For `column::DATE <= day`, the scan skips what follows the day's 24th hour.
    LongDay,
    /// An update in place skips an INTERVAL that equals the stored one, as '30 days' equals '1 month'.
    EqualInterval,
}

impl Fault {
    fn get_workaround_sql(self) -> &'static str {
        match self {
            Self::SemiJoin => "SET SESSION nested_loop_join_threshold = 9223372036854775807",
            // The aggregate returns its only input, without statistics.
            Self::NanosecondPart => {
                "CREATE OR REPLACE TEMP MACRO date_part(part, ts) AS system.main.date_part(part,
                    CASE WHEN system.main.typeof(ts) = 'TIMESTAMP_NS'
                    THEN system.main.list_aggregate(system.main.list_value(ts), 'any_value') ELSE ts END);
                CREATE OR REPLACE TEMP MACRO datepart(part, ts) AS temp.main.date_part(part, ts)"
            }
            // `disabled_optimizers` would apply to all connections.
            Self::LongDay => "SET SESSION enable_optimizer = false",
            Self::EqualInterval => "SET SESSION debug_force_update_to_del_and_insert = true",
        }
    }

    fn get_reset_sql(self) -> &'static str {
        match self {
            Self::SemiJoin => "RESET SESSION nested_loop_join_threshold",
            Self::NanosecondPart => {
                "DROP MACRO IF EXISTS temp.main.datepart; DROP MACRO IF EXISTS temp.main.date_part"
            }
            Self::LongDay => "RESET SESSION enable_optimizer",
            Self::EqualInterval => "RESET SESSION debug_force_update_to_del_and_insert",
        }
    }
}

/// The faults that a statement may trigger, by the words that it reaches.
#[derive(Clone)]
pub struct SuspectedFaults {
    pub faults: Vec<Fault>,
    /// The statement, as DuckDB can plan it. `None` if its plan is too large to inspect.
    pub sql: Option<String>,
}

/// The workarounds that are in effect on one connection.
#[derive(Default)]
pub struct Workarounds(BTreeSet<Fault>);

impl Workarounds {
    pub fn apply(
        &mut self,
        connection: &Connection,
        suspected: &SuspectedFaults,
        parameters: Option<&RecordBatch>,
    ) -> EngineResult<()> {
        let mut faults = suspected.faults.clone();
        let zone_sql = "SELECT 1 WHERE system.main.current_setting('TimeZone') = 'UTC'";
        if faults.contains(&Fault::LongDay) && connection.has_rows(zone_sql, &[])? {
            faults.retain(|fault| *fault != Fault::LongDay);
        }
        if faults.is_empty() {
            return Ok(());
        }
        let plan = match &suspected.sql {
            Some(sql) => get_bound_plan(connection, sql, parameters)?,
            None => None,
        };
        for fault in faults {
            let is_triggered = match (fault, &plan) {
                (Fault::SemiJoin, Some(plan)) => has_node(plan, is_complex_semi_join),
                (Fault::NanosecondPart, Some(plan)) => has_node(plan, is_nanosecond_part),
                (Fault::LongDay, Some(plan)) => {
                    has_node(plan, is_zoned_date_cast) && may_end_with_long_day(connection, plan)?
                }
                (Fault::EqualInterval, Some(plan)) => has_node(plan, updates_interval_in_place),
                // Without the optimizer, a join in WHERE is a cross product.
                (fault, None) => fault != Fault::LongDay,
            };
            if is_triggered {
                self.0.insert(fault);
                connection.run(fault.get_workaround_sql())?;
            }
        }
        Ok(())
    }

    /// Call it after the statement's result has ended. It fails in an aborted transaction, and the
    /// next call then repeats it. A workaround that stays meanwhile changes no result.
    pub fn reset(&mut self, connection: &Connection) {
        (self.0).retain(|fault| connection.run(fault.get_reset_sql()).is_err());
    }
}

/// Has constants in place of a single row of `parameters`, if DuckDB can plan that.
fn get_bound_plan(
    connection: &Connection,
    sql: &str,
    parameters: Option<&RecordBatch>,
) -> EngineResult<Option<Value>> {
    if let Some(batch) = parameters.filter(|batch| batch.num_columns() > 0 && batch.num_rows() == 1)
        && let Ok(constants) = format_constants(connection, batch.clone())
        && let Some(sql) = substitute_parameters(connection, sql, &constants)?
        && let Some(plan) = get_plan(connection, &sql)?
    {
        return Ok(Some(plan));
    }
    get_plan(connection, sql)
}

/// Unlike `BoundQuery`, it accepts writes. The result is only inspected, and never runs.
fn substitute_parameters(
    connection: &Connection,
    sql: &str,
    constants: &[String],
) -> EngineResult<Option<String>> {
    let names = connection.parse_one(sql)?.get_parameter_names()?;
    let mut tokens = connection.tokenize(sql)?.into_iter();
    let (mut output, mut offset, mut anonymous_count) = (String::new(), 0, 0);
    while let Some(token) = tokens.next() {
        let (name, end) = match token.text {
            "?" => {
                anonymous_count += 1;
                (anonymous_count.to_string(), token.range.end)
            }
            "$" => match tokens.next() {
                Some(name) => (name.text.to_owned(), name.range.end),
                None => return Ok(None),
            },
            _ => continue,
        };
        let index = (names.iter()).position(|other| other.eq_ignore_ascii_case(&name));
        let Some(constant) = index.and_then(|index| constants.get(index)) else {
            return Ok(None);
        };
        output.extend([&sql[offset..token.range.start], " ", constant, " "]);
        offset = end;
        if output.len() > MAX_SUBSTITUTED_BYTES {
            return Ok(None);
        }
    }
    Ok(Some(output + &sql[offset..]))
}

fn has_node(root: &Value, matches: fn(&Value) -> bool) -> bool {
    let mut is_found = false;
    visit_nodes(root, &mut |node| is_found |= matches(node));
    is_found
}

/// That of an expression or of a join condition.
fn get_operator_name(node: &Value) -> &str {
    (node["type"].as_str().or(node["comparison"].as_str())).unwrap_or_default()
}

/// An equality does not exclude the IEJoin, because the optimizer can remove it.
fn is_complex_semi_join(node: &Value) -> bool {
    let conditions = get_items(&node["conditions"]);
    if node["join_type"] != "SEMI" && node["join_type"] != "ANTI" {
        return false;
    }
    let mut inequality_count = 0;
    for field in ["conditions", "condition"] {
        visit_nodes(&node[field], &mut |node| {
            inequality_count += match get_operator_name(node) {
                "COMPARE_BETWEEN" => 2,
                name => usize::from(name.contains("THAN")),
            };
        });
    }
    inequality_count >= 2
        && (conditions.len() > 2
            || node.get("condition").is_some()
            || (conditions.iter()).any(|condition| condition["right"].is_null()))
}

/// Binding removes a constant part from the arguments, and renames the function after it.
fn is_nanosecond_part(node: &Value) -> bool {
    node["positional_arguments"] == 2
        && matches!(get_items(&node["children"]), [value] if get_type(value)["id"] == "TIMESTAMP_NS")
}

fn is_zoned_date_cast(node: &Value) -> bool {
    let is_zoned = |value: &Value| {
        (get_type(value)["id"].as_str())
            .is_some_and(|id| id.contains("TIME ZONE") || id.contains("TZ"))
    };
    node["type"] == "OPERATOR_CAST"
        && get_type(node)["id"] == "DATE"
        && (get_items(&node["children"]).iter()).any(|value| is_zoned(value) && reads_column(value))
}

fn reads_column(expression: &Value) -> bool {
    has_node(expression, |node| node["type"] == "BOUND_REF")
}

/// Whether a constant that may be an inclusive upper bound is on a day of more than 24 hours.
/// The optimizer moves bounds across joins, so it does not matter what they are compared with.
fn may_end_with_long_day(connection: &Connection, plan: &Value) -> EngineResult<bool> {
    let mut bounds = Vec::new();
    visit_nodes(plan, &mut |node| {
        let name = get_operator_name(node);
        let operands = match node.get("left") {
            Some(left) => vec![left, &node["right"]],
            None => Vec::from_iter(get_items(&node["children"])),
        };
        let lower_bound_index = match name {
            "COMPARE_GREATERTHANOREQUALTO" | "COMPARE_LESSTHAN" | "COMPARE_BETWEEN" => Some(1),
            "COMPARE_LESSTHANOREQUALTO" | "COMPARE_GREATERTHAN" => Some(0),
            _ if name.starts_with("COMPARE_") => None,
            _ => return,
        };
        bounds.extend(
            operands
                .into_iter()
                .enumerate()
                .filter_map(|(index, operand)| {
                    let id = &get_type(operand)["id"];
                    let is_bound =
                        Some(index) != lower_bound_index && (id == "DATE" || id == "TIMESTAMP");
                    (is_bound && !reads_column(operand)).then(|| operand.to_string())
                }),
        );
    });
    if bounds.is_empty() {
        return Ok(false);
    }
    let now_microseconds =
        query_number(connection, "SELECT system.main.epoch_us(system.main.now())")? as i64;
    let mut days = BTreeSet::new();
    for bound in BTreeSet::from_iter(bounds) {
        for margin in [0, CLOCK_MARGIN_MICROSECONDS] {
            match format_constant_expression(&bound, now_microseconds + margin) {
                Ok(sql) => days.insert(format!("(try(CAST({sql} AS DATE)))")),
                // It is rarely such a day, and the optimizer turns a cross product into a join.
                Err(_) if has_node(plan, |node| node["type"] == "LOGICAL_CROSS_PRODUCT") => {
                    continue;
                }
                Err(_) => return Ok(true),
            };
        }
    }
    if days.is_empty() {
        return Ok(false);
    }
    let sql = format!(
        "SELECT 1 FROM (VALUES {}) AS days(day)
         WHERE try(system.main.\"-\"(system.main.epoch(CAST(system.main.\"+\"(day, 1) AS TIMESTAMPTZ)),
             system.main.epoch(CAST(day AS TIMESTAMPTZ)))) > 86400",
        Vec::from_iter(days).join(", ")
    );
    connection.has_rows(&sql, &[])
}
