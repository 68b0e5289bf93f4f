//! Casts batches to a table's types with DuckDB's own casts, without touching the database.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::util::display::array_value_to_string;
use pagelayer_engine_protocol::columns::{check_not_null, match_columns};
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::duckdb::{Connection, Input};

const MAX_QUOTED_CHARACTER_COUNT: usize = 200;

/// A connection to the instance without a database file, which exports Arrow without loss.
pub struct Caster(pub Connection);

impl Caster {
    pub fn get_schema(&self, table: &TableDefinition) -> EngineResult<SchemaRef> {
        let expressions: Vec<_> = table
            .columns
            .iter()
            .map(|column| create_cast("NULL", column))
            .collect();
        Ok(self.select(&expressions, "range(0)")?.schema())
    }

    /// Whether the default is made of literals only and is valid for the column.
    pub fn has_constant_default(&self, column: &ColumnDescription) -> bool {
        let Some(default) = &column.default_expression else {
            return true;
        };
        let sql = format!("SELECT {}", create_cast(default, column));
        let syntax_tree = self
            .0
            .query_text("SELECT json_serialize_sql(?::VARCHAR)", &[&sql])
            .ok()
            .and_then(|rows| serde_json::from_str::<Value>(rows[0][0].as_deref()?).ok());
        syntax_tree.is_some_and(|tree| tree["error"] == false && is_literal(&tree))
            && self.0.run(&sql).is_ok()
    }

    pub fn cast_batch(
        &self,
        table: &TableDefinition,
        batch: RecordBatch,
    ) -> EngineResult<RecordBatch> {
        let sources = match_columns(table, batch.schema_ref())?;
        let mut expressions = Vec::new();
        for (column, source) in table.columns.iter().zip(&sources) {
            let expression = match (source, &column.default_expression) {
                (Some(index), _) => format!("c{index}"),
                (None, None) => "NULL".to_owned(),
                (None, Some(default)) if self.has_constant_default(column) => default.clone(),
                (None, Some(default)) => {
                    return Err(EngineError::invalid(format!(
                        "column {} is missing, and its default {default} is not constant",
                        quote_identifier(&column.name)
                    )));
                }
            };
            expressions.push(create_cast(&expression, column));
        }
        let input = Input::register(batch.clone().into())?;
        let output = self
            .select(&expressions, &input.to_sql())
            .map_err(|error| {
                let mut columns = table.columns.iter().zip(&sources);
                let is_data_error = error.kind == EngineErrorKind::Invalid;
                columns
                    .find_map(|(column, source)| {
                        self.explain_failure(
                            &table.name,
                            column,
                            batch.project(&[source.filter(|_| is_data_error)?]).ok()?,
                        )
                    })
                    .unwrap_or(error)
            })?;
        for (column, array) in table.columns.iter().zip(output.columns()) {
            check_not_null(&table.name, column, array)?;
        }
        Ok(output)
    }

    /// If the only column of `batch` does not cast, bisects it for the first value that fails.
    fn explain_failure(
        &self,
        table: &TableName,
        column: &ColumnDescription,
        batch: RecordBatch,
    ) -> Option<EngineError> {
        let get_error = |rows: std::ops::Range<usize>| {
            let input = Input::register(batch.slice(rows.start, rows.len()).into());
            input
                .and_then(|input| self.select(&[create_cast("c0", column)], &input.to_sql()))
                .err()
        };
        let mut rows = 0..batch.num_rows();
        let mut error = get_error(rows.clone())?;
        while rows.len() > 1 {
            let middle = rows.start + rows.len() / 2;
            match get_error(rows.start..middle) {
                Some(half_error) => (rows.end, error) = (middle, half_error),
                None => rows.start = middle,
            }
        }
        let value = batch
            .column(0)
            .len()
            .checked_sub(1)
            .and_then(|_| array_value_to_string(batch.column(0), rows.start).ok());
        let shorten = |text: &str| {
            text.chars()
                .take(MAX_QUOTED_CHARACTER_COUNT)
                .collect::<String>()
        };
        let reason = error.message.lines().next().unwrap_or_default();
        Some(EngineError::invalid(format!(
            "column {} of table {table} has type {}, which cannot hold the value {} in row {} of the batch: {}",
            quote_identifier(&column.name),
            shorten(&column.duckdb_type),
            quote_string(&shorten(&value.unwrap_or_default())),
            rows.start + 1,
            shorten(reason.trim_end_matches(" when casting from source column c0")),
        )))
    }

    fn select(&self, expressions: &[String], source: &str) -> EngineResult<RecordBatch> {
        let rows = self
            .0
            .query(&format!("SELECT {} FROM {source}", expressions.join(", ")))?;
        let batch = concat_batches(&rows.schema, &rows.batches)?;
        let mut fields = Vec::new();
        let mut columns: Vec<ArrayRef> = Vec::new();
        for (field, column) in rows.schema.fields().iter().zip(batch.columns()) {
            // Clients send bit-packed booleans, and a matching batch needs no cast.
            if field.extension_type_name() == Some("arrow.bool8") {
                fields.push(Arc::new(Field::new(field.name(), DataType::Boolean, true)));
                columns.push(cast(column, &DataType::Boolean)?);
            } else {
                fields.push(field.clone());
                columns.push(column.clone());
            }
        }
        Ok(RecordBatch::try_new(
            Arc::new(Schema::new(fields)),
            columns,
        )?)
    }
}

fn create_cast(expression: &str, column: &ColumnDescription) -> String {
    format!(
        "CAST({expression} AS {}) AS {}",
        column.duckdb_type,
        quote_identifier(&column.name)
    )
}

fn is_literal(node: &Value) -> bool {
    match node {
        Value::Array(items) => items.iter().all(is_literal),
        Value::Object(fields) => {
            let is_allowed = match node["class"].as_str() {
                None | Some("CONSTANT" | "CAST" | "TYPE") => true,
                Some("FUNCTION") => matches!(
                    node["function_name"].as_str(),
                    Some("-" | "list_value" | "struct_pack")
                ),
                Some(_) => false,
            };
            is_allowed && fields.values().all(is_literal)
        }
        _ => true,
    }
}
