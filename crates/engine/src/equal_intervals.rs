//! Makes an update in place store an INTERVAL that equals the stored one, as '30 days' equals '1 month'.
//!
//! DuckDB skips such a value only in a vector without updates. So the rows that the statement may
//! change first get two updates that cancel out. Statements that can delete and insert their rows
//! do that instead (`Fault::EqualInterval`).

use pagelayer_engine_protocol::constraints::CONSTRAINTS_SQL;
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::catalog::{create_table_name, get_path, get_plan, list_columns};
use crate::duckdb::{Connection, Parameters};
use crate::partition::Modification;
use crate::replay::{FIRST_UNCOMMITTED_ROW_ID, list_updated_definitions};
use crate::sql::TokenCursor;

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
    let definitions = list_updated_definitions(node).into_iter();
    Vec::from_iter(definitions.filter_map(|(_, column)| {
        Some(IntervalColumn {
            table: (table.clone()).filter(|_| column["type"].to_string().contains("INTERVAL"))?,
            name: column["name"].as_str()?.to_owned(),
            is_nested: column["type"]["id"] != "INTERVAL",
        })
    }))
}

/// For a statement without a plan, which may update any column of `tables`. DuckDB never updates a
/// list, an array or a map in place.
pub fn list_stored_columns(
    connection: &Connection,
    tables: &[TableName],
) -> EngineResult<Vec<IntervalColumn>> {
    let sql = "SELECT database_name, schema_name, table_name, column_name, data_type
        FROM system.main.duckdb_columns() WHERE system.main.contains(data_type, 'INTERVAL')
            AND NOT (is_generated OR system.main.ends_with(data_type, ']')
                OR system.main.starts_with(data_type, 'MAP('))";
    let rows = connection.query_strings(sql, &[])?.into_iter();
    let columns = rows.map(|[catalog, schema, table, name, data_type]| IntervalColumn {
        table: TableName::new(&catalog, &schema, &table),
        name,
        is_nested: data_type != "INTERVAL",
    });
    Ok(Vec::from_iter(
        columns.filter(|column| tables.contains(&column.table)),
    ))
}

/// Whether a statement can delete and insert its rows. A foreign key forbids that for the rows that
/// it references, and each action of a MERGE would insert a row that several source rows match.
pub fn can_reinsert_rows(
    connection: &Connection,
    cursor: &TokenCursor,
    written_tables: &[TableName],
) -> EngineResult<bool> {
    let sql = format!(
        "SELECT database_name, schema_name, referenced_table FROM {CONSTRAINTS_SQL}
            WHERE constraint_type = 'FOREIGN KEY'"
    );
    Ok(!cursor.has_several_matched_actions()
        && !has_listed_table(connection, &sql, |table| written_tables.contains(table))?)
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
        let row_query = match format_row_query(cursor).filter(|_| is_repeatable && has_row_ids) {
            Some(sql) if get_plan(connection, &sql)?.is_some() => Some(sql),
            _ => None,
        };
        Ok(Self {
            columns,
            row_query,
            has_row_ids,
        })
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
        (self.columns.iter())
            .try_for_each(|column| column.mark_rows(connection, &column.table.to_sql(), filter))
    }

    /// For a statement that runs on `table_sql`, a copy of some rows of its table.
    pub fn mark_copied_rows(&self, connection: &Connection, table_sql: &str) -> EngineResult<()> {
        (self.columns.iter()).try_for_each(|column| column.mark_rows(connection, table_sql, ""))
    }
}

impl IntervalColumn {
    fn mark_rows(&self, connection: &Connection, table: &str, filter: &str) -> EngineResult<()> {
        let name = quote_identifier(&self.name);
        for operator in ["+", "-"] {
            let value = format!("system.main.\"{operator}\"({name}, INTERVAL '1 microsecond')");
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
