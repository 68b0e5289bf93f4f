//! Encloses the holes of a query in markers, in DuckDB's syntax tree (I28).
//!
//! A literal or a parameter is marked only if each of its uses is in an operand of a comparison of a
//! WHERE clause, outside every select list. It then names no column, and is no ordinal or limit. The
//! tree also confirms the service's lexing: a literal must have exactly the candidate's bytes.
//!
//! If a view or a macro reads the clock, temporary macros with the names of the clock functions mark it.

use std::collections::BTreeSet;

use pagelayer_analysis::{CLOCK_FUNCTIONS, Hole, format_marker, format_type};
use pagelayer_engine_protocol::reader::*;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use super::decimal_widening::get_location;
use super::settings::{capture_settings, restore_settings};
use crate::catalog::{get_items, parse_json, serialize_query, visit_nodes};
use crate::duckdb::{Connection, Instance};
use crate::guard::{CLOCK_WORDS, Guard, VolatileTables};
use crate::parameters::{BoundQuery, parse_query, print_query};

/// With more uses of holes, the marked query could be far larger than the client's.
const MAX_MARKER_COUNT: usize = 256;

/// DuckDB binds each as a call of another clock function.
const CLOCK_KEYWORDS: [&str; 2] = ["current_timestamp", "localtimestamp"];

pub struct Marker<'a> {
    pub connection: &'a Connection,
    pub guard: &'a Guard,
    pub volatile_tables: &'a VolatileTables,
    pub sql: &'a str,
    pub parameter_names: &'a [String],
}

/// Where a node stands in the syntax tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Position {
    /// In a select list, where it can be part of a column's name.
    Output,
    Other,
    /// A WHERE clause, or an operand of its AND, OR or NOT.
    Condition,
    /// An operand of a condition's comparison, or of a cast of one.
    Operand,
    /// An argument of a function in such an operand.
    Argument,
}

impl Position {
    /// The position of the field `key` of `node`, which stands at this one.
    fn enter_field(self, node: &Value, key: &str) -> Self {
        use Position::*;
        let (class, kind) = (node["class"].as_str(), node["type"].as_str());
        match (self, class, kind, key) {
            (Output, ..) | (.., "select_list") => Output,
            (.., "where_clause") => Condition,
            (Condition, Some("CONJUNCTION"), ..) | (Condition, _, Some("OPERATOR_NOT"), _) => {
                Condition
            }
            (Condition, Some("COMPARISON" | "BETWEEN"), ..)
            | (Condition, _, Some("COMPARE_IN" | "COMPARE_NOT_IN"), _) => Operand,
            (Operand | Argument, Some("CAST"), _, "child") => self,
            (Operand | Argument, Some("FUNCTION"), _, "arguments")
            | (Argument, None, _, "expression") => Argument,
            _ => Other,
        }
    }
}

/// Visits each object with its JSON pointer, before its children.
fn visit_positions(
    node: &Value,
    pointer: &mut String,
    position: Position,
    visit: &mut impl FnMut(&Value, &str, Position),
) {
    if node.is_object() {
        visit(node, pointer, position);
    }
    let fields = (node.as_object().into_iter().flatten())
        .filter(|(_, child)| child.is_object() || child.is_array())
        .map(|(key, child)| (key.clone(), child, position.enter_field(node, key)));
    let items = (get_items(node).iter().enumerate())
        .map(|(index, child)| (index.to_string(), child, position));
    for (key, child, child_position) in fields.chain(items) {
        let length = pointer.len();
        pointer.extend(["/", &key]);
        visit_positions(child, pointer, child_position, visit);
        pointer.truncate(length);
    }
}

fn is_clock(node: &Value) -> bool {
    let is_named = |name: &Value, other: &str| {
        name.as_str()
            .is_some_and(|name| name.eq_ignore_ascii_case(other))
    };
    match (node["class"].as_str(), get_items(&node["column_names"])) {
        (Some("FUNCTION"), _) if get_items(&node["arguments"]).is_empty() => {
            (CLOCK_FUNCTIONS.iter()).any(|(other, _)| is_named(&node["function_name"], other))
        }
        (Some("COLUMN_REF"), [name]) => CLOCK_WORDS.iter().any(|other| is_named(name, other)),
        _ => false,
    }
}

/// The types to which `plan` casts a constant with the position and the text of the syntax node `literal`.
/// A view's or a macro's constants have positions in their own text, so one of those can match too.
fn list_literal_types(plan: &Value, literal: &Value) -> BTreeSet<Option<String>> {
    let (location, mut types) = (get_location(literal), BTreeSet::new());
    let has_text = |value: &Value| match value {
        Value::String(text) => literal["literal"]["text"] == *text,
        number => literal["literal"]["text"] == *number.to_string().as_str(),
    };
    visit_nodes(plan, &mut |node| {
        if let [operand] = get_items(&node["children"])
            && node["type"] == "OPERATOR_CAST"
            && operand["type"] == "VALUE_CONSTANT"
            && [node, operand].map(get_location) == [location; 2]
            && has_text(&operand["value"]["value"])
        {
            types.insert(format_type(&node["return_type"]));
        }
    });
    types
}

/// Replaces the node at `pointer` by `replacement`, which takes its alias, and returns it.
fn replace_node(syntax: &mut Value, pointer: &str, mut replacement: Value) -> Option<Value> {
    let node = syntax.pointer_mut(pointer)?;
    replacement["alias"] = std::mem::replace(node.get_mut("alias")?, "".into());
    Some(std::mem::replace(node, replacement))
}

pub fn serialize_marked_plan(
    instance: &Instance,
    connection: &Connection,
    query: &MarkedQuery,
    is_optimized: bool,
) -> EngineResult<String> {
    let sql = format!(
        "SELECT system.main.json_serialize_plan({}, optimize := {is_optimized})",
        quote_string(query.sql.as_deref().unwrap_or_default())
    );
    if !query.shadows_clock {
        return Ok(connection.query_value(&sql, &[])?.unwrap_or_default());
    }
    // No client's statement may ever see these macros.
    let private_connection = instance.connect()?;
    restore_settings(&private_connection, &capture_settings(connection)?)?;
    for (name, _) in CLOCK_FUNCTIONS
        .iter()
        .filter(|(name, _)| !CLOCK_KEYWORDS.contains(name))
    {
        let name = quote_identifier(name);
        let marker = format_marker(Hole::Clock, &format!("system.main.{name}()"));
        private_connection.run(&format!("CREATE TEMP MACRO {name}() AS {marker}"))?;
    }
    Ok(private_connection
        .query_value(&sql, &[])?
        .unwrap_or_default())
}

impl Marker<'_> {
    /// `bound_query` is the query of `plan`, if that has parameters.
    pub fn add_marked_query(
        &self,
        plan: &mut SerializedPlan,
        bound_query: Option<BoundQuery>,
        candidates: &[HoleCandidate],
    ) -> EngineResult<()> {
        plan.may_use_present_offset = self
            .guard
            .may_use_present_offset(self.connection, self.sql)?;
        let Some(syntax) = serialize_query(self.connection, self.sql)? else {
            return Ok(());
        };
        let mut uses = self.list_uses(&syntax, candidates);
        // Both trees have the same shape, apart from the constants that replace parameters.
        let syntax = bound_query.map_or(syntax, |query| query.syntax);
        if uses.len() > MAX_MARKER_COUNT {
            return Ok(());
        }
        let shadows_clock = plan.reads_clock && self.has_unmarked_clock(&syntax, &uses)?;
        if shadows_clock && !self.can_shadow_clock()? {
            return Ok(());
        }
        uses.retain(|(hole, _)| !shadows_clock || *hole != Hole::Clock);
        let mut candidate_indexes =
            Vec::from_iter(uses.iter().filter_map(|(hole, _)| match hole {
                Hole::Clock => None,
                Hole::Value(index) => Some(*index),
            }));
        candidate_indexes.sort_unstable();
        candidate_indexes.dedup();
        let sql = match shadows_clock || !uses.is_empty() {
            true => match self.insert_markers(syntax, &uses, &plan.json)? {
                None => return Ok(()),
                sql => sql,
            },
            false => None,
        };
        plan.marked_query = Some(MarkedQuery {
            sql,
            shadows_clock,
            candidate_indexes,
        });
        Ok(())
    }

    /// Each use of a hole, with its JSON pointer.
    fn list_uses(&self, syntax: &Value, candidates: &[HoleCandidate]) -> Vec<(Hole, String)> {
        // The tree has the positions of the numbered text.
        let has_exact_positions = self.connection.number_parameters(self.sql) == self.sql;
        let (mut uses, mut rejected_holes) = (Vec::new(), Vec::new());
        visit_positions(
            syntax,
            &mut String::new(),
            Position::Other,
            &mut |node, pointer, position| {
                if is_clock(node) {
                    uses.push((Hole::Clock, pointer.to_owned()));
                }
                if !matches!(
                    node["class"].as_str(),
                    Some("CONSTANT" | "CAST" | "PARAMETER")
                ) {
                    return;
                }
                for candidate in candidates {
                    let suffix = match &candidate.source {
                        HoleSource::Literal(range) if has_exact_positions => {
                            self.match_literal(node, range)
                        }
                        HoleSource::Literal(_) => None,
                        HoleSource::Parameter(index) => {
                            self.match_parameter(node, *index).then_some("")
                        }
                    };
                    match (suffix, position, candidate.is_time) {
                        (None, ..) => {}
                        (Some(suffix), Position::Operand, _)
                        | (Some(suffix), Position::Argument, true) => {
                            uses.push((Hole::Value(candidate.index), format!("{pointer}{suffix}")));
                        }
                        _ => rejected_holes.push(Hole::Value(candidate.index)),
                    }
                }
            },
        );
        uses.retain(|(hole, _)| !rejected_holes.contains(hole));
        uses
    }

    fn match_parameter(&self, node: &Value, index: usize) -> bool {
        let names = node["identifier"]
            .as_str()
            .zip(self.parameter_names.get(index));
        node["class"] == "PARAMETER"
            && names.is_some_and(|(name, other)| name.eq_ignore_ascii_case(other))
    }

    /// If `node` is or casts the literal in `range`, the JSON pointer from `node` to the literal.
    fn match_literal(&self, node: &Value, range: &std::ops::Range<usize>) -> Option<&'static str> {
        let (offset, length) = get_location(node)?;
        if offset + length != range.end as u64 {
            return None;
        }
        let (constant, suffix) = match node.get("child") {
            // The string of `TIMESTAMP '2027-01-10'` has no position of its own.
            Some(child) if get_location(child).is_none() => (child, "/child"),
            _ if offset == range.start as u64 => (node, ""),
            _ => return None,
        };
        let text = constant["literal"]["text"].as_str()?;
        let expected = match constant["literal"]["kind"].as_str()? {
            "STRING" => quote_string(text),
            "INTEGER" => text.to_owned(),
            _ => return None,
        };
        (self.sql.get(range.clone())? == expected).then_some(suffix)
    }

    /// Whether the query also reads the clock elsewhere, as in a view or a macro.
    fn has_unmarked_clock(&self, syntax: &Value, uses: &[(Hole, String)]) -> EngineResult<bool> {
        let (mut syntax, null) = (syntax.clone(), self.parse_expressions("NULL")?.remove(0));
        for (_, pointer) in uses.iter().filter(|(hole, _)| *hole == Hole::Clock) {
            replace_node(&mut syntax, pointer, null.clone());
        }
        let sql = print_query(self.connection, &syntax)?;
        let determinism =
            (self.guard).get_text_determinism(self.connection, &sql, self.volatile_tables)?;
        Ok(determinism != Determinism::Deterministic)
    }

    /// Whether the temporary macros would replace each read of the clock, and no macro of a user.
    fn can_shadow_clock(&self) -> EngineResult<bool> {
        let names = Vec::from_iter(CLOCK_FUNCTIONS.iter().map(|(name, _)| quote_string(name)));
        let sql = format!(
            "SELECT 1 FROM system.main.duckdb_functions() WHERE NOT internal AND system.main.lower(function_name) IN ({})",
            names.join(", ")
        );
        Ok(!self.guard.has_qualified_clock(self.connection, self.sql)?
            && !self.connection.has_rows(&sql, &[])?)
    }

    fn insert_markers(
        &self,
        mut syntax: Value,
        uses: &[(Hole, String)],
        plan_json: &str,
    ) -> EngineResult<Option<String>> {
        if uses.is_empty() {
            return print_query(self.connection, &syntax).map(Some);
        }
        let plan = parse_json(plan_json).unwrap_or_default();
        // A marker is no untyped literal, so as a comparison's operand it needs the literal's implicit cast.
        let format_typed_marker = |(hole, pointer): &(Hole, String)| {
            let (node, marker) = (syntax.pointer(pointer)?, format_marker(*hole, "NULL"));
            let is_in_cast_or_call =
                pointer.ends_with("/child") || pointer.ends_with("/expression");
            if node["class"] != "CONSTANT" || is_in_cast_or_call {
                return Some(marker);
            }
            match &*Vec::from_iter(list_literal_types(&plan, node)) {
                [] => Some(marker),
                [Some(name)] => Some(format!("CAST({marker} AS {name})")),
                _ => None,
            }
        };
        let Some(markers) = Option::<Vec<_>>::from_iter(uses.iter().map(format_typed_marker))
        else {
            return Ok(None);
        };
        let markers = self.parse_expressions(&markers.join(", "))?;
        for ((_, pointer), marker) in uses.iter().zip(markers) {
            let cast_suffix = if marker["class"] == "CAST" {
                "/child"
            } else {
                ""
            };
            let value_pointer = format!("{pointer}{cast_suffix}/case_checks/0/then_expr");
            let value = replace_node(&mut syntax, pointer, marker);
            if value
                .and_then(|value| replace_node(&mut syntax, &value_pointer, value))
                .is_none()
            {
                return Ok(None);
            }
        }
        print_query(self.connection, &syntax).map(Some)
    }

    fn parse_expressions(&self, list: &str) -> EngineResult<Vec<Value>> {
        let syntax = parse_query(self.connection, &format!("SELECT {list}"))?;
        Ok(get_items(&syntax["statements"][0]["node"]["select_list"]).to_vec())
    }
}
