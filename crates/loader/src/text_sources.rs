//! Builds the queries through which DuckDB's readers split CSV and JSON files into fields.

use std::os::unix::fs::FileExt;
use std::path::Path;

use pagelayer_engine_protocol::files::TextOptions;
use pagelayer_engine_protocol::types::*;
use serde_json::json;

use super::csv_layout::{SAMPLE_BYTES, count_line_breaks, find_column, find_layout};
use super::line_breaks::normalize_line_breaks;
use super::{convert_io_error, read_prefix};
use pagelayer_duckdb::Connection;
use pagelayer_duckdb::convert_path;

const MAX_ROW_BYTES: usize = 16 << 20;
const MAX_COLUMN_COUNT: usize = 10_000;

pub struct TextSource {
    /// Selects one column for each of `columns`.
    pub query: String,
    pub columns: Vec<SourceColumn>,
    /// `None` for JSON.
    pub delimiter: Option<u8>,
    pub header_line: Option<u64>,
    pub is_padded: bool,
}

pub struct SourceColumn {
    pub name: String,
    /// The type in which the query returns it.
    pub duckdb_type: String,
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
    let path = &normalize_line_breaks(path, layout.delimiter)?;

    let column_indexes = 0..layout.column_names.len();
    let types: Vec<_> = column_indexes
        .clone()
        .map(|index| format!("c{index}: 'VARCHAR'"))
        .collect();
    let fields: Vec<_> = column_indexes
        .map(|index| format!("regexp_matches(c{index}, '\\S')"))
        .collect();
    let query = format!(
        "FROM read_csv({}, auto_detect = false, header = false, skip = {skipped_line_count}, delim = {}, quote = '\"', escape = '\"',
            compression = 'none', hive_partitioning = false, max_line_size = {MAX_ROW_BYTES}, buffer_size = {}, columns = {{{}}})
         WHERE {}",
        quote_string(convert_path(path)?),
        quote_string(&char::from(layout.delimiter).to_string()),
        2 * MAX_ROW_BYTES,
        types.join(", "),
        fields.join(" OR ")
    );
    let columns = layout.column_names.into_iter().map(|name| SourceColumn {
        name,
        duckdb_type: "VARCHAR".to_owned(),
    });
    Ok(TextSource {
        query,
        columns: columns.collect(),
        delimiter: Some(layout.delimiter),
        header_line: layout.header_line,
        is_padded: layout.is_padded,
    })
}

pub fn describe_json(
    connection: &Connection,
    path: &Path,
    table: Option<&TableDefinition>,
) -> EngineResult<TextSource> {
    let prefix = read_prefix(path, SAMPLE_BYTES)?;
    let mut lines = prefix.trim_ascii_start().split(|byte| *byte == b'\n');
    let first_line = lines.next().unwrap_or_default();
    let format = if first_line.starts_with(b"[") {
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
    let (columns, query) = match table {
        Some(table) => select_json_text(connection, &arguments, table)?,
        None => select_inferred_json(connection, &arguments)?,
    };
    check_column_count(columns.len())?;
    if columns.is_empty() {
        return Err(EngineError::invalid(
            "the file has no JSON object with a key",
        ));
    }
    Ok(TextSource {
        query,
        columns,
        delimiter: None,
        header_line: None,
        is_padded: false,
    })
}

/// Selects each key as text, so that the table's types and not DuckDB's guesses interpret it.
fn select_json_text(
    connection: &Connection,
    arguments: &str,
    table: &TableDefinition,
) -> EngineResult<(Vec<SourceColumn>, String)> {
    let sql = format!(
        "SELECT DISTINCT unnest(if(json ^@ '{{', json_keys(json), error('expected a JSON object, found ' || left(json, 100))))
         FROM read_json_objects({arguments}) LIMIT {}",
        MAX_COLUMN_COUNT + 1
    );
    let (mut columns, mut expressions, mut structure) =
        (Vec::new(), Vec::new(), serde_json::Map::new());
    for name in connection
        .query_text(&sql, &[])?
        .into_iter()
        .flatten()
        .flatten()
    {
        let target_type = find_column(table, &name).map_or("", |column| &column.duckdb_type);
        let is_nested = target_type.ends_with(']')
            || ["JSON", "VARIANT", "STRUCT(", "MAP("]
                .iter()
                .any(|prefix| target_type.starts_with(prefix));
        let duckdb_type = if is_nested { "JSON" } else { "VARCHAR" };
        let mut object = "fields".to_owned();
        if target_type.starts_with("DECIMAL") && !is_nested {
            // DuckDB reads a JSON number as a DOUBLE, which loses digits. A string keeps them.
            let pattern = format!(
                r"({}\s*:\s*)(-?[0-9][-+.0-9eE]*)",
                regex::escape(&json!(name).to_string())
            );
            let member = quote_string(&json!({ &name: duckdb_type }).to_string());
            object = format!(
                r#"json_transform(regexp_replace(json, {}, '\1"\2"', 'g'), {member})"#,
                quote_string(&pattern)
            );
        }
        expressions.push(format!("struct_extract({object}, {})", quote_string(&name)));
        structure.insert(name.clone(), duckdb_type.into());
        columns.push(SourceColumn {
            name,
            duckdb_type: duckdb_type.to_owned(),
        });
    }
    let query = format!(
        "SELECT {} FROM (SELECT json, json_transform(json, {}) AS fields FROM read_json_objects({arguments}))",
        expressions.join(", "),
        quote_string(&json!(structure).to_string())
    );
    Ok((columns, query))
}

fn select_inferred_json(
    connection: &Connection,
    arguments: &str,
) -> EngineResult<(Vec<SourceColumn>, String)> {
    let sql = format!(
        "SELECT column_name, column_type FROM (DESCRIBE FROM read_json({arguments}, records = true, sample_size = -1,
             map_inference_threshold = -1, field_appearance_threshold = 0, dateformat = 'iso', timestampformat = 'iso'))"
    );
    let (mut columns, mut types) = (Vec::new(), Vec::new());
    for row in connection.query_text(&sql, &[])? {
        let [name, mut duckdb_type] = [0, 1].map(|index| row[index].clone().unwrap_or_default());
        // Dates are inferred from the text by the same rules as in CSV.
        if ["DATE", "TIME", "UUID"]
            .iter()
            .any(|prefix| duckdb_type.starts_with(prefix))
            && !duckdb_type.ends_with(']')
        {
            duckdb_type = "VARCHAR".to_owned();
        }
        types.push(format!(
            "{}: {}",
            quote_string(&name),
            quote_string(&duckdb_type)
        ));
        columns.push(SourceColumn { name, duckdb_type });
    }
    Ok((
        columns,
        format!(
            "FROM read_json({arguments}, records = true, columns = {{{}}})",
            types.join(", ")
        ),
    ))
}
