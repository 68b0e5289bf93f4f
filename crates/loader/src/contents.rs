//! Detects the format of an upload, and reads it for an existing or a new table.

use std::path::{Path, PathBuf};

use arrow::datatypes::{DataType, SchemaRef};
use pagelayer_duckdb::Instance;
use pagelayer_duckdb::cast::Caster;
use pagelayer_engine_protocol::files::{FileFormat, UploadedFile};
use pagelayer_engine_protocol::messages::ReadFile;
use pagelayer_engine_protocol::types::*;

use super::column_types::{InferredColumn, replace_null_types};
use super::text_sources::{self, TextSource};
use super::{Batches, FileRows, decoding, describe_schema, hive, read_prefix, text, typed_files};

/// An uncompressed file that can be read repeatedly.
pub enum Contents {
    Arrow(PathBuf),
    Parquet(PathBuf),
    Json(PathBuf),
    Csv(TextSource),
}

impl Contents {
    /// Consumes the upload. The names in `request.table` help to find the header of a CSV file.
    pub fn prepare(file: &UploadedFile, request: &ReadFile) -> EngineResult<Self> {
        let path = decoding::decompress_file(&file.path)?;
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
            _ if prefix.starts_with(&[0xff; 4]) || prefix == b"ARROW1\0\0" => {
                Some(FileFormat::Arrow)
            }
            _ => None,
        };
        if binary_format.is_some() {
            typed_files::check_not_concatenated(&path)?;
        }
        let format = match request.format.or(binary_format) {
            Some(FileFormat::Arrow) => return Ok(Self::Arrow(path)),
            Some(FileFormat::Parquet) => return Ok(Self::Parquet(path)),
            format => format,
        };
        let encoding = request.options.encoding.as_ref().or(file.charset.as_ref());
        let path = decoding::decode_file(&path, encoding.map(String::as_str))?;
        // Malformed JSON could otherwise pass for CSV.
        let has_json_extension =
            Path::new(&file.client_path)
                .extension()
                .is_some_and(|extension| {
                    ["json", "jsonl", "ndjson"]
                        .iter()
                        .any(|name| extension.eq_ignore_ascii_case(name))
                });
        let is_json = match format {
            Some(format) => format == FileFormat::Json,
            None => {
                has_json_extension
                    || matches!(
                        read_prefix(&path, 4096)?.trim_ascii_start().first(),
                        Some(b'{' | b'[')
                    )
            }
        };
        if is_json {
            return Ok(Self::Json(path));
        }
        text_sources::describe_csv(&path, request.table.as_ref(), &request.options).map(Self::Csv)
    }

    fn open(&self, instance: &Instance, table: Option<&TableDefinition>) -> EngineResult<Source> {
        Ok(match self {
            Self::Arrow(path) => Source::Typed(typed_files::read_arrow(path, table)?),
            Self::Parquet(path) => Source::Typed(typed_files::read_parquet(instance, path, table)?),
            Self::Json(path) => Source::Text(text_sources::describe_json(instance, path, table)?),
            Self::Csv(source) => Source::Text(source.clone()),
        })
    }

    /// Returns the file's rows, with the columns that its directories stand for.
    pub fn read_rows(
        &self,
        instance: &'static Instance,
        file: &UploadedFile,
        request: &ReadFile,
    ) -> EngineResult<FileRows> {
        let table = request.table.as_ref();
        let read_text = |source| {
            let source = TextSource {
                has_inferred_table: file.has_inferred_table,
                ..source
            };
            text::read_text(instance, source, table, &request.options)
        };
        let rows = match self.open(instance, table)? {
            Source::Text(source) => read_text(source)?,
            Source::Typed(rows) => {
                let rows = typed_files::check_rows(
                    instance.connect()?,
                    rows,
                    table,
                    file.has_inferred_table,
                )?;
                match table {
                    Some(_) => rows,
                    None => replace_null_columns(instance, rows)?,
                }
            }
        };
        let names = Vec::from_iter(
            rows.schema
                .fields()
                .iter()
                .map(|field| field.name().as_str()),
        );
        match hive::describe_directories(&file.client_path, &names, table) {
            Some(source) => hive::add_partition_columns(rows, read_text(source)),
            None => Ok(rows),
        }
    }

    /// Unlike [`Self::read_rows`], it accepts ambiguous values, which other files may decide.
    pub fn infer_columns(
        &self,
        instance: &'static Instance,
        file: &UploadedFile,
        request: &ReadFile,
    ) -> EngineResult<Vec<InferredColumn>> {
        let mut columns = match self.open(instance, None)? {
            Source::Text(source) => text::infer_columns(instance, source, &request.options)?,
            Source::Typed((schema, batches)) => {
                let columns = describe_schema(&instance.connect()?, &schema)?.columns;
                let has_values = find_columns_with_values(batches, columns.len())?;
                let columns = columns.into_iter().zip(has_values);
                Vec::from_iter(columns.map(|(column, has_values)| InferredColumn {
                    name: column.name,
                    duckdb_type: has_values.then_some(column.duckdb_type),
                    is_from_text: false,
                    has_string_type: true,
                    has_outlier: false,
                    has_no_local_time: false,
                    has_plain_integer: false,
                    has_decimal_comma: false,
                    ambiguous_fraction: None,
                    has_trailing_zero: false,
                    scales: None,
                    type_error: None,
                    tuples: None,
                }))
            }
        };
        let names = Vec::from_iter(columns.iter().map(|column| column.name.as_str()));
        if let Some(source) = hive::describe_directories(&file.client_path, &names, None) {
            columns.extend(text::infer_columns(instance, source, &request.options)?);
        }
        Ok(columns)
    }
}

/// Returns for each column whether it has a value other than NULL.
fn find_columns_with_values(mut batches: Batches, column_count: usize) -> EngineResult<Vec<bool>> {
    let mut has_values = vec![false; column_count];
    while has_values.contains(&false)
        && let Some(batch) = batches.next()
    {
        for (has_values, array) in has_values.iter_mut().zip(batch?.columns()) {
            *has_values |= array.logical_null_count() < array.len();
        }
    }
    Ok(has_values)
}

enum Source {
    Typed((SchemaRef, Batches)),
    Text(TextSource),
}

/// Casts the values of Arrow's null type to text: a column of that type could store no value.
fn replace_null_columns(instance: &'static Instance, rows: FileRows) -> EngineResult<FileRows> {
    let fields = rows.schema.flattened_fields();
    if fields
        .iter()
        .all(|field| *field.data_type() != DataType::Null)
    {
        return Ok(rows);
    }
    let caster = Caster(instance.connect()?);
    let mut table = describe_schema(&caster.0, &rows.schema)?;
    for column in &mut table.columns {
        column.duckdb_type = replace_null_types(&column.duckdb_type);
    }
    Ok(FileRows {
        schema: caster.get_schema(&table)?,
        header_line: rows.header_line,
        batches: Box::new((rows.batches).map(move |batch| caster.cast_batch(&table, batch?, 0))),
    })
}
