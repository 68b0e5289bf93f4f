//! Reads several files as the rows of one commit.

use std::rc::Rc;

use pagelayer_duckdb::cast::Caster;
use pagelayer_duckdb::{Connection, Instance};
use pagelayer_engine_protocol::columns::{create_unknown_column_error, match_columns};
use pagelayer_engine_protocol::files::UploadedFile;
use pagelayer_engine_protocol::messages::ReadFile;
use pagelayer_engine_protocol::types::*;

use super::column_types::{InferredColumn, NULL_TYPE, replace_null_types};
use super::contents::Contents;
use super::csv_layout::find_column;
use super::{Batches, FileRows, describe_schema, explain_error, read_file};

/// Casts the rows of all files to the columns of the table, or else of the first file.
pub fn concatenate_files(
    instance: &'static Instance,
    mut request: ReadFile,
) -> EngineResult<FileRows> {
    let mut files = std::mem::take(&mut request.files);
    let caster = Rc::new(Caster(instance.connect()?));
    let (mut contents, is_new_table) = (Vec::new(), request.table.is_none());
    for file in &mut files {
        file.has_inferred_table |= is_new_table;
        contents.push(
            Contents::prepare(file, &request).map_err(|error| explain_error(error, file, true))?,
        );
        if request.table.is_none() {
            let rows = read_file(instance, &contents[0], file, &request, true)?;
            request.table = Some(describe_schema(&caster.0, &rows.schema)?);
        }
    }
    let (Some(mut table), Some(first_file)) = (request.table.clone(), files.first()) else {
        return Err(EngineError::invalid("the request has no file"));
    };
    if is_new_table {
        infer_types(instance, &files, &contents, &request, &mut table)?;
        request.table = Some(table.clone());
    }
    let first_rows = read_file(instance, &contents[0], first_file, &request, true)?;
    // Only the writer's engine can compute a default such as now().
    let mut sources = match_columns(&table, &first_rows.schema)?.into_iter();
    (table.columns)
        .retain(|column| sources.next().flatten().is_some() || caster.has_constant_default(column));

    let (schema, header_line) = (caster.get_schema(&table)?, first_rows.header_line);
    let mut first_rows = Some(first_rows);
    let batches = files
        .into_iter()
        .zip(contents)
        .flat_map(move |(file, contents)| {
            let rows = (first_rows.take().map(Ok))
                .unwrap_or_else(|| read_file(instance, &contents, &file, &request, true))
                .and_then(|rows| check_columns(&table, &file, rows));
            let (caster, table, mut row_count) = (caster.clone(), table.clone(), 0);
            let batches = rows.map_or_else(
                |error| Box::new([Err(error)].into_iter()) as Batches,
                |rows| rows.batches,
            );
            batches.map(move |batch| {
                let batch = batch?;
                let preceding_row_count = row_count;
                row_count += batch.num_rows();
                (caster.cast_batch(&table, batch, preceding_row_count))
                    .map_err(|error| explain_error(error, &file, true))
            })
        });
    Ok(FileRows {
        schema,
        header_line,
        batches: Box::new(batches),
    })
}

/// Fails if `file` has a column that was removed from `table` because the first file lacks it.
fn check_columns(
    table: &TableDefinition,
    file: &UploadedFile,
    rows: FileRows,
) -> EngineResult<FileRows> {
    let mut names = rows.schema.fields().iter().map(|field| field.name());
    match names.find(|name| find_column(table, name).is_none()) {
        Some(name) => Err(EngineError::invalid(format!(
            "{}: the first file lacks the column {}, and its default is not constant: load the files separately",
            file.client_path,
            quote_identifier(name)
        ))),
        None => Ok(rows),
    }
}

/// Gives each column of `table` a type for the values of all files.
fn infer_types(
    instance: &'static Instance,
    files: &[UploadedFile],
    contents: &[Contents],
    request: &ReadFile,
    table: &mut TableDefinition,
) -> EngineResult<()> {
    let connection = instance.connect()?;
    let mut types: Vec<Option<String>> = vec![None; table.columns.len()];
    for (file, contents) in files.iter().zip(contents) {
        let explain = |error| explain_error(error, file, true);
        for column in contents
            .infer_columns(instance, file, request)
            .map_err(explain)?
        {
            let index = find_column(table, &column.name)
                .and_then(|found| table.columns.element_offset(found))
                .ok_or_else(|| explain(create_unknown_column_error(table, &column.name)))?;
            types[index] = combine_types(&connection, types[index].take(), column);
        }
    }
    for (column, duckdb_type) in table.columns.iter_mut().zip(types) {
        if let Some(duckdb_type) = duckdb_type {
            column.duckdb_type = replace_null_types(&duckdb_type);
        }
    }
    Ok(())
}

/// The result need not hold every value: reading a file checks that.
fn combine_types(
    connection: &Connection,
    earlier: Option<String>,
    column: InferredColumn,
) -> Option<String> {
    let (earlier, later) = match (earlier, column.duckdb_type) {
        (Some(earlier), _) if column.has_outlier => return Some(earlier),
        (Some(earlier), Some(later)) if earlier != later => (earlier, later),
        (earlier, later) => return earlier.or(later),
    };
    // As in one file, timestamps of which only some have an offset stay text.
    let has_mixed_offsets =
        column.is_from_text && earlier.ends_with("ZONE") != later.ends_with("ZONE");
    if earlier == "VARCHAR" || later == "VARCHAR" || has_mixed_offsets {
        return Some("VARCHAR".to_owned());
    }
    let sql = format!("SELECT typeof([NULL::{earlier}, NULL::{later}][1])");
    let common_type = connection.query_value(&sql, &[]).ok().flatten();
    Some(
        common_type
            .filter(|name| name != NULL_TYPE)
            .unwrap_or(earlier),
    )
}
