//! Reads uploaded files, in a process that has no database, so that a malformed file can crash or
//! exhaust only its own load.

mod column_types;
mod common_types;
mod concatenation;
mod contents;
mod csv_layout;
mod dates;
mod decoding;
mod example;
mod frame_metadata;
mod hive;
mod json_columns;
mod json_syntax;
mod json_types;
mod line_breaks;
mod nested_text;
mod numbers;
mod precision;
mod profile;
mod row_counts;
mod scales;
mod stray_quotes;
mod text;
mod text_sources;
mod totals;
mod tuples;
mod typed_files;
mod typed_precision;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pagelayer_engine_protocol::files::UploadedFile;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::messages::ReadFile;
use pagelayer_engine_protocol::types::*;

use contents::Contents;
use pagelayer_duckdb::cast::pack_booleans;
use pagelayer_duckdb::{Connection, Input, Instance, STREAMING_SETTING};

/// With the default of 10 MiB, all threads but one wait for the rows before theirs.
const STREAMING_BUFFER_SIZE: &str = "384MiB";
/// With one batch in each reply, the reader and the gateway mostly wait for each other.
const REPLY_BYTES: usize = 4 << 20;
/// Bounds the number of empty batches in a group.
const MIN_BATCH_BYTES: usize = 4096;

type Batches = Box<dyn Iterator<Item = EngineResult<RecordBatch>>>;

struct FileRows {
    schema: SchemaRef,
    header_line: Option<u64>,
    batches: Batches,
}

pub struct FileReader {
    pub schema: SchemaRef,
    pub header_line: Option<u64>,
    groups: Box<dyn Iterator<Item = EngineResult<Vec<NumberedBatch>>>>,
}

impl FileReader {
    pub fn open(instance: &'static Instance, request: ReadFile) -> EngineResult<Self> {
        let rows = match &request.files[..] {
            [file] => {
                let contents = Contents::prepare(file, &request)
                    .map_err(|error| explain_error(error, file, false))?;
                read_file(instance, &contents, file, &request, false)?
            }
            _ => concatenation::concatenate_files(instance, request)?,
        };
        Ok(Self {
            schema: rows.schema,
            header_line: rows.header_line,
            groups: Box::new(group_batches(rows.batches, REPLY_BYTES)),
        })
    }

    /// Returns `None` at the end of the last file.
    pub fn read_rows(&mut self) -> EngineResult<Option<Rows>> {
        Ok(self.groups.next().transpose()?.map(|group| Rows {
            schema: self.schema.clone(),
            batches: group.into_iter().map(|(batch, _)| batch).collect(),
        }))
    }
}

fn describe_schema(connection: &Connection, schema: &SchemaRef) -> EngineResult<TableDefinition> {
    let input = Input::register(Rows::empty(schema.clone()))?;
    let sql = format!("SELECT column_type FROM (DESCRIBE FROM {})", input.to_sql());
    let types = connection
        .query_text(&sql, &[])?
        .into_iter()
        .flatten()
        .flatten();
    let columns = (schema.fields().iter().zip(types))
        .map(|(field, duckdb_type)| create_column(field.name(), duckdb_type));
    Ok(create_input_table(columns.collect()))
}

fn create_column(name: &str, duckdb_type: String) -> ColumnDescription {
    ColumnDescription {
        name: name.to_owned(),
        duckdb_type,
        is_nullable: true,
        default_expression: None,
    }
}

fn create_input_table(columns: Vec<ColumnDescription>) -> TableDefinition {
    TableDefinition::new(TableName::new("", "main", "input"), columns)
}

fn read_file(
    instance: &'static Instance,
    contents: &Contents,
    file: &UploadedFile,
    request: &ReadFile,
    errors_name_file: bool,
) -> EngineResult<FileRows> {
    let rows = contents.read_rows(instance, file, request);
    let file = file.clone();
    let explain = move |error| explain_error(error, &file, errors_name_file);
    let rows = rows.map_err(&explain)?;
    let batches = Box::new(rows.batches.map(move |batch| batch.map_err(&explain)));
    Ok(FileRows { batches, ..rows })
}

fn stream_query(connection: Connection, sql: &str) -> EngineResult<(SchemaRef, Batches)> {
    connection.run(&format!(
        "SET {STREAMING_SETTING} = '{STREAMING_BUFFER_SIZE}'"
    ))?;
    let mut result = connection.start(&connection.parse_one(sql)?, &Default::default())?;
    let schema = pack_booleans(RecordBatch::new_empty(result.get_schema()?))?.schema();
    // A tuple drops the result before its connection.
    let mut query = (result, connection);
    let batches = std::iter::from_fn(move || {
        let (result, _) = &mut query;
        result
            .fetch_batch()
            .transpose()
            .map(|batch| pack_booleans(batch?))
    });
    Ok((schema, Box::new(batches)))
}

/// A batch, and the number of rows before it.
type NumberedBatch = (RecordBatch, usize);

/// Ends each group with the batch that reaches `group_bytes`.
fn group_batches(
    batches: Batches,
    group_bytes: usize,
) -> impl Iterator<Item = EngineResult<Vec<NumberedBatch>>> {
    let (mut batches, mut row_count) = (batches.fuse(), 0);
    std::iter::from_fn(move || {
        let (mut group, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < group_bytes
            && let Some(batch) = batches.next()
        {
            let batch = match batch {
                Ok(batch) => batch,
                Err(error) => return Some(Err(error)),
            };
            let preceding_row_count = row_count;
            row_count += batch.num_rows();
            size_bytes += batch.get_array_memory_size().max(MIN_BATCH_BYTES);
            group.push((batch, preceding_row_count));
        }
        (!group.is_empty()).then_some(Ok(group))
    })
}

fn read_prefix(path: &Path, max_bytes: u64) -> EngineResult<Vec<u8>> {
    let mut prefix = Vec::new();
    File::open(path)
        .and_then(|file| file.take(max_bytes).read_to_end(&mut prefix))
        .map_err(convert_io_error)?;
    Ok(prefix)
}

fn convert_io_error(error: std::io::Error) -> EngineError {
    match error.kind() {
        std::io::ErrorKind::StorageFull => EngineError::new(
            EngineErrorKind::ResourceExhausted,
            "the gateway's disk is full",
        ),
        _ => EngineError::invalid(format!("cannot read the file: {error}")),
    }
}

/// Drops the advice about DuckDB's own options, which clients cannot set, and the upload's directory.
fn explain_error(error: EngineError, file: &UploadedFile, names_file: bool) -> EngineError {
    let directory = file.path.parent().unwrap_or(&file.path).display();
    let is_advice = |line: &&str| {
        ["Possible ", "LINE ", "Try ", "  file = "]
            .iter()
            .any(|prefix| line.starts_with(prefix))
    };
    let lines: Vec<_> = error
        .message
        .lines()
        .take_while(|line| !is_advice(line))
        .filter(|line| !line.is_empty())
        .collect();
    let mut message = lines.join("; ").replace(&format!("{directory}/"), "");
    if message.to_lowercase().contains("utf-8") {
        message.push_str(
            " (if the file is not UTF-8, set the option `encoding`, such as windows-1252)",
        );
    }
    if message.contains("unterminated quote") {
        message.push_str(
            " (if quotes are ordinary characters in this file, set the option `quote` to none)",
        );
    }
    if names_file {
        message = format!("{}: {message}", file.client_path);
    }
    let kind = if error.kind == EngineErrorKind::ResourceExhausted {
        error.kind
    } else {
        EngineErrorKind::Invalid
    };
    EngineError::new(kind, message)
}
