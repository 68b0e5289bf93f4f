//! Adds the columns that directories such as `day=2027-01-08` stand for.

use std::sync::Arc;

use arrow::array::{RecordBatch, UInt32Array};
use arrow::compute::take;
use arrow::datatypes::Schema;
use pagelayer_engine_protocol::types::*;

use super::FileRows;
use super::csv_layout::find_column;
use super::text_sources::{SourceColumn, TextSource};

const NULL_VALUES: [&str; 2] = ["__HIVE_DEFAULT_PARTITION__", "NULL"];

/// Skips a directory whose column the file has, or an existing table lacks.
pub fn describe_directories(
    client_path: &str,
    file_column_names: &[&str],
    table: Option<&TableDefinition>,
) -> Option<TextSource> {
    let (mut columns, mut expressions) = (Vec::new(), Vec::new());
    let directories = client_path
        .rsplit_once('/')
        .unwrap_or_default()
        .0
        .split('/');
    for (key, value) in directories.filter_map(|directory| directory.split_once('=')) {
        let decoded_key = percent_encoding::percent_decode_str(key)
            .decode_utf8()
            .unwrap_or(key.into());
        let name = match table {
            Some(table) => (find_column(table, &decoded_key).or(find_column(table, key)))
                .map_or("", |column| &column.name),
            None => &decoded_key,
        };
        if name.is_empty()
            || file_column_names
                .iter()
                .any(|other| other.eq_ignore_ascii_case(name))
        {
            continue;
        }
        expressions.push(match NULL_VALUES.contains(&value) {
            true => "NULL::VARCHAR".to_owned(),
            false => format!("url_decode({})", quote_string(value)),
        });
        columns.push(SourceColumn::new_text(name.to_owned()));
    }
    (!columns.is_empty()).then(|| TextSource {
        query: format!("SELECT {}", expressions.join(", ")),
        columns,
        delimiter: Some(b','),
        ..TextSource::default()
    })
}

/// Adds the only row of `directory_rows` to each of `rows`.
pub fn add_partition_columns(
    rows: FileRows,
    directory_rows: EngineResult<FileRows>,
) -> EngineResult<FileRows> {
    let values = directory_rows
        .and_then(|mut rows| rows.batches.next().expect("the query returns one row"))
        .map_err(|error| {
            EngineError::new(
                error.kind,
                format!("in a directory name: {}", error.message),
            )
        })?;
    let fields = rows
        .schema
        .fields()
        .iter()
        .chain(values.schema_ref().fields());
    let schema = Arc::new(Schema::new(Vec::from_iter(fields.cloned())));
    Ok(FileRows {
        schema: schema.clone(),
        header_line: rows.header_line,
        batches: Box::new(rows.batches.map(move |batch| {
            let (_, mut arrays, row_count) = batch?.into_parts();
            let indexes = UInt32Array::from(vec![0; row_count]);
            for value in values.columns() {
                arrays.push(take(value, &indexes, None)?);
            }
            Ok(RecordBatch::try_new(schema.clone(), arrays)?)
        })),
    })
}
