//! Makes an update in place store an INTERVAL that equals the stored one, as '30 days' equals '1 month'.
//!
//! DuckDB skips such a value only in a vector without updates. So the rows that the statement may
//! change first get two updates that cancel out. Statements that can delete and insert their rows
//! do that instead (`Fault::UpdateInPlace`).

use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::{
    FIRST_UNCOMMITTED_ROW_ID, create_table_name, get_items, get_path, get_plan, list_columns,
    list_updated_definitions, visit_nodes,
};
use crate::duckdb::{Connection, Parameters};
use crate::sql::clauses::{Modification, number_parameters};
use crate::sql::{TokenCursor, unquote};

const VALUES_TABLE: &str = "temp.main.__pagelayer_interval_values";
const ROW_IDS_TABLE: &str = "temp.main.__pagelayer_interval_rows";

/// A column whose type is or contains INTERVAL.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct IntervalColumn {
    table: TableName,
    name: String,
    is_nested: bool,
}

/// The columns that this write operator updates in place.
pub fn list_planned_columns(node: &Value) -> Vec<IntervalColumn> {
    let table = create_table_name(&get_path(&node["table_info"]));
    let definitions = (list_updated_definitions(node).into_iter().enumerate())
        .filter(|(position, _)| !keeps_value(node, *position));
    Vec::from_iter(definitions.filter_map(|(_, (_, column))| {
        Some(IntervalColumn {
            table: (table.clone()).filter(|_| has_interval(&column["type"]))?,
            name: column["name"].as_str()?.to_owned(),
            is_nested: column["type"]["id"] != "INTERVAL",
        })
    }))
}

fn has_interval(column_type: &Value) -> bool {
    let mut is_found = false;
    visit_nodes(column_type, &mut |node| {
        is_found |= node["id"] == "INTERVAL"
    });
    is_found
}

/// For RETURNING, a trigger or a CHECK, the binder sets further columns to their own values. Unlike a
/// column in the statement's text, such a reference has no name.
pub fn keeps_value(node: &Value, position: usize) -> bool {
    let (reference, projection) = (&node["expressions"][position], &node["children"][0]);
    let value = &projection["expressions"][reference["index"].as_u64().unwrap_or(0) as usize];
    node["type"] == "LOGICAL_UPDATE"
        && projection["type"] == "LOGICAL_PROJECTION"
        && [reference, value]
            .iter()
            .all(|node| node["type"] == "BOUND_REF")
        && value.get("alias").is_none()
}

/// Whether this operator is a MERGE, each of whose actions would insert a row that several source rows match.
pub fn has_several_matched_actions(node: &Value) -> bool {
    (get_items(&node["actions"]).iter())
        .any(|entry| entry["key"] == "WHEN_MATCHED" && get_items(&entry["value"]).len() > 1)
}

/// For the statement in `cursor`, which has no plan, and writes to `tables`. DuckDB never updates a
/// list, an array or a map in place.
pub fn list_stored_columns(
    connection: &Connection,
    cursor: &TokenCursor,
    has_trigger: bool,
    tables: &[TableName],
) -> EngineResult<Vec<IntervalColumn>> {
    // The quoted parts of a type are labels and field names.
    let sql = r#"SELECT database_name, schema_name, table_name, column_name, data_type
        FROM system.main.duckdb_columns() WHERE system.main.regexp_matches(
            system.main.regexp_replace(data_type, '''[^'']*''|"[^"]*"', '', 'g'), '\bINTERVAL\b'
        ) AND NOT (is_generated OR system.main.ends_with(data_type, ']')
            OR system.main.starts_with(data_type, 'MAP('))"#;
    let rows = connection.query_strings(sql, &[])?.into_iter();
    let columns = rows.map(|[catalog, schema, table, name, data_type]| IntervalColumn {
        table: TableName::new(&catalog, &schema, &table),
        name,
        is_nested: data_type != "INTERVAL",
    });
    let sets_unnamed_columns = has_trigger
        || (0..cursor.len())
            .any(|index| cursor[index].is("merge") || cursor.is_at(index, &["or", "replace"]));
    let is_named =
        |name: &str| (cursor.iter()).any(|token| unquote(token).eq_ignore_ascii_case(name));
    Ok(Vec::from_iter(columns.filter(|column| {
        tables.contains(&column.table) && (sets_unnamed_columns || is_named(&column.name))
    })))
}

/// DuckDB refuses to delete and insert a row that a foreign key references.
pub fn has_referenced_table(connection: &Connection, tables: &[TableName]) -> EngineResult<bool> {
    let sql = format!(
        "SELECT database_name, schema_name, referenced_table FROM {CONSTRAINTS_SQL}
            WHERE constraint_type = 'FOREIGN KEY'"
    );
    has_listed_table(connection, &sql, |table| tables.contains(table))
}

/// Whether the tables of `columns` have a CHECK, and none on those columns. An insert evaluates it
/// again, and an old row may no longer pass one that depends on the time.
pub fn has_only_other_checks(
    connection: &Connection,
    columns: &[IntervalColumn],
) -> EngineResult<bool> {
    let sql = format!(
        "SELECT database_name, schema_name, table_name, unnest(constraint_column_names)
            FROM {CONSTRAINTS_SQL} WHERE constraint_type = 'CHECK'"
    );
    let mut has_check = false;
    for [catalog, schema, table, name] in connection.query_strings(&sql, &[])? {
        let table = TableName::new(&catalog, &schema, &table);
        for column in columns.iter().filter(|column| column.table == table) {
            if column.name.eq_ignore_ascii_case(&name) {
                return Ok(false);
            }
            has_check = true;
        }
    }
    Ok(has_check)
}

fn has_listed_table(
    connection: &Connection,
    sql: &str,
    matches: impl Fn(&TableName) -> bool,
) -> EngineResult<bool> {
    let rows = connection.query_strings(sql, &[])?;
    Ok(
        (rows.iter())
            .any(|[catalog, schema, name]| matches(&TableName::new(catalog, schema, name))),
    )
}

#[derive(Clone)]
pub struct IntervalUpdate {
    columns: Vec<IntervalColumn>,
    /// For each of `columns`, the condition of its CHECK constraints.
    conditions: Vec<Option<String>>,
    /// Selects the ids of the rows that the statement may change. `None` stands for all rows.
    row_query: Option<String>,
    /// No column has the name `rowid`.
    has_row_ids: bool,
}

impl IntervalUpdate {
    /// `is_repeatable` says that the statement in `cursor` has one write, and no volatile expression.
    pub fn create(
        connection: &Connection,
        cursor: &TokenCursor,
        mut columns: Vec<IntervalColumn>,
        is_repeatable: bool,
    ) -> EngineResult<Self> {
        columns.sort();
        columns.dedup();
        let trigger_sql = "SELECT database_name, schema_name, table_name
            FROM system.main.duckdb_triggers() WHERE event_manipulation = 'UPDATE'";
        let mut has_row_ids = true;
        for column in &columns {
            if column.is_nested {
                return Err(column.create_refusal("its type nests the INTERVAL"));
            }
            if has_listed_table(connection, trigger_sql, |table| *table == column.table)? {
                return Err(column.create_refusal("the table has an UPDATE trigger"));
            }
            let names = list_columns(connection, &column.table)?;
            has_row_ids &= !names.iter().any(|name| name.eq_ignore_ascii_case("rowid"));
        }
        // The query lacks some of the statement's `?` markers.
        let numbered_sql = number_parameters(cursor);
        let cursor = TokenCursor::new(connection, &numbered_sql)?;
        let row_query = match format_row_query(&cursor).filter(|_| is_repeatable && has_row_ids) {
            Some(sql) if get_plan(connection, &sql)?.is_some() => Some(sql),
            _ => None,
        };
        let conditions = columns
            .iter()
            .map(|column| column.read_condition(connection));
        Ok(Self {
            conditions: conditions.collect::<EngineResult<_>>()?,
            columns,
            row_query,
            has_row_ids,
        })
    }

    /// Whether it reads only the rows that the statement may change.
    pub fn is_selective(&self) -> bool {
        self.row_query.is_some()
    }

    /// Call it before each execution of the statement, in its transaction. After the first, only
    /// the rows that the executions have inserted are new.
    pub fn mark_rows(
        &self,
        connection: &Connection,
        parameters: &Parameters,
        is_first: bool,
    ) -> EngineResult<()> {
        let Some(row_query) = &self.row_query else {
            return self.mark_selected_rows(
                connection,
                &match is_first || !self.has_row_ids {
                    true => String::new(),
                    false => format!("WHERE rowid >= {FIRST_UNCOMMITTED_ROW_ID}"),
                },
            );
        };
        let sql = format!("CREATE TEMP TABLE {ROW_IDS_TABLE} AS {row_query}");
        (connection.start(&connection.parse_one(&sql)?, parameters)?).drain()?;
        self.mark_selected_rows(
            connection,
            &format!("WHERE rowid IN (FROM {ROW_IDS_TABLE})"),
        )?;
        (connection.run(&format!("DROP TABLE {ROW_IDS_TABLE}"))).map(drop)
    }

    fn mark_selected_rows(&self, connection: &Connection, filter: &str) -> EngineResult<()> {
        (self.columns.iter().zip(&self.conditions)).try_for_each(|(column, condition)| {
            match condition.as_ref().filter(|_| self.has_row_ids) {
                Some(condition) => column.mark_checked_rows(connection, condition, filter),
                None => column.mark_rows(connection, &column.table.to_sql(), filter),
            }
        })
    }

    /// For a statement that runs on `table_sql`, a copy of some rows of its table.
    pub fn mark_copied_rows(&self, connection: &Connection, table_sql: &str) -> EngineResult<()> {
        (self.columns.iter()).try_for_each(|column| column.mark_rows(connection, table_sql, ""))
    }
}

impl IntervalColumn {
    /// `None` if no CHECK has this column, or if its text does not bind in this session.
    fn read_condition(&self, connection: &Connection) -> EngineResult<Option<String>> {
        let sql = format!(
            "SELECT database_name, schema_name, table_name, constraint_text, unnest(constraint_column_names)
                FROM {CONSTRAINTS_SQL} WHERE constraint_type = 'CHECK'"
        );
        let rows = connection.query_strings(&sql, &[])?;
        let checks = rows
            .iter()
            .filter_map(|[catalog, schema, table, text, name]| {
                let is_relevant = TableName::new(catalog, schema, table) == self.table
                    && name.eq_ignore_ascii_case(&self.name);
                let expression = text.strip_prefix("CHECK").filter(|_| is_relevant)?;
                Some(format!("CAST({expression} AS BOOLEAN) IS NOT FALSE"))
            });
        let condition = Vec::from_iter(checks).join(" AND ");
        let sql = format!("FROM {} WHERE {condition}", self.table.to_sql());
        Ok((!condition.is_empty() && get_plan(connection, &sql)?.is_some()).then_some(condition))
    }

    /// Gives each row another value that satisfies `condition`, and then its own again.
    fn mark_checked_rows(
        &self,
        connection: &Connection,
        condition: &str,
        filter: &str,
    ) -> EngineResult<()> {
        let (table, alias) = (self.table.to_sql(), quote_identifier(&self.table.name));
        let name = quote_identifier(&self.name);
        let neighbors = ["+", "-"].map(|operator| self.format_neighbor(operator));
        let extremes = ["min", "max"]
            .map(|function| format!("(SELECT system.main.{function}({name}) FROM {table})"));
        let candidates = [neighbors, extremes].concat().join(", ");
        connection.run(&format!(
            "CREATE TEMP TABLE {VALUES_TABLE} AS SELECT __pagelayer_id,
                system.main.any_value(__pagelayer_original) AS __pagelayer_original,
                system.main.any_value({name})
                    FILTER ({name} <> __pagelayer_original AND {condition}) AS __pagelayer_other
            FROM (
                SELECT rowid AS __pagelayer_id, {name} AS __pagelayer_original,
                    * REPLACE (unnest(system.main.list_value({candidates})) AS {name})
                FROM {table} {filter}
            ) AS {alias} WHERE __pagelayer_original IS NOT NULL GROUP BY __pagelayer_id"
        ))?;
        let sql = format!("SELECT 1 FROM {VALUES_TABLE} WHERE __pagelayer_other IS NULL LIMIT 1");
        let has_fixed_row = connection.has_rows(&sql, &[])?;
        for value in ["__pagelayer_other", "__pagelayer_original"] {
            if !has_fixed_row {
                connection.run(&format!(
                    "UPDATE {table} AS target SET {name} = {value} FROM {VALUES_TABLE}
                        WHERE target.rowid = __pagelayer_id"
                ))?;
            }
        }
        connection.run(&format!("DROP TABLE {VALUES_TABLE}"))?;
        match has_fixed_row {
            true => Err(self.create_refusal(
                "a constraint allows a row neither its value plus or minus 1 microsecond, nor the column's minimum or maximum",
            )),
            false => Ok(()),
        }
    }

    fn format_neighbor(&self, operator: &str) -> String {
        let name = quote_identifier(&self.name);
        format!("system.main.\"{operator}\"({name}, INTERVAL '1 microsecond')")
    }

    fn mark_rows(&self, connection: &Connection, table: &str, filter: &str) -> EngineResult<()> {
        let name = quote_identifier(&self.name);
        for operator in ["+", "-"] {
            let value = self.format_neighbor(operator);
            (connection.run(&format!("UPDATE {table} SET {name} = {value} {filter}"))).map_err(
                |error| match error.kind {
                    EngineErrorKind::Constraint => self.create_refusal(&format!(
                        "a constraint rejects a stored value plus 1 microsecond ({error})"
                    )),
                    _ => error,
                },
            )?;
        }
        Ok(())
    }

    fn create_refusal(&self, reason: &str) -> EngineError {
        EngineError::invalid(format!(
            "cannot update column {} of table {} exactly, because {reason}. DuckDB can keep an INTERVAL that equals the new one, as '1 month' equals '30 days', if a foreign key references the table or a MERGE has several WHEN MATCHED actions: use one such action in each MERGE, or store the column in a table that no foreign key references",
            self.name,
            self.table.to_sql()
        ))
    }
}

/// `None` unless the statement in `cursor` is an UPDATE or a MERGE.
fn format_row_query(cursor: &TokenCursor) -> Option<String> {
    let verb = cursor.find_verb(0);
    let target =
        (cursor.find_target(verb)).filter(|_| cursor.is_any_at(verb, &["update", "merge"]))?;
    let Modification {
        with_clause,
        alias,
        row_filter,
        ..
    } = Modification::parse(cursor, &target);
    let table = target.reference.to_sql();
    Some(format!(
        "{with_clause} SELECT {alias}.rowid FROM {table} AS {alias} {row_filter}"
    ))
}
