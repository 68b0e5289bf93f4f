//! Chooses the types of a table that several files create.

use pagelayer_duckdb::cast::Caster;
use pagelayer_duckdb::{Connection, Instance};
use pagelayer_engine_protocol::columns::create_unknown_column_error;
use pagelayer_engine_protocol::files::UploadedFile;
use pagelayer_engine_protocol::messages::ReadFile;
use pagelayer_engine_protocol::types::*;

use super::column_types::{ColumnType, InferredColumn, NULL_TYPE, replace_null_types};
use super::contents::Contents;
use super::csv_layout::find_column;
use super::precision::{Category, InvalidValue};
use super::profile::SEPARATOR_PROBLEM;
use super::scales::Scales;
use super::tuples::{TUPLE_PROBLEM, Tuples};
use super::{explain_error, read_file};

const ZONED_TYPE: &str = "TIMESTAMP WITH TIME ZONE";

/// The type that the values of one file give a column.
#[derive(Clone)]
struct FileType {
    file_index: usize,
    column_type: ColumnType,
    inferred: InferredColumn,
}

/// A column whose first type is narrower than the common type, but may hold all values.
struct Candidate {
    column_index: usize,
    first_type: String,
    /// The files that have another type.
    file_indexes: Vec<usize>,
}

/// Gives each column of `table` its first file's type if that holds the values of all files, and
/// else a wider one. The wider type need not hold every value: reading a file checks that.
pub fn infer_types(
    instance: &'static Instance,
    files: &[UploadedFile],
    contents: &[Contents],
    request: &ReadFile,
    table: &mut TableDefinition,
) -> EngineResult<()> {
    let caster = Caster(instance.connect()?);
    let mut candidates = Vec::new();
    let file_types = list_file_types(instance, files, contents, request, table)?;
    for (column_index, types) in file_types.iter().enumerate() {
        let Some((first, later)) = types.split_first() else {
            continue;
        };
        let later =
            Vec::from_iter((later.iter()).filter(|later| later.column_type != first.column_type));
        let has_null_type = first.column_type.list_leaves().contains(&NULL_TYPE);
        if later.is_empty() && has_null_type && first.file_index == 0 {
            // The column has the type that the first file alone gives it.
            continue;
        }
        let common_type = later
            .iter()
            .fold(first.column_type.clone(), |earlier, later| {
                earlier.merge(&later.column_type, &mut |earlier, later_type| {
                    find_common_type(&caster.0, earlier, later_type, later.inferred.is_from_text)
                })
            });
        table.columns[column_index].duckdb_type = replace_null_types(&common_type.to_string());
        if common_type != first.column_type
            && !(later.iter()).any(|later| needs_wider_type(&first.column_type, later))
        {
            candidates.push(Candidate {
                column_index,
                first_type: replace_null_types(&first.column_type.to_string()),
                file_indexes: later.iter().map(|later| later.file_index).collect(),
            });
        }
    }

    let common_table = table.clone();
    let holds_values = |selection: &[Candidate]| -> EngineResult<bool> {
        let mut table = common_table.clone();
        // The values of the other candidates must not fail the attempt.
        for candidate in &candidates {
            table.columns[candidate.column_index].duckdb_type = "VARCHAR".to_owned();
        }
        for candidate in selection {
            table.columns[candidate.column_index].duckdb_type = candidate.first_type.clone();
        }
        let request = ReadFile {
            table: Some(table.clone()),
            files: Vec::new(),
            options: request.options.clone(),
            settings: request.settings.clone(),
            format: request.format,
        };
        let result = (0..files.len())
            .filter(|index| (selection.iter()).any(|other| other.file_indexes.contains(index)))
            .try_for_each(|index| {
                let mut rows =
                    read_file(instance, &contents[index], &files[index], &request, true)?;
                (rows.batches).try_for_each(|batch| caster.cast_batch(&table, batch?, 0).map(drop))
            });
        match result {
            Err(error) if error.kind == EngineErrorKind::ResourceExhausted => Err(error),
            result => Ok(result.is_ok()),
        }
    };
    let holds_all_values = candidates.len() > 1 && holds_values(&candidates)?;
    for candidate in &candidates {
        if holds_all_values || holds_values(std::slice::from_ref(candidate))? {
            table.columns[candidate.column_index].duckdb_type = candidate.first_type.clone();
        }
    }
    if request.options.decimal.is_none() {
        for (column, types) in table.columns.iter().zip(&file_types) {
            check_has_no_versions(column, types, files)?;
            check_has_no_digit_groups(column, types, files)?;
        }
    }
    for (column, types) in table.columns.iter_mut().zip(&file_types) {
        let scales = (types.iter()).map(|file| file.inferred.scales.unwrap_or(Scales::IRREGULAR));
        (scales.fold(Scales::default(), Scales::merge)).refine_type(&mut column.duckdb_type);
    }
    Ok(())
}

/// As in one file, 1.10 beside 1.9 may be a version.
fn check_has_no_versions(
    column: &ColumnDescription,
    types: &[FileType],
    files: &[UploadedFile],
) -> EngineResult<()> {
    let tuples = types.iter().map(|file| file.inferred.tuples.as_ref());
    let version = Option::<Vec<_>>::from_iter(tuples)
        .filter(|_| column.duckdb_type == "DOUBLE")
        .and_then(|tuples| Tuples::find_padded_version(&tuples));
    let Some((index, example)) = version else {
        return Ok(());
    };
    let value = InvalidValue::new(example.row_number - 1, &example.text, TUPLE_PROBLEM);
    let error = value.into_error(&column.name, 0);
    Err(explain_error(error, &files[types[index].file_index], true))
}

/// As in one file, the point of 12.500 may group digits beside 800, or beside a decimal comma.
fn check_has_no_digit_groups(
    column: &ColumnDescription,
    types: &[FileType],
    files: &[UploadedFile],
) -> EngineResult<()> {
    let has_integer = types.iter().any(|file| file.inferred.has_plain_integer);
    let has_comma = types.iter().any(|file| file.inferred.has_decimal_comma);
    let ambiguous = (types.iter())
        .filter(|file| !file.inferred.has_decimal_comma)
        .filter(|file| has_comma || has_integer && file.inferred.has_trailing_zero)
        .find_map(|file| Some((file.file_index, file.inferred.ambiguous_fraction.as_ref()?)));
    match ambiguous {
        Some((file_index, example)) if column.duckdb_type == "DOUBLE" => {
            let value = InvalidValue::new(example.row_number - 1, &example.text, SEPARATOR_PROBLEM);
            let error = value.into_error(&column.name, 0);
            Err(explain_error(error, &files[file_index], true))
        }
        _ => Ok(()),
    }
}

/// Returns for each column of `table` the types from the files whose values decide one.
fn list_file_types(
    instance: &'static Instance,
    files: &[UploadedFile],
    contents: &[Contents],
    request: &ReadFile,
    table: &TableDefinition,
) -> EngineResult<Vec<Vec<FileType>>> {
    let mut types = vec![Vec::new(); table.columns.len()];
    for (file_index, (file, contents)) in files.iter().zip(contents).enumerate() {
        let explain = |error| explain_error(error, file, true);
        for inferred in (contents.infer_columns(instance, file, request)).map_err(explain)? {
            let index = find_column(table, &inferred.name)
                .and_then(|found| table.columns.element_offset(found))
                .ok_or_else(|| explain(create_unknown_column_error(table, &inferred.name)))?;
            if let Some(error) = inferred.type_error {
                let is_decided = (types[index].first()).is_some_and(|first: &FileType| {
                    !first.column_type.list_leaves().contains(&NULL_TYPE)
                });
                if !is_decided {
                    return Err(explain(error));
                }
            } else if let Some(duckdb_type) = &inferred.duckdb_type
                && (types[index].is_empty() || !inferred.has_outlier)
            {
                types[index].push(FileType {
                    file_index,
                    column_type: ColumnType::parse(duckdb_type),
                    inferred,
                });
            }
        }
    }
    Ok(types)
}

/// Whether `first` would accept values of `later` that it does not keep as they are.
fn needs_wider_type(first: &ColumnType, later: &FileType) -> bool {
    let mut is_needed = false;
    first.merge(&later.column_type, &mut |first, later_type| {
        let [category, later_category] =
            [first, later_type].map(|leaf| Category::from_type(&leaf.to_string()));
        is_needed |= match (category, later_category) {
            _ if first.is_leaf(NULL_TYPE) => true,
            // It would read a time of day without an offset as UTC.
            _ if first.is_leaf(ZONED_TYPE) => {
                later.inferred.is_from_text
                    && !later.inferred.has_no_local_time
                    && ![ZONED_TYPE, "DATE", NULL_TYPE]
                        .iter()
                        .any(|name| later_type.is_leaf(name))
            }
            (Category::Float { .. }, Category::Text) => true,
            (_, Category::Text) => category.is_number() && later.inferred.has_string_type,
            (_, Category::Float { .. } | Category::Decimal { .. }) => first.is_leaf("FLOAT"),
            _ => false,
        };
        first.clone()
    });
    is_needed
}

fn find_common_type(
    connection: &Connection,
    earlier: &ColumnType,
    later: &ColumnType,
    is_from_text: bool,
) -> ColumnType {
    if earlier.is_leaf(NULL_TYPE) {
        return later.clone();
    }
    let (earlier_name, later_name) = (earlier.to_string(), later.to_string());
    // As in one file, timestamps of which only some have an offset stay text.
    let has_mixed_offsets =
        is_from_text && earlier_name.ends_with("ZONE") != later_name.ends_with("ZONE");
    if earlier_name == "VARCHAR" || later_name == "VARCHAR" || has_mixed_offsets {
        return ColumnType::parse("VARCHAR");
    }
    let sql = format!("SELECT typeof([NULL::{earlier_name}, NULL::{later_name}][1])");
    match connection.query_value(&sql, &[]).ok().flatten().as_deref() {
        None | Some(NULL_TYPE) => earlier.clone(),
        // DuckDB prefers FLOAT to every integer and decimal type.
        Some("FLOAT") => ColumnType::parse("DOUBLE"),
        Some(name) => ColumnType::parse(name),
    }
}
