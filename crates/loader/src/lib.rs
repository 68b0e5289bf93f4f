//! Reads uploaded files, in a process that has no database, so that a malformed file can crash or
//! exhaust only its own load.

mod csv_layout;
mod dates;
mod decoding;
mod line_breaks;
mod numbers;
mod profile;
mod text;
mod text_sources;

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::Path;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader as ipc;
use pagelayer_engine_protocol::files::FileFormat;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::messages::ReadFile;
use pagelayer_engine_protocol::types::*;

use pagelayer_duckdb::cast::pack_booleans;
use pagelayer_duckdb::{Connection, Instance};
use pagelayer_duckdb::{STREAMING_SETTING, convert_path};

const ARROW_FILE_MAGIC: &[u8] = b"ARROW1";
/// With the default of 10 MiB, all threads but one wait for the rows before theirs.
const STREAMING_BUFFER_SIZE: &str = "384MiB";
/// With one batch in each reply, the reader and the gateway mostly wait for each other.
const REPLY_BYTES: usize = 4 << 20;
/// Bounds the number of empty batches in a group.
const MIN_BATCH_BYTES: usize = 4096;

type Batches = Box<dyn Iterator<Item = EngineResult<RecordBatch>>>;

pub struct FileReader {
    pub schema: SchemaRef,
    pub header_line: Option<u64>,
    groups: Box<dyn Iterator<Item = EngineResult<Vec<NumberedBatch>>>>,
    /// Errors must not show it: it means nothing to the client.
    directory: String,
}

impl FileReader {
    pub fn open(instance: &'static Instance, request: ReadFile) -> EngineResult<Self> {
        let directory = convert_path(request.path.parent().unwrap_or(Path::new("/")))?.to_owned();
        let (schema, batches, header_line) =
            open_file(instance, request).map_err(|error| shorten_error(error, &directory))?;
        Ok(Self {
            schema,
            header_line,
            groups: Box::new(group_batches(batches, REPLY_BYTES)),
            directory,
        })
    }

    /// Returns `None` at the end of the file.
    pub fn read_rows(&mut self) -> EngineResult<Option<Rows>> {
        let group = self.groups.next().transpose();
        let group = group.map_err(|error| shorten_error(error, &self.directory))?;
        Ok(group.map(|group| Rows {
            schema: self.schema.clone(),
            batches: group.into_iter().map(|(batch, _)| batch).collect(),
        }))
    }
}

fn open_file(
    instance: &'static Instance,
    request: ReadFile,
) -> EngineResult<(SchemaRef, Batches, Option<u64>)> {
    let path = decoding::decompress_file(&request.path)?;
    let prefix = read_prefix(&path, 8)?;
    if prefix.is_empty() {
        return Err(EngineError::invalid("the file is empty"));
    }
    if prefix.starts_with(b"PK\x03\x04") || prefix.starts_with(b"\xd0\xcf\x11\xe0") {
        return Err(EngineError::invalid(
            "the file is a spreadsheet or a ZIP archive: save it as CSV",
        ));
    }
    let binary_format = match &prefix[..] {
        [b'P', b'A', b'R', b'1', 0..32, ..] => Some(FileFormat::Parquet),
        _ if prefix.starts_with(&[0xff; 4]) || prefix == b"ARROW1\0\0" => Some(FileFormat::Arrow),
        _ => None,
    };
    match request.format.or(binary_format) {
        Some(FileFormat::Arrow) => read_arrow(&path, prefix.starts_with(ARROW_FILE_MAGIC))
            .map(|(schema, batches)| (schema, batches, None)),
        Some(FileFormat::Parquet) => {
            let sql = format!(
                "FROM read_parquet({}, hive_partitioning = false)",
                quote_string(convert_path(&path)?)
            );
            let (schema, batches) = stream_query(instance.connect()?, &sql)?;
            Ok((schema, batches, None))
        }
        format => {
            let path = decoding::decode_file(&path, request.options.encoding.as_deref())?;
            let is_json = match format {
                Some(format) => format == FileFormat::Json,
                None => matches!(
                    read_prefix(&path, 4096)?.trim_ascii_start().first(),
                    Some(b'{' | b'[')
                ),
            };
            let table = request.table.as_ref();
            let source = match is_json {
                true => text_sources::describe_json(&instance.connect()?, &path, table)?,
                false => text_sources::describe_csv(&path, table, &request.options)?,
            };
            let header_line = source.header_line;
            let (schema, batches) = text::read_text(instance, source, table, &request.options)?;
            Ok((schema, batches, header_line))
        }
    }
}

fn read_arrow(path: &Path, is_file_format: bool) -> EngineResult<(SchemaRef, Batches)> {
    let file = BufReader::new(File::open(path).map_err(convert_io_error)?);
    let reader: Box<dyn arrow::array::RecordBatchReader> = match is_file_format {
        true => Box::new(ipc::FileReader::try_new(file, None)?),
        false => Box::new(ipc::StreamReader::try_new(file, None)?),
    };
    Ok((reader.schema(), Box::new(reader.map(|batch| Ok(batch?)))))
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

/// Drops the advice about DuckDB's own options, which clients cannot set.
fn shorten_error(error: EngineError, directory: &str) -> EngineError {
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
    let kind = if error.kind == EngineErrorKind::ResourceExhausted {
        error.kind
    } else {
        EngineErrorKind::Invalid
    };
    EngineError::new(kind, message)
}
