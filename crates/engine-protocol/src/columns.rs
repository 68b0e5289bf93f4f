//! Matches a batch's columns to a table's by name.

use arrow::array::Array;
use arrow::datatypes::Schema;

use crate::types::*;

/// For each column of `table`, the index of the field of `schema` with its name, in any case.
pub fn match_columns(table: &TableDefinition, schema: &Schema) -> EngineResult<Vec<Option<usize>>> {
    let mut sources = vec![None; table.columns.len()];
    for (field_index, field) in schema.fields().iter().enumerate() {
        let is_match = |column: &ColumnDescription| column.name.eq_ignore_ascii_case(field.name());
        let column_index = if table.columns.get(field_index).is_some_and(is_match) {
            Some(field_index)
        } else {
            table.columns.iter().position(is_match)
        };
        let Some(column_index) = column_index else {
            return Err(create_unknown_column_error(table, field.name()));
        };
        if sources[column_index].replace(field_index).is_some() {
            return Err(create_duplicate_error(field.name()));
        }
    }
    Ok(sources)
}

pub fn create_unknown_column_error(table: &TableDefinition, column_name: &str) -> EngineError {
    let names: Vec<_> = table
        .columns
        .iter()
        .map(|column| quote_identifier(&column.name))
        .collect();
    EngineError::invalid(format!(
        "table {} has no column {}; its columns are {}",
        table.name,
        quote_identifier(column_name),
        names.join(", ")
    ))
}

pub fn create_duplicate_error(column_name: &str) -> EngineError {
    EngineError::invalid(format!(
        "column {} appears more than once in the input",
        quote_identifier(column_name)
    ))
}

pub fn check_not_null(
    table: &TableName,
    column: &ColumnDescription,
    array: &dyn Array,
    preceding_row_count: usize,
) -> EngineResult<()> {
    if column.is_nullable || array.logical_null_count() == 0 {
        return Ok(());
    }
    let row_index = array
        .logical_nulls()
        .and_then(|nulls| nulls.iter().position(|is_valid| !is_valid));
    Err(EngineError::new(
        EngineErrorKind::Constraint,
        format!(
            "NOT NULL constraint failed: column {} of table {table} is NULL in row {}",
            quote_identifier(&column.name),
            preceding_row_count + row_index.unwrap_or(0) + 1
        ),
    ))
}
