//! Reads Parquet and Arrow files.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::os::unix::fs::FileExt;
use std::path::Path;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Schema, SchemaRef};
use arrow::ipc::convert::try_schema_from_ipc_buffer;
use arrow::ipc::reader as ipc;
use pagelayer_duckdb::{Connection, Instance, convert_path};
use pagelayer_engine_protocol::columns::match_columns;
use pagelayer_engine_protocol::types::*;

use super::column_types::ColumnType;
use super::frame_metadata::{
    PANDAS_KEY, check_extension_types, check_range_index, restore_durations,
};
use super::typed_precision::{find_changed_value, find_truncated_value};
use super::{Batches, FileRows, convert_io_error, describe_schema, read_prefix, stream_query};

const ARROW_FILE_MAGIC: &str = "ARROW1";
const PARQUET_MAGIC: &str = "PAR1";
/// From here on, a DOUBLE may be a rounded integer.
const MIN_INEXACT_INTEGER: u64 = 1 << 53;
const SCAN_BYTES: usize = 1 << 20;
/// More than the length of a footer's size and of two magic numbers.
const SCAN_OVERLAP_BYTES: usize = 32;

pub fn read_parquet(
    instance: &Instance,
    path: &Path,
    table: Option<&TableDefinition>,
) -> EngineResult<(SchemaRef, Batches)> {
    let (connection, path) = (instance.connect()?, quote_string(convert_path(path)?));
    let query = format!("FROM read_parquet({path}, hive_partitioning = false)");
    // DuckDB reads these decimals as DOUBLEs, which is right only for a column of that type.
    let sql = format!(
        "SELECT name, count(*)::VARCHAR FROM parquet_schema({path}) WHERE precision > 38 GROUP BY name"
    );
    for row in connection.query_text(&sql, &[])? {
        let [name, count] = [0, 1].map(|index| row[index].as_deref().unwrap_or_default());
        let mut columns = table.iter().flat_map(|table| &table.columns);
        let is_double = columns
            .any(|column| column.name.eq_ignore_ascii_case(name) && column.duckdb_type == "DOUBLE");
        let name = quote_identifier(name);
        let sql =
            format!("SELECT 1 FROM ({query}) WHERE abs({name}) >= {MIN_INEXACT_INTEGER} LIMIT 1");
        if !is_double || count != "1" || !connection.query_text(&sql, &[])?.is_empty() {
            return Err(EngineError::invalid(format!(
                "the decimal {name} has a precision above 38, and DuckDB would round it to a DOUBLE: write it with a lower precision or as text, or create the table first with a DOUBLE column if its values are below {MIN_INEXACT_INTEGER}"
            )));
        }
    }
    let original_schema = read_original_schema(&connection, &path)?;
    let sql = format!(
        "SELECT try(decode(value)) FROM parquet_kv_metadata({path}) WHERE key = '{PANDAS_KEY}'"
    );
    let pandas_metadata = connection.query_value(&sql, &[])?;
    let query = match has_int96_nanoseconds(&connection, &path)? {
        true => format_nanosecond_query(&path),
        false => query,
    };
    let mut rows = stream_query(connection, &query)?;
    if let Some(schema) = original_schema {
        check_extension_types(&schema)?;
        rows = restore_durations(rows, &schema, table);
    }
    check_range_index(&rows.0, pandas_metadata.as_deref(), table, || {
        let sql = format!("SELECT count(*)::VARCHAR FROM ({query})");
        let count = instance.connect()?.query_value(&sql, &[])?;
        Ok(count.and_then(|count| count.parse().ok()).unwrap_or(0))
    })?;
    Ok(rows)
}

/// The schema that Arrow's Parquet writers store beside the file's own. `path` is a literal.
fn read_original_schema(connection: &Connection, path: &str) -> EngineResult<Option<Schema>> {
    let sql = format!(
        "SELECT try(from_base64(decode(value))) FROM parquet_kv_metadata({path}) WHERE key = 'ARROW:schema'"
    );
    let batches = connection.query(&sql)?.batches;
    let Some(batch) = batches.iter().find(|batch| batch.num_rows() > 0) else {
        return Ok(None);
    };
    let messages = cast(batch.column(0), &DataType::LargeBinary)?;
    let message = messages.as_binary::<i64>().iter().next().flatten();
    Ok(message.and_then(|message| try_schema_from_ipc_buffer(message).ok()))
}

fn format_nanosecond_query(path: &str) -> String {
    format!("FROM read_parquet({path}, hive_partitioning = false, int96_as = 'timestamp_ns')")
}

/// DuckDB reads INT96 either without nanoseconds, or with `infinity` for the distant years.
fn has_int96_nanoseconds(connection: &Connection, path: &str) -> EngineResult<bool> {
    let sql = format!("SELECT '' FROM parquet_schema({path}) WHERE type = 'INT96' LIMIT 1");
    if connection.query_value(&sql, &[])?.is_none() {
        return Ok(false);
    }
    let query = format_nanosecond_query(path);
    let sql = format!(
        "SELECT column_name, column_type FROM (DESCRIBE {query}) EXCEPT SELECT column_name, column_type
         FROM (DESCRIBE FROM read_parquet({path}, hive_partitioning = false))"
    );
    let (mut precise_tests, mut distant_tests) = (vec!["false".to_owned()], Vec::new());
    for row in connection.query_text(&sql, &[])? {
        let name = quote_identifier(row[0].as_deref().unwrap_or_default());
        precise_tests.push(match row[1].as_deref() {
            Some("TIMESTAMP_NS") => format!("epoch_ns({name}) % 1000 <> 0"),
            _ => format!(r"regexp_matches({name}::VARCHAR, ':\d\d\.\d{{7}}')"),
        });
        distant_tests.push(format!("contains({name}::VARCHAR, 'infinity')"));
    }
    let has_match = |tests: &[String]| {
        let sql = format!("SELECT '' {query} WHERE {} LIMIT 1", tests.join(" OR "));
        EngineResult::Ok(connection.query_value(&sql, &[])?.is_some())
    };
    let has_nanoseconds = has_match(&precise_tests)?;
    if has_nanoseconds && has_match(&distant_tests)? {
        return Err(EngineError::invalid(
            "the file's INT96 timestamps have both nanoseconds and years outside 1678 to 2261, and no type holds both: write them as INT64 or as text",
        ));
    }
    Ok(has_nanoseconds)
}

pub fn read_arrow(
    path: &Path,
    table: Option<&TableDefinition>,
) -> EngineResult<(SchemaRef, Batches)> {
    let (schema, batches) = open_arrow(path)?;
    check_extension_types(&schema)?;
    let pandas_metadata = schema.metadata().get(PANDAS_KEY).cloned();
    check_range_index(&schema, pandas_metadata.as_deref(), table, || {
        (open_arrow(path)?.1)
            .map(|batch| Ok(batch?.num_rows()))
            .sum()
    })?;
    Ok((schema, batches))
}

fn open_arrow(path: &Path) -> EngineResult<(SchemaRef, Batches)> {
    let file = BufReader::new(File::open(path).map_err(convert_io_error)?);
    if read_prefix(path, 8)?.starts_with(ARROW_FILE_MAGIC.as_bytes()) {
        let reader = ipc::FileReader::try_new(file, None)?;
        return Ok((reader.schema(), Box::new(reader.map(|batch| Ok(batch?)))));
    }
    let mut reader = ipc::StreamReader::try_new(file, None)?;
    let schema = reader.schema();
    let batches = std::iter::from_fn(move || read_stream_batch(&mut reader).transpose());
    Ok((schema, Box::new(batches)))
}

/// Continues with the next stream of the file after an end-of-stream marker.
fn read_stream_batch(
    reader: &mut ipc::StreamReader<BufReader<File>>,
) -> EngineResult<Option<RecordBatch>> {
    loop {
        if let Some(batch) = reader.next() {
            return Ok(Some(batch?));
        }
        let input = reader.get_mut();
        if input.fill_buf().map_err(convert_io_error)?.is_empty() {
            return Ok(None);
        }
        let placeholder = BufReader::new(input.get_ref().try_clone().map_err(convert_io_error)?);
        let next_reader = ipc::StreamReader::try_new(std::mem::replace(input, placeholder), None)
            .map_err(|error| {
            EngineError::invalid(format!(
                "the bytes after the end of the Arrow stream are not another stream: {error}"
            ))
        })?;
        if next_reader.schema().fields() != reader.schema().fields() {
            return Err(EngineError::invalid(
                "the file has several Arrow streams with different columns: load each as a file of its own",
            ));
        }
        *reader = next_reader;
    }
}

/// The last footer of concatenated Parquet or Arrow files would be applied to the first file's data.
pub fn check_not_concatenated(path: &Path) -> EngineResult<()> {
    let prefix = read_prefix(path, 8)?;
    let mut magics = [PARQUET_MAGIC, ARROW_FILE_MAGIC].into_iter();
    match magics.find(|magic| prefix.starts_with(magic.as_bytes())) {
        Some(magic) if has_inner_footer(path, magic).map_err(convert_io_error)? => {
            Err(EngineError::invalid(
                "the file consists of several concatenated Parquet or Arrow files: load each as a file of its own",
            ))
        }
        _ => Ok(()),
    }
}

/// Whether the size of a footer and `magic` are followed by the start of another file.
fn has_inner_footer(path: &Path, magic: &str) -> io::Result<bool> {
    let pattern = regex::bytes::Regex::new(&magic.repeat(2)).expect("the pattern is a literal");
    let (file, mut buffer) = (File::open(path)?, vec![0; SCAN_BYTES + SCAN_OVERLAP_BYTES]);
    let size_bytes = file.metadata()?.len();
    for offset in (0..size_bytes).step_by(SCAN_BYTES) {
        let length = (size_bytes - offset).min(buffer.len() as u64) as usize;
        file.read_exact_at(&mut buffer[..length], offset)?;
        for start in pattern
            .find_iter(&buffer[..length])
            .map(|found| found.start())
        {
            let Some(size) = buffer[..start].last_chunk() else {
                continue;
            };
            // In a column of strings, these bytes are the length of a string that starts alike.
            let footer_bytes = u64::from(u32::from_le_bytes(*size));
            let following = buffer.get(start + 2 * magic.len());
            if footer_bytes < offset + start as u64
                && following.is_some_and(u8::is_ascii_control)
                && footer_bytes > 2 * magic.len() as u64
            {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

/// Makes the batches fail at a value that `table`, or a new table, would not store exactly.
pub fn check_rows(
    connection: Connection,
    (schema, batches): (SchemaRef, Batches),
    table: Option<&TableDefinition>,
    has_inferred_table: bool,
) -> EngineResult<FileRows> {
    let mut conversions = vec![None; schema.fields().len()];
    if let Some(table) = table {
        let sources = describe_schema(&connection, &schema)?.columns;
        for (column, index) in table.columns.iter().zip(match_columns(table, &schema)?) {
            let Some(index) = index else { continue };
            let types =
                [&sources[index], column].map(|column| ColumnType::parse(&column.duckdb_type));
            conversions[index] = (types[0] != types[1]).then_some(types);
        }
    }
    let mut row_count = 0;
    let batches = batches.map(move |batch| {
        let batch = batch?;
        for (index, conversion) in conversions.iter().enumerate() {
            let column = batch.project(&[index])?;
            let invalid_value = match (find_truncated_value(column.clone())?, conversion) {
                (None, Some([source, target])) => {
                    find_changed_value(&connection, column, source, target, has_inferred_table)?
                }
                (value, _) => value,
            };
            if let Some(mut value) = invalid_value {
                value.prefix = "the value ";
                return Err(value.into_error(batch.schema_ref().field(index).name(), row_count));
            }
        }
        row_count += batch.num_rows();
        Ok(batch)
    });
    Ok(FileRows {
        schema,
        header_line: None,
        batches: Box::new(batches),
    })
}
