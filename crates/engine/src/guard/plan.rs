//! Derives what a statement reads and writes from its bound, unoptimized plan, which DuckDB
//! serializes as JSON.

use pagelayer_engine_protocol::types::*;
use serde::Deserialize;
use serde_json::Value;

use super::*;

/// `None` if DuckDB cannot bind or serialize the statement as one plan.
pub fn get_plan(connection: &Connection, sql: &str) -> EngineResult<Option<Value>> {
    let query = "SELECT system.main.json_serialize_plan(?::VARCHAR, skip_null := true, skip_empty := true, skip_default := true)";
    let text = connection
        .query_text(query, &[sql])?
        .into_iter()
        .flatten()
        .flatten()
        .next()
        .unwrap_or_default();
    let mut deserializer = serde_json::Deserializer::from_str(&text);
    // DuckDB bounds the depth, and connection threads have a large stack.
    deserializer.disable_recursion_limit();
    let reply = match Value::deserialize(&mut deserializer) {
        Ok(reply) => Ok(reply),
        // DuckDB writes non-finite constants as bare words.
        Err(_) => serde_json::from_str(&replace_non_finite_numbers(&text)),
    };
    Ok(reply
        .ok()
        .and_then(|mut reply: Value| reply.pointer_mut("/plans/0").map(Value::take)))
}

fn replace_non_finite_numbers(text: &str) -> String {
    [":NaN", ":-Infinity", ":Infinity"]
        .iter()
        .fold(text.to_owned(), |text, word| {
            text.replace(&format!("\"value\"{word}"), "\"value\":0")
        })
}

/// The name of the view that `view` resolves to, without binding the view's query.
pub fn resolve_view(
    connection: &Connection,
    view: &TableReference,
) -> EngineResult<Option<TableName>> {
    let plan = get_plan(
        connection,
        &format!("DROP VIEW IF EXISTS {}", view.to_sql()),
    )?;
    Ok(plan.and_then(|plan| create_table_name(&get_path(&plan["info"]))))
}

/// What a plan shows beyond the analysis.
#[derive(Clone, Copy, Default)]
pub struct Findings {
    /// A temporary object other than a table.
    pub defines_temporary_object: bool,
    pub is_volatile: bool,
}

/// Completes `analysis`. The plan may write to the partition named `target`, but to no other.
pub fn analyze_plan(
    plan: &Value,
    target: Option<&str>,
    analysis: &mut StatementAnalysis,
) -> EngineResult<Findings> {
    let mut visitor = Visitor {
        analysis,
        target,
        findings: Findings::default(),
    };
    visitor.visit(plan)?;
    let Visitor {
        analysis, findings, ..
    } = visitor;
    for tables in [&mut analysis.read_tables, &mut analysis.written_tables] {
        tables.sort();
        tables.dedup();
        analysis.uses_temporary_objects |= tables.iter().any(TableName::is_temporary);
    }
    analysis.uses_temporary_objects |= findings.defines_temporary_object;
    analysis.writes_database |= analysis.uses_sequences;
    Ok(findings)
}

fn get_path(info: &Value) -> Vec<&str> {
    let parts = info["qualified_name"]["path"].as_array();
    parts
        .into_iter()
        .flatten()
        .filter_map(Value::as_str)
        .collect()
}

fn get_text<'a>(value: &'a Value, key: &str) -> &'a str {
    value[key].as_str().unwrap_or_default()
}

pub fn create_table_name<S: AsRef<str>>(path: &[S]) -> Option<TableName> {
    match path {
        [catalog, schema, name] => Some(TableName::new(
            catalog.as_ref(),
            schema.as_ref(),
            name.as_ref(),
        )),
        _ => None,
    }
}

struct Visitor<'a> {
    analysis: &'a mut StatementAnalysis,
    target: Option<&'a str>,
    findings: Findings,
}

impl Visitor<'_> {
    fn visit(&mut self, value: &Value) -> EngineResult<()> {
        match value {
            Value::Array(items) => items.iter().try_for_each(|item| self.visit(item)),
            Value::Object(fields) => {
                self.analysis.uses_sequences |= fields.contains_key("sequence_create_info");
                if let Some(operator) = get_text(value, "type").strip_prefix("LOGICAL_") {
                    self.visit_operator(operator, value)?;
                } else if get_text(value, "type") == "BOUND_FUNCTION" {
                    let name = get_function_name(value);
                    self.findings.is_volatile |= VOLATILE_FUNCTIONS.contains(&name);
                    if DENIED_SCALAR_FUNCTIONS.contains(&name) {
                        return Err(create_function_error(name));
                    }
                }
                fields.values().try_for_each(|field| self.visit(field))
            }
            _ => Ok(()),
        }
    }

    fn visit_operator(&mut self, operator: &str, node: &Value) -> EngineResult<()> {
        let info = &node["info"];
        match operator {
            "GET" => self.visit_scan(node)?,
            "INSERT" | "UPDATE" | "DELETE" | "MERGE_INTO" => {
                let only_inserts =
                    operator == "INSERT" && matches!(get_text(node, "action_type"), "THROW" | "");
                self.analysis.kind = match self.analysis.kind {
                    StatementKind::Query | StatementKind::Insert if only_inserts => {
                        StatementKind::Insert
                    }
                    StatementKind::Session => {
                        return Err(EngineError::denied("SET may not contain a write"));
                    }
                    StatementKind::Definition | StatementKind::CreateTableAs => {
                        StatementKind::Definition
                    }
                    _ => StatementKind::Modify,
                };
                self.add_written_table(&get_path(&node["table_info"]))?;
            }
            "CREATE_TABLE" => {
                if node["children"]
                    .as_array()
                    .is_some_and(|children| !children.is_empty())
                {
                    self.analysis.kind = StatementKind::CreateTableAs;
                }
                self.add_written_table(&get_path(info))?;
                // A foreign key changes the table that it references.
                let constraints = info["constraints"].as_array().into_iter().flatten();
                self.analysis.writes_unknown_tables |= constraints
                    .into_iter()
                    .any(|constraint| get_text(constraint, "type") == "FOREIGN_KEY");
            }
            "CREATE_VIEW" => {
                self.findings.defines_temporary_object = info["temporary"] == true;
                self.add_written_table(&get_path(info))?;
            }
            "CREATE_INDEX" => {
                let mut path = get_path(info);
                path.pop();
                path.push(get_text(info, "table"));
                self.add_written_table(&path)?;
            }
            "CREATE_SCHEMA"
                if get_path(info)
                    .iter()
                    .filter(|part| !part.is_empty())
                    .count()
                    > 2 =>
            {
                return Err(EngineError::invalid("nested schemas are not supported"));
            }
            "CREATE_SCHEMA" | "CREATE_SEQUENCE" | "CREATE_MACRO" | "CREATE_TYPE" => {
                self.findings.defines_temporary_object = info["temporary"] == true;
                self.analysis.writes_database = !self.findings.defines_temporary_object;
                self.check_path(&get_path(info))?;
            }
            "SAMPLE" => self.findings.is_volatile = true,
            "CREATE_TRIGGER" => self.add_unknown_write(),
            "ALTER" | "DROP" => self.visit_alter_or_drop(info)?,
            "VACUUM" => {
                self.analysis.writes_database = true;
                self.analysis.reads_unknown_tables = true;
            }
            "SET" | "RESET" => check_setting(node)?,
            "COPY_TO_FILE" | "COPY_DATABASE" | "EXPORT" | "ATTACH" | "DETACH" | "LOAD"
            | "PRAGMA" | "PREPARE" | "EXECUTE" | "TRANSACTION" | "CREATE_SECRET"
            | "UPDATE_EXTENSIONS" => {
                return Err(EngineError::denied(format!(
                    "writers may not run {operator}"
                )));
            }
            _ => {}
        }
        Ok(())
    }

    fn visit_scan(&mut self, node: &Value) -> EngineResult<()> {
        match get_function_name(node) {
            "seq_scan" => match create_table_name(&get_path(&node["function_data"])) {
                Some(table) => self.analysis.read_tables.push(table),
                None => self.analysis.reads_unknown_tables = true,
            },
            name if PURE_TABLE_FUNCTIONS.contains(&name) => {}
            name if CATALOG_TABLE_FUNCTIONS.contains(&name) => {
                self.analysis.reads_unknown_tables = true
            }
            name => return Err(create_function_error(name)),
        }
        Ok(())
    }

    fn visit_alter_or_drop(&mut self, info: &Value) -> EngineResult<()> {
        let mut path = get_path(info);
        self.check_path(&path)?;
        let object_types = [
            get_text(info, "type"),
            get_text(info, "entry_catalog_type"),
            get_text(info, "catalog_entry_type"),
        ];
        if info["cascade"] == true {
            self.add_unknown_write();
        }
        if !object_types.iter().any(|name| {
            matches!(
                *name,
                "TABLE_ENTRY" | "VIEW_ENTRY" | "ALTER_TABLE" | "ALTER_VIEW"
            )
        }) {
            // The plan does not name the table of an index or a trigger.
            self.analysis.writes_unknown_tables |= matches!(
                object_types[0],
                "INDEX_ENTRY" | "TRIGGER_ENTRY" | "ALTER_SCHEMA"
            );
            self.analysis.writes_database = true;
            return Ok(());
        }
        // With IF EXISTS a missing table stays unresolved, and may exist when the statement runs.
        self.add_written_table(&path)?;
        if let Some(new_name) = info["new_table_name"]
            .as_str()
            .or(info["new_view_name"].as_str())
        {
            path.pop();
            path.push(new_name);
            self.add_written_table(&path)?;
        }
        Ok(())
    }

    fn add_written_table(&mut self, path: &[&str]) -> EngineResult<()> {
        self.check_path(path)?;
        match create_table_name(path) {
            Some(table) => {
                self.analysis.writes_database |= !table.is_temporary();
                self.analysis.written_tables.push(table);
            }
            None => self.add_unknown_write(),
        }
        Ok(())
    }

    fn check_path(&self, path: &[&str]) -> EngineResult<()> {
        if path.iter().any(|part| {
            part.to_ascii_lowercase().contains(PROTECTED_SCHEMA) && Some(*part) != self.target
        }) {
            return Err(create_protected_error());
        }
        Ok(())
    }

    fn add_unknown_write(&mut self) {
        self.analysis.writes_unknown_tables = true;
        self.analysis.writes_database = true;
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

fn check_setting(node: &Value) -> EngineResult<()> {
    let (name, scope) = (
        get_text(node, "name").to_lowercase(),
        get_text(node, "scope"),
    );
    if scope == "VARIABLE" {
        return Ok(());
    }
    if scope == "GLOBAL" || !SESSION_SETTINGS.contains(&name.as_str()) {
        return Err(EngineError::denied(format!(
            "writers may not change the setting {name}; only variables, and {} of their own session",
            SESSION_SETTINGS.join(", ")
        )));
    }
    // The search path's own syntax allows quotes inside a name.
    if node["value"]
        .to_string()
        .to_lowercase()
        .replace(['"', '\\'], "")
        .contains(PROTECTED_SCHEMA)
    {
        return Err(create_protected_error());
    }
    Ok(())
}
