//! Casts batches to a table's types with DuckDB's own casts, without touching the database.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use arrow::util::display::array_value_to_string;
use pagelayer_engine_protocol::columns::{check_not_null, match_columns};
use pagelayer_engine_protocol::types::*;
use serde_json::Value;

use crate::normalize::{check_ranges, convert_rows, normalize_rows};
use crate::{Connection, Input};

/// Arrow holds the time of an INTERVAL in 64 bits of nanoseconds, and DuckDB's export wraps.
const MAX_INTERVAL_HOURS: i64 = i64::MAX / 3_600_000_000_000;
const INTERVAL_ERROR: &str = "Invalid Input Error: an INTERVAL has more hours than Arrow can hold";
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
            .query_value("SELECT json_serialize_sql(?::VARCHAR)", &[&sql])
            .ok()
            .and_then(|text| serde_json::from_str::<Value>(&text?).ok());
        syntax_tree.is_some_and(|tree| tree["error"] == false && is_literal(&tree))
            && self.0.run(&sql).is_ok()
    }

    pub fn get_memory_limit_bytes(&self) -> EngineResult<u64> {
        let sql = "SELECT parse_formatted_bytes(current_setting('memory_limit'))";
        let text = self.0.query_value(sql, &[])?;
        text.unwrap_or_default()
            .parse()
            .map_err(EngineError::invalid)
    }

    /// Returns the values that an INSERT with `settings` would store, in the types of `get_schema`.
    /// Fails with `ResourceExhausted` if the log cannot hold one of them.
    pub fn cast_for_log(
        &self,
        table: &TableDefinition,
        settings: Option<&CastSettings>,
        batch: RecordBatch,
    ) -> EngineResult<RecordBatch> {
        let Some(CastSettings {
            time_zone,
            calendar,
        }) = settings
        else {
            return self.cast_batch(table, batch, 0);
        };
        // The export names the connection's time zone in its types.
        let schema = self.get_schema(table)?;
        let (time_zone, calendar) = (quote_string(time_zone), quote_string(calendar));
        let output = (self.0)
            .run(&format!(
                "SET SESSION TimeZone = {time_zone}; SET SESSION Calendar = {calendar}"
            ))
            .and_then(|_| self.cast_batch(table, batch, 0));
        (self
            .0
            .run("SET SESSION TimeZone = 'UTC'; SET SESSION Calendar = 'gregorian'"))
        .map_err(EngineError::fatal)?;
        Ok(convert_rows(output?.into(), schema)?.batches.remove(0))
    }

    /// Errors number the rows from `preceding_row_count + 1`.
    pub fn cast_batch(
        &self,
        table: &TableDefinition,
        batch: RecordBatch,
        preceding_row_count: usize,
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
            expressions.push(create_checked_cast(&expression, column));
        }
        let input = Input::register(batch.clone().into())?;
        let output = self
            .select(&expressions, &input.to_sql())
            .map_err(|error| match error.kind {
                EngineErrorKind::Invalid if error.message.starts_with(INTERVAL_ERROR) => {
                    EngineError::new(EngineErrorKind::ResourceExhausted, error)
                }
                // The instance stores nothing and stays valid.
                EngineErrorKind::Invalid | EngineErrorKind::Fatal => self
                    .find_invalid_value(table, &batch, preceding_row_count)
                    .unwrap_or_else(|| EngineError::invalid(error)),
                _ => error,
            })?;
        for (column, array) in table.columns.iter().zip(output.columns()) {
            check_not_null(&table.name, column, array, preceding_row_count)?;
            // Importing the output again must not fail.
            check_ranges(array)
                .map_err(|error| EngineError::new(EngineErrorKind::ResourceExhausted, error))?;
        }
        Ok(output)
    }

    /// An error that names a value of `batch` that its column cannot hold, if there is one.
    pub fn find_invalid_value(
        &self,
        table: &TableDefinition,
        batch: &RecordBatch,
        preceding_row_count: usize,
    ) -> Option<EngineError> {
        let sources = match_columns(table, batch.schema_ref()).ok()?;
        table
            .columns
            .iter()
            .zip(sources)
            .find_map(|(column, source)| {
                let values = batch.project(&[source?]).ok()?;
                self.explain_failure(&table.name, column, values, preceding_row_count)
            })
    }

    /// If the only column of `batch` does not cast, bisects it for the first value that fails.
    fn explain_failure(
        &self,
        table: &TableName,
        column: &ColumnDescription,
        batch: RecordBatch,
        preceding_row_count: usize,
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
        let reason = error.message.lines().next().unwrap_or_default();
        Some(EngineError::invalid(format!(
            "column {} of table {table} has type {}, which cannot hold the value {} in row {}: {}",
            quote_identifier(&column.name),
            shorten(&column.duckdb_type),
            quote_string(&shorten(&value.unwrap_or_default())),
            preceding_row_count + rows.start + 1,
            shorten(reason.trim_end_matches(" when casting from source column c0")),
        )))
    }

    fn select(&self, expressions: &[String], source: &str) -> EngineResult<RecordBatch> {
        let rows = self
            .0
            .query(&format!("SELECT {} FROM {source}", expressions.join(", ")))?;
        let schema = rows.schema.clone();
        let is_enum = |field: &&Field| matches!(field.data_type(), DataType::Dictionary(..));
        if !schema.flattened_fields().iter().any(is_enum) {
            return pack_booleans(concat_batches(&schema, &rows.batches)?);
        }
        // Each batch has all members of an ENUM, and concatenated dictionaries overflow their keys.
        let rows = normalize_rows(rows)?;
        let batch = concat_batches(&rows.schema, &rows.batches)?;
        pack_booleans(convert_rows(batch.into(), schema)?.batches.remove(0))
    }
}

/// DuckDB's lossless export has a byte for each boolean. Clients send a bit, and a batch whose
/// types match needs no cast.
pub fn pack_booleans(batch: RecordBatch) -> EngineResult<RecordBatch> {
    let mut fields = batch.schema_ref().fields().to_vec();
    let mut columns = batch.columns().to_vec();
    for (field, column) in fields.iter_mut().zip(&mut columns) {
        if field.extension_type_name() == Some("arrow.bool8") {
            *field = Arc::new(Field::new(field.name(), DataType::Boolean, true));
            *column = cast(column, &DataType::Boolean)?;
        }
    }
    Ok(RecordBatch::try_new(
        Arc::new(Schema::new(fields)),
        columns,
    )?)
}

pub fn shorten(text: &str) -> String {
    text.chars().take(MAX_QUOTED_CHARACTER_COUNT).collect()
}

fn create_cast(expression: &str, column: &ColumnDescription) -> String {
    format!(
        "CAST({expression} AS {}) AS {}",
        column.duckdb_type,
        quote_identifier(&column.name)
    )
}

/// Like `create_cast`, and fails on the values that would not survive an export and an import.
fn create_checked_cast(expression: &str, column: &ColumnDescription) -> String {
    let value = format!("CAST({expression} AS {})", column.duckdb_type);
    let value = match &column.duckdb_type[..] {
        "INTERVAL" => {
            let (_, message) = INTERVAL_ERROR.split_once(": ").expect("it has a prefix");
            format!(
                "CASE WHEN abs(hour({value})) >= {MAX_INTERVAL_HOURS} THEN error('{message}') ELSE {value} END"
            )
        }
        // `Input` validates the text of a JSON column, which a cast to JSON does not always do.
        "JSON" => format!("{value}::VARCHAR::JSON"),
        _ => value,
    };
    format!("{value} AS {}", quote_identifier(&column.name))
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
