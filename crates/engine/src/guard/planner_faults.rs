//! Avoids the faults of DuckDB 2.0.1's planner that no setting can avoid for all statements at a
//! bearable cost. A statement whose bound plan has a trigger runs with a change to its connection.

mod bound_plan;
mod time_functions;
mod top_rows;
mod zoned_casts;

use std::cell::RefCell;
use std::collections::BTreeSet;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use self::bound_plan::{BoundPlan, Planner};
use self::time_functions::*;
pub use self::top_rows::RuleSwitch;
use self::top_rows::{DisabledRule, OPTIMIZERS_SETTING, numbers_joined_rows};
use self::zoned_casts::{hide_comparisons, is_same_plan, list_faulty_comparisons};
use crate::catalog::{get_items, get_type, parse_json, visit_nodes};
use crate::duckdb::StatementType::DUCKDB_V2_STATEMENT_TYPE_MULTI;
use crate::duckdb::{Connection, Statement};
use crate::guard::ApprovedStatement;
use crate::guard::suspected_faults::{Fault, IntervalSource};
use crate::sql::TokenCursor;
use crate::writer::replay::updates_interval_in_place;

/// The guard denies them to clients.
pub const WORKAROUND_SETTINGS: [&str; 4] = [
    OPTIMIZERS_SETTING,
    "debug_force_update_to_del_and_insert",
    "enable_optimizer",
    "nested_loop_join_threshold",
];
/// They bound the size of the statement that is planned instead of one with PIVOT.
const MAX_NULL_COLUMN_COUNT: usize = 1000;
const MAX_PIVOT_COUNT: usize = 16;

impl Fault {
    fn get_workaround_sql(self) -> EngineResult<String> {
        let sql = match self {
            Self::JoinedRowNumber => unreachable!("its workaround changes no connection"),
            Self::FormatList => &format_strptime_macros(),
            Self::IntervalOrder(_) => &format_operator_macros(),
            Self::SemiJoin => "SET SESSION nested_loop_join_threshold = 9223372036854775807",
            // The aggregate returns its only input, without statistics.
            Self::NanosecondPart => {
                "CREATE OR REPLACE TEMP MACRO date_part(part, ts) AS system.main.date_part(part,
                    CASE WHEN system.main.typeof(ts) = 'TIMESTAMP_NS'
                    THEN system.main.list_aggregate(system.main.list_value(ts), 'any_value') ELSE ts END);
                CREATE OR REPLACE TEMP MACRO datepart(part, ts) AS temp.main.date_part(part, ts)"
            }
            // `disabled_optimizers` would apply to all connections.
            Self::ZonedCast | Self::UnprotectedNanosecondPart => "SET SESSION enable_optimizer = false",
            Self::UpdateInPlace => "SET SESSION debug_force_update_to_del_and_insert = true",
            // Without the casts, the arguments would lose their names.
            Self::CaughtAllocation => {
                r#"CREATE OR REPLACE TEMP MACRO json_serialize_sql(sql,
                    skip_null := false, skip_empty := false, skip_default := false, format := false)
                AS system.main.list_extract(system.main.list_transform(
                    system.main.list_value(system.main.json_serialize_sql(sql,
                        skip_null := skip_null::BOOLEAN, skip_empty := skip_empty::BOOLEAN,
                        skip_default := skip_default::BOOLEAN, format := format::BOOLEAN)),
                    lambda result: CASE WHEN system.main.regexp_matches(result,
                        '^\{\s*"error":\s*true,\s*"error_type":\s*"out of memory"')
                    THEN system.main.error('Out of Memory Error: an allocation failed in the engine while json_serialize_sql ran')
                    ELSE result END), 1)"#
            }
            Self::UnprotectedCaughtAllocation => {
                return Err(EngineError::invalid(
                    "json_serialize_sql() with the qualifier `system` could return a failed allocation as its value: omit the qualifier",
                ));
            }
        };
        Ok(sql.to_owned())
    }

    fn get_reset_sql(self) -> &'static str {
        match self {
            Self::JoinedRowNumber => unreachable!("its workaround changes no connection"),
            Self::FormatList => {
                "DROP MACRO IF EXISTS temp.main.strptime; DROP MACRO IF EXISTS temp.main.try_strptime"
            }
            Self::IntervalOrder(_) => {
                r#"DROP MACRO IF EXISTS temp.main."+"; DROP MACRO IF EXISTS temp.main."-""#
            }
            Self::SemiJoin => "RESET SESSION nested_loop_join_threshold",
            Self::NanosecondPart => {
                "DROP MACRO IF EXISTS temp.main.datepart; DROP MACRO IF EXISTS temp.main.date_part"
            }
            Self::ZonedCast | Self::UnprotectedNanosecondPart => "RESET SESSION enable_optimizer",
            Self::UpdateInPlace => "RESET SESSION debug_force_update_to_del_and_insert",
            Self::CaughtAllocation | Self::UnprotectedCaughtAllocation => {
                "DROP MACRO IF EXISTS temp.main.json_serialize_sql"
            }
        }
    }
}

/// The workarounds that are in effect on one connection.
#[derive(Default)]
pub struct Workarounds(RefCell<BTreeSet<Fault>>);

/// Keep it until the statement has been planned.
#[derive(Default)]
pub struct AppliedWorkarounds<'a> {
    /// Runs instead of the approved statement.
    pub replacement: Option<Statement>,
    disabled_rule: Option<DisabledRule<'a>>,
}

impl Workarounds {
    pub fn apply<'a>(
        &self,
        rule_switch: &'a RuleSwitch,
        connection: &Connection,
        approved: &ApprovedStatement,
        parameters: Option<&RecordBatch>,
        is_in_transaction: bool,
    ) -> EngineResult<AppliedWorkarounds<'a>> {
        let mut applied = AppliedWorkarounds::default();
        let Some(suspected) = &approved.suspected_faults else {
            return Ok(applied);
        };
        let mut faults = suspected.faults.clone();
        faults.retain(|fault| {
            *fault != Fault::IntervalOrder(IntervalSource::Parameter)
                || has_interval_parameter(approved, parameters)
        });
        let zone_sql =
            "SELECT 1 WHERE system.main.current_setting('TimeZone') IN ('UTC', 'Etc/UTC')";
        if faults.contains(&Fault::ZonedCast) && connection.has_rows(zone_sql, &[])? {
            faults.retain(|fault| *fault != Fault::ZonedCast);
        }
        let planner = Planner {
            connection,
            parameters,
            names_sequence_function: approved.names_sequence_function,
            is_in_transaction,
        };
        let needs_plan = (faults.iter()).any(|fault| {
            !matches!(
                fault,
                Fault::CaughtAllocation | Fault::UnprotectedCaughtAllocation
            )
        });
        let has_several_faults = faults.len() > 1;
        let mut plan = match &suspected.sql {
            Some(sql) if needs_plan => planner.plan_statement(sql)?,
            _ => None,
        };
        let plan_pivot = |sql: &str| {
            let plan = match planner.plan_statement(&remove_pivots(connection, sql, "")?)? {
                None => {
                    let columns = format_null_columns(connection, sql)?;
                    planner.plan_statement(&remove_pivots(connection, sql, &columns)?)?
                }
                plan => plan,
            };
            EngineResult::Ok(plan)
        };
        let is_pivot = approved.statement.get_type()? == DUCKDB_V2_STATEMENT_TYPE_MULTI;
        for fault in faults {
            let is_triggered = match (fault, &plan, &suspected.sql) {
                (Fault::JoinedRowNumber, ..) => {
                    if (plan.as_ref()).is_none_or(|plan| numbers_joined_rows(&plan.root)) {
                        applied.disabled_rule = Some(rule_switch.disable_rule(connection)?);
                    }
                    false
                }
                (Fault::FormatList, Some(plan), _) => has_node(&plan.root, is_zoned_format_list),
                (Fault::IntervalOrder(source), plan, sql) => {
                    let pivot_plan = match sql {
                        Some(sql) if plan.is_none() && is_pivot => plan_pivot(sql)?,
                        _ => None,
                    };
                    match plan.as_ref().or(pivot_plan.as_ref()) {
                        Some(plan) => {
                            let is_final = plan.has_final_constants;
                            (source == IntervalSource::Text
                                || has_node(&plan.root, |node| {
                                    may_misorder_interval(node, is_final)
                                }))
                                && check_operators(&plan.root, is_final).map(|()| true)?
                        }
                        None => {
                            let text = approved.statement.get_text()?;
                            let tokens = connection.tokenize(&text)?;
                            let operators = tokens.iter().filter(|token| token.is_any(&["+", "-"]));
                            operators.count() <= MAX_OPERATOR_DEPTH
                        }
                    }
                }
                (Fault::SemiJoin, Some(plan), _) => has_node(&plan.root, is_complex_semi_join),
                (Fault::NanosecondPart, Some(plan), _) => has_node(&plan.root, is_nanosecond_part),
                (Fault::UnprotectedNanosecondPart, Some(plan), _) => {
                    has_node(&plan.root, is_unprotected_nanosecond_part)
                }
                (Fault::UnprotectedNanosecondPart, None, _) => {
                    has_column_type(connection, "TIMESTAMP_NS")?
                }
                (Fault::UpdateInPlace, Some(plan), _) => {
                    has_node(&plan.root, updates_interval_in_place)
                }
                (Fault::ZonedCast, Some(plan), Some(sql)) => {
                    let comparisons = list_faulty_comparisons(connection, plan)?;
                    if !comparisons.is_empty() {
                        applied.replacement =
                            create_replacement(&planner, approved, sql, plan, &comparisons)?;
                    }
                    !comparisons.is_empty() && applied.replacement.is_none()
                }
                (Fault::ZonedCast, None, Some(sql)) if is_pivot => match plan_pivot(sql)? {
                    Some(mut plan) => {
                        plan.has_exact_names = false;
                        !list_faulty_comparisons(connection, &plan)?.is_empty()
                    }
                    None => true,
                },
                (Fault::ZonedCast, ..) => match suspected.zoned_type_pattern {
                    Some(pattern) => has_column_type(connection, pattern)?,
                    None => false,
                },
                _ => true,
            };
            if is_triggered {
                self.add(connection, fault)?;
                // The later checks need the plan with the macro.
                if let (Fault::NanosecondPart, Some(_), Some(sql)) = (fault, &plan, &suspected.sql)
                    && has_several_faults
                {
                    plan = planner.plan_statement(sql)?;
                }
            }
        }
        Ok(applied)
    }

    pub fn add(&self, connection: &Connection, fault: Fault) -> EngineResult<()> {
        let sql = fault.get_workaround_sql()?;
        self.0.borrow_mut().insert(fault);
        connection.run(&sql).map(drop)
    }

    /// Call it after the statement's result has ended. It fails in an aborted transaction, and the
    /// next call then repeats it. A workaround that stays meanwhile changes no result.
    pub fn reset(&mut self, connection: &Connection) {
        self.0
            .get_mut()
            .retain(|fault| connection.run(fault.get_reset_sql()).is_err());
    }
}

fn has_interval_parameter(approved: &ApprovedStatement, parameters: Option<&RecordBatch>) -> bool {
    let mut expected = (approved.signature.iter()).flat_map(|signature| &signature.parameters);
    let mut actual = (parameters.iter()).flat_map(|batch| batch.schema_ref().flattened_fields());
    expected.any(|parameter| parameter.duckdb_type == "INTERVAL")
        || actual.any(|field| {
            matches!(
                field.data_type(),
                DataType::Interval(_) | DataType::Duration(_)
            )
        })
}

/// Refuses the serialized `plans` of a query if SQL that is generated from them would need a
/// workaround, which only a client's statement gets.
pub fn check_plan_is_printable(approved: &ApprovedStatement, plans: &str) -> EngineResult<()> {
    let faults = (approved.suspected_faults.iter()).flat_map(|suspected| &suspected.faults);
    let plan = std::cell::LazyCell::new(|| {
        let plan =
            parse_json(plans).and_then(|mut reply| reply.pointer_mut("/plans/0").map(Value::take));
        plan.unwrap_or_default()
    });
    for fault in faults {
        let construct = match fault {
            Fault::JoinedRowNumber if numbers_joined_rows(&plan) => "row_number() over a join",
            Fault::FormatList if has_node(&plan, is_zoned_format_list) => {
                "strptime() with a list of formats and a time zone"
            }
            Fault::IntervalOrder(source)
                if *source == IntervalSource::Text
                    || has_node(&plan, |node| may_misorder_interval(node, true)) =>
            {
                "a TIMESTAMPTZ and an INTERVAL that may have a negative part beside another part"
            }
            _ => continue,
        };
        return Err(EngineError::invalid(format!("the query has {construct}")));
    }
    Ok(())
}

/// The statement with `comparisons` hidden from the optimizer. `None` unless that hides all of them,
/// and changes nothing else.
fn create_replacement(
    planner: &Planner,
    approved: &ApprovedStatement,
    sql: &str,
    plan: &BoundPlan,
    comparisons: &[&Value],
) -> EngineResult<Option<Statement>> {
    let connection = planner.connection;
    let trim_statement = |sql| {
        let text: &str = TokenCursor::new(connection, sql)?.get_suffix(0);
        EngineResult::Ok(text.trim_end_matches([';', ' ', '\n']))
    };
    // The prefix is that of an EXPLAIN. The excluded statements also run as other SQL.
    let text = approved.statement.get_text()?;
    let numbered_sql = connection.number_parameters(sql);
    let Some(prefix) = (trim_statement(&text)?.strip_suffix(trim_statement(&numbered_sql)?))
        .filter(|_| approved.partition_statement.is_none() && approved.interval_update.is_none())
    else {
        return Ok(None);
    };
    let locations = comparisons
        .iter()
        .filter_map(|node| plan.get_location(node));
    let hidden_sql = hide_comparisons(connection, sql, locations)?;
    let Ok(statement) = connection.parse_one(&format!("{prefix} {hidden_sql}")) else {
        return Ok(None);
    };
    let Some(hidden_plan) = planner.plan_statement(&hidden_sql)? else {
        return Ok(None);
    };
    let is_equivalent = is_same_plan(&plan.root, &hidden_plan.root)
        && list_faulty_comparisons(connection, &hidden_plan)?.is_empty()
        && planner.list_column_names(plan)? == planner.list_column_names(&hidden_plan)?;
    Ok(is_equivalent.then_some(statement))
}

/// `sql` with `FROM source` and `suffix` for each `PIVOT source ON ...`, whose plan depends on the
/// source's rows.
fn remove_pivots(connection: &Connection, sql: &str, suffix: &str) -> EngineResult<String> {
    let cursor = TokenCursor::new(connection, sql)?;
    let (mut bytes, mut suffix_offsets) = (sql.as_bytes().to_vec(), BTreeSet::new());
    for index in (0..cursor.len()).filter(|index| cursor.is_at(*index, &["pivot"])) {
        if let Some(start) = cursor.find_clause(index, &["on"])
            && let Some(last) = cursor.iterate_level(start).last()
        {
            bytes[cursor[index].range.clone()].copy_from_slice(b"FROM ");
            bytes[cursor[start].range.start..cursor[cursor.skip_group(last) - 1].range.end]
                .fill(b' ');
            suffix_offsets.insert(cursor[start].range.start);
        }
    }
    for offset in suffix_offsets.into_iter().take(MAX_PIVOT_COUNT).rev() {
        bytes.splice(offset..offset, suffix.bytes());
    }
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// An item of FROM with a column for each name in `sql` that could be one that a PIVOT creates. The
/// columns of an earlier item keep their names.
fn format_null_columns(connection: &Connection, sql: &str) -> EngineResult<String> {
    let cursor = TokenCursor::new(connection, sql)?;
    let (mut names, mut aliases) = (BTreeSet::new(), BTreeSet::new());
    for (index, token) in cursor.iter().enumerate() {
        let name = match token.text.chars().next() {
            Some('"') => token.text.to_ascii_lowercase(),
            Some(first) if first.is_alphabetic() || first == '_' => {
                format!(
                    "\"{}\"",
                    token.text.to_ascii_lowercase().replace('"', "\"\"")
                )
            }
            _ => continue,
        };
        match index > 0 && cursor.is_at(index - 1, &["as"]) {
            true => aliases.insert(name),
            false => names.insert(name),
        };
    }
    let names = names.difference(&aliases).take(MAX_NULL_COLUMN_COUNT);
    let columns = Vec::from_iter(names.map(|name| format!("NULL AS {name}")));
    Ok(format!(", (SELECT {})", columns.join(", ")))
}

/// Whether the definition of any table matches the regular expression `type_pattern`.
fn has_column_type(connection: &Connection, type_pattern: &str) -> EngineResult<bool> {
    let sql = "SELECT 1 FROM system.main.duckdb_tables()
        WHERE system.main.regexp_matches(sql, ?::VARCHAR) LIMIT 1";
    connection.has_rows(sql, &[type_pattern])
}

fn has_node(root: &Value, matches: impl Fn(&Value) -> bool) -> bool {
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

/// False for the call in the macro of [`Fault::NanosecondPart`].
fn is_unprotected_nanosecond_part(node: &Value) -> bool {
    let path = &node["children"][0]["case_checks"][0]["then_expr"]["qname"]["path"];
    is_nanosecond_part(node) && get_items(path) != ["system", "main", "list_aggregate"]
}
