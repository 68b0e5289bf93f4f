//! Derives what a statement reads and writes from its bound, unoptimized plan, which DuckDB
//! serializes as JSON.

use pagelayer_engine_protocol::types::*;

use serde_json::Value;

use super::binding_hash::hash_plan;
use super::builtins::*;
use super::foreign_keys::check_referencing_tables;
use super::index_types::check_index_keys;
use super::positional_join::check_positional_joins;
use super::references::{Reference, References, normalize_name};
use super::sequences::list_expression_references;
use super::type_depth::check_type_depth;
use super::{create_file_error, create_protected_error};
pub use crate::catalog::get_items;
use crate::catalog::{create_table_name, get_path, get_plan};
use crate::duckdb::Connection;
use crate::writer::equal_intervals::{
    IntervalColumn, has_several_matched_actions, list_planned_columns,
};
use crate::writer::new_views::ViewChange;
use crate::writer::partition;
use crate::writer::repeated_keys::Update;

pub fn get_text<'a>(value: &'a Value, key: &str) -> &'a str {
    value[key].as_str().unwrap_or_default()
}

/// The functions that the unbound expressions in `value` call.
pub fn list_calls(value: &Value) -> Vec<String> {
    let fields = value.as_object().into_iter().flat_map(|map| map.values());
    let nested_calls = fields.chain(get_items(value)).flat_map(list_calls);
    let name = value["function_name"].as_str().map(normalize_name);
    name.into_iter().chain(nested_calls).collect()
}

/// Whether a scan of the table `path`, or of any CTE, can start after `node` has produced rows: in a union's later
/// input, which `is_late` stands for, with no operator above it that first reads all of its input.
fn has_late_scan(node: &Value, path: &[&str], is_late: bool) -> bool {
    let operator = get_text(node, "type").trim_start_matches("LOGICAL_");
    let is_blocking = ["AGGREGATE_AND_GROUP_BY", "ORDER_BY", "DISTINCT"].contains(&operator);
    if matches!(operator, "GET" | "CTE_REF") {
        return is_late && (operator == "CTE_REF" || get_path(&node["function_data"]) == path);
    }
    (is_late || !is_blocking)
        && (get_items(&node["children"]).iter().enumerate()).any(|(index, child)| {
            has_late_scan(child, path, is_late || (operator == "UNION" && index > 0))
        })
}

pub fn create_late_scan_error() -> EngineError {
    EngineError::invalid(
        "DuckDB can insert rows twice if an INSERT or MERGE with RETURNING reads its own table in a UNION ALL: omit RETURNING, or store the query's result first",
    )
}

/// Collects the analysis of one statement.
pub struct Inspector<'a> {
    pub connection: &'a Connection,
    pub analysis: StatementAnalysis,
    /// The partition that stands for a partitioned table. The statement may write to no other.
    target: Option<String>,
    pub is_volatile: bool,
    /// The plan's sequences, and the calls in the constraints of the written tables, which it does not bind.
    pub references: References,
    /// For a SET, the statement with the value that was checked. Its expression could give another.
    pub constant_setting: Option<String>,
    pub view_change: Option<ViewChange>,
    pub has_plan: bool,
    /// The syntax tree of the stored view that it creates.
    pub view_query: Option<Value>,
    /// The plan has rows that come from no table.
    pub has_constant_rows: bool,
    is_in_index: bool,
    /// The target of an INSERT or MERGE with RETURNING, if a scan of it could see the inserted rows.
    late_scanned_table: Option<TableName>,
    /// The targets of each INSERT or MERGE that returns its rows, to a client or to a trigger.
    pub returning_tables: Vec<TableName>,
    /// Those that the plan updates in place.
    pub interval_columns: Vec<IntervalColumn>,
    /// Those in place.
    pub updates: Vec<Update>,
    pub has_interval_type: bool,
    /// Also in a trigger.
    pub has_several_matched_actions: bool,
}

impl<'a> Inspector<'a> {
    pub fn new(connection: &'a Connection, kind: StatementKind, target: Option<String>) -> Self {
        Self {
            connection,
            analysis: StatementAnalysis::new(kind),
            target,
            is_volatile: false,
            references: References::default(),
            constant_setting: None,
            view_change: None,
            has_plan: true,
            view_query: None,
            has_constant_rows: false,
            is_in_index: false,
            late_scanned_table: None,
            returning_tables: Vec::new(),
            interval_columns: Vec::new(),
            updates: Vec::new(),
            has_interval_type: false,
            has_several_matched_actions: false,
        }
    }

    /// Returns whether `sql` has a plan.
    pub fn inspect_plan(&mut self, sql: &str) -> EngineResult<bool> {
        let Some(plan) = get_plan(self.connection, sql)? else {
            return Ok(false);
        };
        self.analysis.needs_checkpoint |= self.analysis.kind == StatementKind::Definition
            && !crate::writer::replay::replays_exactly(self.connection, &plan)?;
        // The substitute of a statement without a plan is not that statement.
        self.analysis.is_skipped =
            self.has_plan && crate::writer::replay::is_skipped(self.connection, &plan)?;
        self.view_change = ViewChange::from_plan(&plan);
        self.visit(&plan)?;
        if self.analysis.kind != StatementKind::Query {
            self.analysis.binding_hash = hash_plan(&plan);
        }
        check_positional_joins(&plan)?;
        if (self.late_scanned_table.as_ref())
            .is_some_and(|table| self.analysis.read_tables.contains(table))
        {
            return Err(create_late_scan_error());
        }
        Ok(true)
    }

    pub fn finish(self) -> EngineResult<StatementAnalysis> {
        let mut analysis = self.analysis;
        analysis.writes_database |= analysis.uses_sequences
            || analysis
                .written_tables
                .iter()
                .any(|table| !table.is_temporary());
        let written_tables = std::collections::BTreeSet::from_iter(&analysis.written_tables);
        analysis.repeats_write = written_tables.len() < analysis.written_tables.len();
        for tables in [&mut analysis.read_tables, &mut analysis.written_tables] {
            partition::replace_partition_names(self.connection, tables)?;
            tables.sort();
            tables.dedup();
            analysis.uses_temporary_objects |= tables.iter().any(TableName::is_temporary);
        }
        analysis.defined_objects.sort();
        analysis.defined_objects.dedup();
        analysis.uses_temporary_objects |= analysis.defines_temporary_object();
        Ok(analysis)
    }

    fn visit(&mut self, value: &Value) -> EngineResult<()> {
        let Value::Object(fields) = value else {
            return get_items(value)
                .iter()
                .try_for_each(|item| self.visit(item));
        };
        self.has_interval_type |= value["id"] == "INTERVAL";
        if let Some(info) = fields.get("sequence_create_info") {
            self.analysis.uses_sequences = true;
            (self.references.0).insert(Reference::Sequence(get_path(info).join(".")));
        }
        if let Some(operator) = get_text(value, "type").strip_prefix("LOGICAL_") {
            self.visit_operator(operator, value)?;
        } else if value["type"] == "BOUND_FUNCTION" {
            let name = get_function_name(value);
            self.is_volatile |= VOLATILE_FUNCTIONS.contains(&name);
            if DENIED_SCALAR_FUNCTIONS.contains(&name) {
                return Err(create_file_error(&format!("call {name}()")));
            }
            if self.is_in_index && CONNECTION_BOUND_FUNCTIONS.contains(&name) {
                return Err(EngineError::invalid(format!(
                    "an index cannot call {name}(): DuckDB crashes at a write to its table after the connection that bound the index has closed; store the value in a column, and index that"
                )));
            }
        }
        fields.values().try_for_each(|field| self.visit(field))
    }

    fn visit_operator(&mut self, operator: &str, node: &Value) -> EngineResult<()> {
        self.has_constant_rows |= get_items(&node["children"]).is_empty()
            && operator != "CTE_REF"
            && get_function_name(node) != "seq_scan"
            && !["ALTER", "DROP"].contains(&operator)
            && !operator.starts_with("CREATE_");
        match operator {
            "GET" => match get_function_name(node) {
                "seq_scan" => self.add_read_table(&get_path(&node["function_data"])),
                name if PURE_TABLE_FUNCTIONS.contains(&name) => {}
                name if CATALOG_TABLE_FUNCTIONS.contains(&name) => {
                    self.analysis.reads_unknown_tables = true
                }
                name => return Err(create_file_error(&format!("call {name}()"))),
            },
            // Rows that the binder has computed, as for DESCRIBE.
            "CHUNK_GET" => self.analysis.reads_unknown_tables = true,
            "SAMPLE" => self.is_volatile = true,
            "INSERT" | "UPDATE" | "DELETE" | "MERGE_INTO" => self.visit_write(operator, node)?,
            "CREATE_TABLE" | "CREATE_VIEW" | "CREATE_INDEX" | "CREATE_TRIGGER"
            | "CREATE_SCHEMA" | "CREATE_SEQUENCE" | "CREATE_MACRO" | "CREATE_TYPE" | "ALTER"
            | "DROP" => {
                if operator == "CREATE_TABLE" && !get_items(&node["children"]).is_empty() {
                    self.analysis.kind = StatementKind::CreateTableAs;
                }
                if operator == "CREATE_VIEW" && node["info"]["temporary"] != true {
                    self.view_query = Some(node["info"]["query"].clone());
                }
                self.is_in_index = operator == "CREATE_INDEX";
                if self.is_in_index {
                    check_index_keys(self.connection, node)?;
                }
                check_type_depth(&node["info"])?;
                self.visit_definition(operator, &node["info"])?;
            }
            "VACUUM" => {
                self.analysis.writes_database = true;
                self.analysis.reads_unknown_tables |= get_items(&node["children"]).is_empty();
            }
            "SET" | "RESET" if node["scope"] == "VARIABLE" => {}
            "SET" | "RESET" => self.visit_setting(operator, node)?,
            _ if PURE_OPERATORS.contains(&operator) => {}
            _ => {
                return Err(EngineError::denied(format!(
                    "clients may not run {operator}"
                )));
            }
        }
        Ok(())
    }

    pub fn visit_write(&mut self, operator: &str, node: &Value) -> EngineResult<()> {
        let only_inserts =
            operator == "INSERT" && matches!(get_text(node, "action_type"), "THROW" | "");
        self.add_change(only_inserts)?;
        self.analysis.needs_checkpoint |=
            !crate::writer::replay::updates_replay_exactly(self.connection, node)?
                || crate::writer::replay::may_extend_structs(self.connection, node)?;
        self.analysis.updates_in_place |=
            crate::catalog::list_updated_columns(node).next().is_some();
        self.updates.extend(Update::from_operator(node));
        self.interval_columns.extend(list_planned_columns(node));
        self.has_several_matched_actions |= has_several_matched_actions(node);
        let mut path = get_path(&node["table_info"]);
        self.add_written_table(&path)?;
        (self.analysis.referencing_tables).extend(check_referencing_tables(self.connection, node)?);
        // The rewriting for a partitioned table reads the whole query first.
        if matches!(operator, "INSERT" | "MERGE_INTO")
            && node["return_chunk"] == true
            && self.target.is_none()
        {
            self.returning_tables.extend(create_table_name(&path));
            if has_late_scan(node, &path, false) {
                self.late_scanned_table = create_table_name(&path);
            }
        }
        let constraints = &node["table_info"]["constraints"];
        // The check of a foreign key reads the other table.
        for constraint in get_items(constraints) {
            if let Some(other) = constraint["table"].as_str()
                && !(only_inserts && constraint["fk_type"] == "FK_TYPE_PRIMARY_KEY_TABLE")
            {
                path.pop();
                path.push(other);
                self.add_read_table(&path);
            }
        }
        if operator != "DELETE" {
            (self.references.0).extend(list_expression_references(&node["table_info"]));
        }
        Ok(())
    }

    fn visit_setting(&mut self, operator: &str, node: &Value) -> EngineResult<()> {
        let name = get_text(node, "name").to_lowercase();
        if node["scope"] == "GLOBAL" || !SESSION_SETTINGS.contains(&name.as_str()) {
            return Err(EngineError::denied(format!(
                "clients may not change the setting {name}; only variables, and {} of their own session",
                SESSION_SETTINGS.join(", ")
            )));
        }
        if operator == "SET" {
            let value = node["value"]["value"]
                .as_str()
                .filter(|_| node["value"]["type"]["id"] == "VARCHAR");
            let value = value.ok_or_else(|| {
                EngineError::invalid(format!("the setting {name} needs a string"))
            })?;
            self.check_path(&[&normalize_name(value)])?;
            self.constant_setting = Some(format!("SET {name} = {}", quote_string(value)));
        }
        Ok(())
    }

    /// Records that the statement changes rows.
    pub fn add_change(&mut self, only_inserts: bool) -> EngineResult<()> {
        self.analysis.kind = match self.analysis.kind {
            StatementKind::Query | StatementKind::Insert if only_inserts => StatementKind::Insert,
            StatementKind::Session => {
                return Err(EngineError::denied("SET may not contain a write"));
            }
            StatementKind::Definition | StatementKind::CreateTableAs => StatementKind::Definition,
            _ => StatementKind::Modify,
        };
        Ok(())
    }

    pub fn add_read_table(&mut self, path: &[&str]) {
        let table = create_table_name(path);
        self.analysis.reads_unknown_tables |= table.is_none();
        self.analysis.reads_unknown_rows |= table.is_none();
        self.analysis.read_tables.extend(table);
    }

    pub fn add_written_table(&mut self, path: &[&str]) -> EngineResult<()> {
        self.check_path(path)?;
        let table = create_table_name(path);
        self.analysis.writes_unknown_tables |= table.is_none();
        self.analysis.writes_database |= table.is_none();
        self.analysis.written_tables.extend(table);
        Ok(())
    }

    pub fn check_path(&self, path: &[&str]) -> EngineResult<()> {
        let is_target = |part: &str| {
            self.target
                .as_ref()
                .is_some_and(|target| target.eq_ignore_ascii_case(part))
        };
        if path
            .iter()
            .any(|part| part.to_ascii_lowercase().contains(PROTECTED_SCHEMA) && !is_target(part))
        {
            return Err(create_protected_error());
        }
        Ok(())
    }
}

fn get_function_name(node: &Value) -> &str {
    let last_part = node["qname"]["path"]
        .as_array()
        .and_then(|path| path.last());
    last_part
        .and_then(Value::as_str)
        .unwrap_or_else(|| get_text(node, "name"))
}
