//! Builds the queries through which DuckDB's readers split CSV and JSON files into fields.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use pagelayer_engine_protocol::files::{Quote, TextOptions};
use pagelayer_engine_protocol::types::*;
use serde_json::json;

use super::column_types::{ColumnType, replace_null_types};
use super::csv_layout::{SAMPLE_BYTES, count_line_breaks, find_column, find_layout};
use super::line_breaks::normalize_line_breaks;
use super::precision::Category;
use super::row_counts::count_rows;
use super::{convert_io_error, read_prefix};
use pagelayer_duckdb::{Connection, Instance, convert_path};

const MAX_ROW_BYTES: usize = 16 << 20;
const MAX_COLUMN_COUNT: usize = 10_000;

#[derive(Clone, Default)]
pub struct TextSource {
    /// Selects one column for each of `columns`, or the text of each JSON object.
    pub query: String,
    pub columns: Vec<SourceColumn>,
    /// `None` for JSON.
    pub delimiter: Option<u8>,
    pub header_line: Option<u64>,
    pub is_padded: bool,
    /// The delimiter, unless an option says whether the file has quoting.
    pub merged_row_delimiter: Option<u8>,
    /// The number of rows that `query` must return, if it is known.
    pub row_count: Option<usize>,
    /// Whether the table's types come from other files, and not from the user.
    pub has_inferred_table: bool,
}

#[derive(Clone)]
pub struct SourceColumn {
    pub name: String,
    /// The type whose structure its JSON values must have.
    pub json_target: ColumnType,
    /// The type of a new column, if the JSON syntax of its values decides that.
    pub inferred_type: Option<String>,
}

impl SourceColumn {
    pub fn new_text(name: String) -> Self {
        Self {
            name,
            json_target: ColumnType::parse("VARCHAR"),
            inferred_type: None,
        }
    }

    /// Whether the source returns plain strings for it.
    pub fn is_text(&self) -> bool {
        match &self.json_target {
            ColumnType::Leaf(name, _) => name != "JSON" && name != "VARIANT",
            target => matches!(target, ColumnType::Union(_)),
        }
    }
}

fn check_column_count(column_count: usize) -> EngineResult<()> {
    if column_count > MAX_COLUMN_COUNT {
        return Err(EngineError::invalid(format!(
            "the file has more than the limit of {MAX_COLUMN_COUNT} columns"
        )));
    }
    Ok(())
}

pub fn describe_csv(
    path: &Path,
    table: Option<&TableDefinition>,
    options: &TextOptions,
) -> EngineResult<TextSource> {
    let mut sample = read_prefix(path, SAMPLE_BYTES)?;
    let layout = find_layout(&sample, table, options)?;
    check_column_count(layout.column_names.len())?;
    // DuckDB skips rows, not lines. Without quotes they are the same, and its line numbers stay right.
    sample.truncate(layout.header_end);
    sample
        .iter_mut()
        .filter(|byte| !matches!(byte, b'\r' | b'\n'))
        .for_each(|byte| *byte = b'x');
    std::fs::OpenOptions::new()
        .write(true)
        .open(path)
        .and_then(|file| file.write_all_at(&sample, 0))
        .map_err(convert_io_error)?;
    let skipped_line_count = if sample.is_empty() {
        0
    } else {
        count_line_breaks(&sample) + 1
    };
    let has_quotes = options.quote != Some(Quote::None);
    let quote = if has_quotes { "\"" } else { "" };
    let file = File::open(path).map_err(convert_io_error)?;
    let (path, counts) = rayon::join(
        || normalize_line_breaks(path, layout.delimiter, has_quotes),
        || count_rows(file, layout.header_end, layout.delimiter, has_quotes),
    );
    let (path, counts) = (&path?, counts.map_err(convert_io_error)?);
    // DuckDB skips some such rows without an error.
    if counts.max_row_bytes > MAX_ROW_BYTES {
        return Err(EngineError::invalid(format!(
            "a row has {} bytes, and the limit is {MAX_ROW_BYTES}: shorten it, or check it for an unterminated quote",
            counts.max_row_bytes
        )));
    }
    // DuckDB's threads guess where a row starts, and may take a line of a value for one.
    let is_parallel = !counts.has_multiline_values;

    let column_indexes = 0..layout.column_names.len();
    let types: Vec<_> = column_indexes
        .clone()
        .map(|index| format!("c{index}: 'VARCHAR'"))
        .collect();
    let fields: Vec<_> = column_indexes
        .map(|index| format!("regexp_matches(c{index}, '\\S')"))
        .collect();
    let query = format!(
        "FROM read_csv({}, auto_detect = false, header = false, skip = {skipped_line_count}, delim = {}, quote = '{quote}', escape = '{quote}',
            parallel = {is_parallel}, compression = 'none', hive_partitioning = false, max_line_size = {MAX_ROW_BYTES}, buffer_size = {}, columns = {{{}}})
         WHERE {}",
        quote_string(convert_path(path)?),
        quote_string(&char::from(layout.delimiter).to_string()),
        2 * MAX_ROW_BYTES,
        types.join(", "),
        fields.join(" OR ")
    );
    let columns = layout.column_names.into_iter().map(SourceColumn::new_text);
    Ok(TextSource {
        query,
        columns: columns.collect(),
        delimiter: Some(layout.delimiter),
        header_line: layout.header_line,
        is_padded: layout.is_padded,
        merged_row_delimiter: options.quote.is_none().then_some(layout.delimiter),
        row_count: counts.row_count,
        has_inferred_table: false,
    })
}

pub fn describe_json(
    instance: &Instance,
    path: &Path,
    table: Option<&TableDefinition>,
) -> EngineResult<TextSource> {
    let prefix = read_prefix(path, SAMPLE_BYTES)?;
    let mut lines = prefix.trim_ascii_start().split(|byte| *byte == b'\n');
    let first_line = lines.next().unwrap_or_default();
    let format = if first_line.starts_with(b"[") {
        check_array_end(path)?;
        "array"
    } else if serde_json::from_slice::<serde::de::IgnoredAny>(first_line).is_ok() {
        // The only format that DuckDB reads on several threads.
        "newline_delimited"
    } else {
        "unstructured"
    };
    let arguments = format!(
        "{}, format = '{format}', compression = 'uncompressed', hive_partitioning = false, maximum_object_size = {MAX_ROW_BYTES}",
        quote_string(convert_path(path)?)
    );
    let find_keys = || find_json_keys(&instance.connect()?, &arguments);
    let columns = match table {
        Some(table) => Vec::from_iter(find_keys()?.into_iter().map(|name| {
            let target = find_column(table, &name).map_or("VARCHAR", |column| &column.duckdb_type);
            SourceColumn {
                json_target: ColumnType::parse(target),
                inferred_type: None,
                name,
            }
        })),
        // DuckDB infers types on one thread, so the other threads check the keys meanwhile.
        None => std::thread::scope(|scope| {
            let connection = instance.connect()?;
            let inference = connection.get_interrupt_handle();
            let keys = scope.spawn(move || find_keys().inspect_err(|_| inference.interrupt()));
            let selection = infer_json_columns(&connection, &arguments);
            keys.join()
                .expect("the key check does not panic")
                .and(selection)
        })?,
    };
    Ok(TextSource {
        query: format!("SELECT json FROM read_json_objects({arguments})"),
        columns,
        ..TextSource::default()
    })
}

/// DuckDB takes an array that ends after a comma for complete.
fn check_array_end(path: &Path) -> EngineResult<()> {
    let read_tail = || {
        let file = File::open(path)?;
        let size_bytes = file.metadata()?.len();
        let mut tail = vec![0; size_bytes.min(SAMPLE_BYTES) as usize];
        let offset = size_bytes - tail.len() as u64;
        file.read_exact_at(&mut tail, offset).map(|()| tail)
    };
    match read_tail()
        .map_err(convert_io_error)?
        .trim_ascii_end()
        .last()
    {
        Some(b']') => Ok(()),
        _ => Err(EngineError::invalid(
            "Malformed JSON: the file starts an array, but does not end with its closing bracket",
        )),
    }
}

/// DuckDB would drop the values of a repeated key, and of keys that differ only in case.
fn find_json_keys(connection: &Connection, arguments: &str) -> EngineResult<Vec<String>> {
    let sql = format!(
        "SELECT DISTINCT unnest(CASE
             WHEN NOT json ^@ '{{' THEN error('expected a JSON object, found ' || left(json, 100))
             WHEN list_unique(keys) < len(keys) THEN error('a key appears more than once in ' || left(json, 100))
             ELSE keys END)
         FROM (SELECT json, json_keys(json) AS keys FROM read_json_objects({arguments}))
         LIMIT {}",
        MAX_COLUMN_COUNT + 1
    );
    let mut keys = Vec::from_iter(
        connection
            .query_text(&sql, &[])?
            .into_iter()
            .flatten()
            .flatten(),
    );
    if keys.is_empty() {
        return Err(EngineError::invalid(
            "the file has no JSON object with a key",
        ));
    }
    check_column_count(keys.len())?;
    keys.sort_by_cached_key(|key| (key.to_ascii_lowercase(), key.clone()));
    if keys.first().is_some_and(String::is_empty) {
        return Err(EngineError::invalid(
            "a JSON key is empty, so it cannot name a column",
        ));
    }
    match keys
        .windows(2)
        .find(|pair| pair[0].eq_ignore_ascii_case(&pair[1]))
    {
        Some(pair) => Err(EngineError::invalid(format!(
            "the JSON keys {} and {} differ only in case, so they name the same column: use one spelling",
            json!(pair[0]),
            json!(pair[1])
        ))),
        None => Ok(keys),
    }
}

fn infer_json_columns(connection: &Connection, arguments: &str) -> EngineResult<Vec<SourceColumn>> {
    let sql = format!(
        "SELECT column_name, column_type FROM (DESCRIBE FROM read_json({arguments}, records = true, sample_size = -1,
             map_inference_threshold = -1, field_appearance_threshold = 0, dateformat = 'iso', timestampformat = 'iso'))"
    );
    let mut columns = Vec::new();
    for row in connection.query_text(&sql, &[])? {
        let [name, partial_type] = [0, 1].map(|index| row[index].clone().unwrap_or_default());
        let inferred_type = replace_null_types(&partial_type);
        let json_target = ColumnType::parse(&inferred_type);
        if json_target.list_leaves().len() > MAX_COLUMN_COUNT {
            return Err(EngineError::invalid(format!(
                "column {} has more than {MAX_COLUMN_COUNT} distinct keys: create the table first with a MAP or JSON column",
                quote_identifier(&name)
            )));
        }
        columns.push(match Category::from_type(&inferred_type) {
            // Dates are inferred from the text by the same rules as in CSV.
            Category::Date | Category::Timestamp { .. } | Category::Time { .. } => {
                SourceColumn::new_text(name)
            }
            _ if inferred_type == "VARCHAR" || inferred_type == "UUID" => {
                SourceColumn::new_text(name)
            }
            _ => SourceColumn {
                name,
                json_target,
                inferred_type: Some(partial_type),
            },
        });
    }
    Ok(columns)
}
