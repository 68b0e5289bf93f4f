//! Reads several files as the rows of one commit.

use std::rc::Rc;

use pagelayer_duckdb::Instance;
use pagelayer_duckdb::cast::Caster;
use pagelayer_engine_protocol::columns::match_columns;
use pagelayer_engine_protocol::files::UploadedFile;
use pagelayer_engine_protocol::messages::ReadFile;
use pagelayer_engine_protocol::types::*;

use super::common_types::infer_types;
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
