//! Converts the fields of a CSV or JSON file to typed columns, in two passes. The first settles each
//! column's type, decimal separator and date order from all of its values, and fails where they do
//! not decide. The second rewrites the values in DuckDB's spelling, and DuckDB casts them.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch, StringArray, StringBuilder};
use arrow::compute::interleave;
use arrow::datatypes::Schema;
use pagelayer_engine_protocol::files::{DateOrder, DecimalSeparator, TextOptions};
use pagelayer_engine_protocol::types::*;
use rayon::prelude::*;

use super::column_types::{ColumnType, InferredColumn, NULL_TYPE, replace_null_types};
use super::csv_layout::find_column;
use super::dates::{is_iso_date, needs_no_rewriting, parse_date, parse_time};
use super::example::Example;
use super::json_columns::split_objects;
use super::json_types::JsonLeaves;
use super::numbers::{is_non_finite, is_plain_integer, parse_number};
use super::precision::{CODE_PROBLEM, Category, InvalidValue, fits_float};
use super::profile::{Profile, SEPARATOR_PROBLEM, is_null_marker, is_spreadsheet_error};
use super::stray_quotes::find_merged_rows;
use super::text_sources::{SourceColumn, TextSource};
use super::totals::{NumberedRow, find_total};
use super::tuples::TUPLE_PROBLEM;
use super::typed_precision::find_changed_value;
use super::{
    Batches, FileRows, NumberedBatch, create_column, create_input_table, group_batches,
    stream_query,
};
use pagelayer_duckdb::Instance;
use pagelayer_duckdb::cast::{Caster, shorten};

/// The size of the batches that the threads process at the same time.
const GROUP_BYTES: usize = 32 << 20;

/// The most rows at the end of a file that may be a total and its footer.
const LAST_ROW_COUNT: usize = 10;

struct Column {
    source_index: usize,
    /// Its type is empty until it is inferred.
    target: ColumnDescription,
    /// Whether the source is text. Other JSON values are cast as they are.
    is_text: bool,
    /// Whether only the writer's engine casts it: Arrow cannot carry a NULL union.
    has_union: bool,
    has_blob: bool,
    json_leaves: JsonLeaves,
    /// Why the JSON values of a new column decide no type.
    type_error: Option<EngineError>,
    profile: Profile,
    separator: DecimalSeparator,
    date_order: DateOrder,
}

impl Column {
    fn new(
        source_index: usize,
        source: &SourceColumn,
        table: Option<&TableDefinition>,
        is_json: bool,
    ) -> EngineResult<Self> {
        let is_text = source.is_text();
        let target = match table {
            Some(table) => find_column(table, &source.name)
                .ok_or_else(|| create_unknown_column_error(table, &source.name))?
                .clone(),
            None => create_column(
                &source.name,
                (source.inferred_type.as_deref().map(replace_null_types)).unwrap_or_default(),
            ),
        };
        let profile = match Category::from_type(&target.duckdb_type) {
            _ if target.duckdb_type.is_empty() => Profile::new(!is_json, true, false),
            _ if !is_text => Profile::new(false, false, true),
            // In JSON, only a string can be 12.000 here: that number has become 12.
            category if is_json => {
                Profile::new(category == Category::Integer, category.has_date(), true)
            }
            category => Profile::new(category.is_number(), category.has_date(), true),
        };
        Ok(Self {
            source_index,
            has_union: ColumnType::parse(&target.duckdb_type).has_union(),
            has_blob: (ColumnType::parse(&target.duckdb_type).list_leaves()).contains(&"BLOB"),
            target,
            is_text,
            json_leaves: JsonLeaves::new(source.inferred_type.as_deref().unwrap_or_default()),
            type_error: None,
            profile,
            separator: DecimalSeparator::Point,
            date_order: DateOrder::Ymd,
        })
    }

    fn create_error(&self, text: &str, row_number: usize, problem: &str) -> EngineError {
        InvalidValue::new(row_number - 1, text, problem).into_error(&self.target.name, 0)
    }

    /// Writes `text` in DuckDB's spelling, or returns what is wrong with it.
    fn rewrite_value(
        &self,
        text: &str,
        category: Category,
        is_json: bool,
        output: &mut String,
    ) -> Result<(), &'static str> {
        match category {
            _ if category.is_number() && is_plain_integer(text) => {
                output.push_str(text);
                if category == Category::Integer {
                    return Ok(());
                }
            }
            _ if category.is_number() => match parse_number(text, self.separator) {
                _ if is_json && text.contains(',') => return Err("is not a JSON number"),
                Some(number) => number.write_to(output),
                None if is_non_finite(text) => output.push_str(text),
                None if self.separator == DecimalSeparator::Comma => {
                    return Err("is not a number with a decimal comma");
                }
                None => return Err("is not a number"),
            },
            _ if category.has_date() && (needs_no_rewriting(text) || is_non_finite(text)) => {
                output.push_str(text)
            }
            _ if category.has_date()
                && text.len() == 8
                && text.bytes().all(|byte| byte.is_ascii_digit()) =>
            {
                output.push_str(&[&text[..4], &text[4..6], &text[6..]].join("-"));
            }
            _ if category.has_date() => match parse_date(text) {
                Some(date) if date.has_ambiguous_century(self.date_order) => {
                    return Err(
                        "may be in the 20th or the 21st century: write the year with four digits, or use a VARCHAR column",
                    );
                }
                Some(date) if date.write_to(self.date_order, output).is_some() => {}
                // DuckDB also reads the names of time zones.
                _ if is_iso_date(text) && !super::dates::has_half_day_suffix(text) => {
                    output.push_str(text)
                }
                _ => {
                    return Err("is not a date like the column's other values, or like 2024-12-31");
                }
            },
            Category::Time { .. } if let Some(time) = parse_time(text) => time.write_to(output),
            _ => output.push_str(text),
        }
        category.check_precision(output)
    }

    /// Gives the rows whose JSON object lacks the key the column's default.
    fn fill_default(
        &self,
        caster: &Caster,
        array: ArrayRef,
        is_missing: &ArrayRef,
        preceding_row_count: usize,
    ) -> EngineResult<ArrayRef> {
        let is_missing = is_missing.as_boolean().values();
        let (Some(default), Some(index)) = (
            &self.target.default_expression,
            is_missing.set_indices().next(),
        ) else {
            return Ok(array);
        };
        if self.has_union || !caster.has_constant_default(&self.target) {
            return Err(EngineError::invalid(format!(
                "column {}, row {}: the JSON object lacks the key that others have, and the default {default} applies only to a whole file: give the key to all objects or to none",
                quote_identifier(&self.target.name),
                preceding_row_count + index + 1
            )));
        }
        let sql = format!("SELECT CAST({default} AS {})", self.target.duckdb_type);
        let default =
            pagelayer_duckdb::cast::pack_booleans(caster.0.query(&sql)?.batches.remove(0))?;
        let indexes = (is_missing.iter().enumerate())
            .map(|(index, is_missing)| if is_missing { (1, 0) } else { (0, index) });
        Ok(interleave(
            &[&array, default.column(0)],
            &Vec::from_iter(indexes),
        )?)
    }

    fn rewrite_array(
        &self,
        caster: &Caster,
        array: &ArrayRef,
        source: &TextSource,
        preceding_row_count: usize,
    ) -> EngineResult<ArrayRef> {
        let category = Category::from_type(&self.target.duckdb_type);
        // `split_objects` has checked all else in a nested JSON value.
        let is_nested_json = !self.is_text && category == Category::Nested;
        if self.has_blob || (is_nested_json && source.has_inferred_table) {
            self.check_leaves(caster, array, source, preceding_row_count)?;
        }
        if !self.is_text || (category == Category::Text && !source.is_padded) {
            return Ok(array.clone());
        }
        let strings = array.as_string::<i32>();
        let mut builder = StringBuilder::with_capacity(strings.len(), strings.value_data().len());
        let mut output = String::new();
        for (index, text) in strings.iter().enumerate() {
            let text = text.unwrap_or_default().trim();
            if text.is_empty() || (category != Category::Text && is_null_marker(text)) {
                builder.append_null();
                continue;
            }
            output.clear();
            self.rewrite_value(text, category, source.delimiter.is_none(), &mut output)
                .map_err(|problem| {
                    self.create_error(text, preceding_row_count + index + 1, problem)
                })?;
            builder.append_value(&output);
        }
        let array: ArrayRef = Arc::new(builder.finish());
        if category == Category::Nested {
            self.check_leaves(caster, &array, source, preceding_row_count)?;
        }
        Ok(array)
    }

    /// `array` is text, or has the column's structure with text in its leaves.
    fn check_leaves(
        &self,
        caster: &Caster,
        array: &ArrayRef,
        source: &TextSource,
        preceding_row_count: usize,
    ) -> EngineResult<()> {
        let batch = RecordBatch::try_from_iter([("c0", array.clone())])?;
        let target = ColumnType::parse(&self.target.duckdb_type);
        let array_type = match self.is_text {
            true => ColumnType::parse("VARCHAR"),
            false => target.replace_leaves(|leaf| leaf != "JSON"),
        };
        let is_inferred = source.has_inferred_table;
        match find_changed_value(&caster.0, batch, &array_type, &target, is_inferred)? {
            Some(value) => Err(value.into_error(&self.target.name, preceding_row_count)),
            None => Ok(()),
        }
    }
}

fn create_unknown_column_error(table: &TableDefinition, name: &str) -> EngineError {
    let mut error =
        pagelayer_engine_protocol::columns::create_unknown_column_error(table, &shorten(name));
    error
        .message
        .push_str(" (for a CSV file without column names, set the option `header_line` to 0)");
    error
}

/// Returns the batches of `source`, with one column for each of its columns first.
fn read_source(instance: &Instance, source: &TextSource) -> EngineResult<Batches> {
    let (_, batches) = stream_query(instance.connect()?, &source.query)?;
    if source.delimiter.is_some() {
        return Ok(batches);
    }
    let columns = source.columns.clone();
    let split_batch = move |(batch, preceding_row_count): NumberedBatch| {
        split_objects(batch.column(0).as_string(), &columns, preceding_row_count)
    };
    Ok(Box::new(group_batches(batches, GROUP_BYTES).flat_map(
        move |group| match group {
            Ok(group) => group.into_par_iter().map(&split_batch).collect(),
            Err(error) => vec![Err(error)],
        },
    )))
}

/// Returns the profiled columns, and the last rows with their numbers.
fn create_columns(
    instance: &Instance,
    source: &TextSource,
    table: Option<&TableDefinition>,
) -> EngineResult<(Vec<Column>, Vec<NumberedRow>)> {
    let named_columns = source
        .columns
        .iter()
        .enumerate()
        .filter(|(_, column)| !column.name.is_empty());
    let mut columns = named_columns
        .map(|(index, column)| Column::new(index, column, table, source.delimiter.is_none()))
        .collect::<EngineResult<Vec<_>>>()?;
    let last_rows = profile_columns(
        read_source(instance, source)?,
        source,
        &mut columns,
        table.is_none(),
    )?;
    let row_count = last_rows.last().map_or(0, |(_, row_number)| *row_number);
    match source.row_count {
        Some(expected_count) if expected_count != row_count => Err(EngineError::invalid(format!(
            "the file has {expected_count} rows, but DuckDB's reader found {row_count}: check its quotes and line breaks"
        ))),
        _ => Ok((columns, last_rows)),
    }
}

pub fn infer_columns(
    instance: &Instance,
    source: TextSource,
    options: &TextOptions,
) -> EngineResult<Vec<InferredColumn>> {
    let (columns, _) = create_columns(instance, &source, None)?;
    let has_point = (columns.iter())
        .any(|column| column.profile.holds_numbers() && column.profile.point_example.is_some());
    let has_decimal_comma = (columns.iter())
        .any(|column| column.profile.holds_numbers() && column.profile.comma_example.is_some());
    let describe_column = |column: Column| {
        let (partial_type, scales) = column.profile.infer_partial_type(options.decimal).unzip();
        let duckdb_type = match &source.columns[column.source_index].inferred_type {
            None => partial_type.map(str::to_owned),
            Some(_) if column.target.duckdb_type == "VARCHAR" => Some(column.target.duckdb_type),
            // DuckDB infers JSON from no values, as in an empty list.
            Some(name) if column.json_leaves.is_empty() => Some(
                (ColumnType::parse(name).replace_leaves_with(|leaf| leaf == "JSON", NULL_TYPE))
                    .to_string(),
            ),
            Some(name) => Some(name.clone()),
        };
        InferredColumn {
            duckdb_type,
            name: column.target.name,
            is_from_text: true,
            has_string_type: source.delimiter.is_none(),
            has_outlier: column.profile.has_outlier(),
            has_no_local_time: column.profile.has_no_local_time(),
            has_plain_integer: column.profile.has_plain_integer,
            has_decimal_comma,
            ambiguous_fraction: (column.profile.ambiguous_number.clone())
                .filter(|example| !has_point && example.text.contains('.')),
            has_trailing_zero: column.profile.has_trailing_zero,
            scales: scales.filter(|_| source.delimiter.is_some()),
            type_error: column.type_error,
            tuples: source.delimiter.map(|_| column.profile.tuples),
        }
    };
    Ok(columns.into_iter().map(describe_column).collect())
}

fn check_totals(
    instance: &Instance,
    source: &TextSource,
    columns: &[Column],
    last_rows: Vec<NumberedRow>,
) -> EngineResult<()> {
    let is_number = |column: &&Column| Category::from_type(&column.target.duckdb_type).is_number();
    let columns = Vec::from_iter(columns.iter().filter(is_number));
    let number_columns = Vec::from_iter(
        columns
            .iter()
            .map(|column| (column.source_index, column.separator)),
    );
    let Some(((row, row_number), index)) = find_total(&last_rows, &number_columns, || {
        read_source(instance, source)
    })?
    else {
        return Ok(());
    };
    let text = row
        .column(columns[index].source_index)
        .as_string::<i32>()
        .value(0);
    Err(columns[index].create_error(
        text,
        *row_number,
        "is the sum of the values above it: remove the row of totals, or move it up if it is data",
    ))
}

pub fn read_text(
    instance: &'static Instance,
    source: TextSource,
    table: Option<&TableDefinition>,
    options: &TextOptions,
) -> EngineResult<FileRows> {
    let (mut columns, last_rows) = create_columns(instance, &source, table)?;
    settle_columns(&mut columns, &source, options)?;
    let is_json = source.delimiter.is_none();
    if !is_json {
        check_totals(instance, &source, &columns, last_rows)?;
    }

    let no_objects = StringArray::new_null(0);
    let source_schema = split_objects(&no_objects, &source.columns, 0)?.schema();
    let fields = columns.iter().map(|column| {
        source_schema
            .field(column.source_index)
            .clone()
            .with_name(&column.target.name)
    });
    let text_schema = Arc::new(Schema::new(Vec::from_iter(fields)));
    let caster = Caster(instance.connect()?);
    let mut definition =
        create_input_table(columns.iter().map(|column| column.target.clone()).collect());
    if let Some(table) = table {
        definition.name = table.name.clone();
    }
    for (index, (target, column)) in definition.columns.iter_mut().zip(&columns).enumerate() {
        if column.has_union {
            let schema = Arc::new(text_schema.project(&[index])?);
            target.duckdb_type = super::describe_schema(&caster.0, &schema)?
                .columns
                .remove(0)
                .duckdb_type;
        }
        // The default replaces some NULLs after the cast, and the writer refuses the others.
        target.is_nullable |= is_json && target.default_expression.is_some();
    }
    let header_line = source.header_line;
    let schema = caster.get_schema(&definition)?;
    let source_batches = read_source(instance, &source)?;
    pagelayer_engine_protocol::columns::match_columns(&definition, &text_schema)?;
    let convert_batch = move |caster: &Caster, (batch, preceding_row_count): NumberedBatch| {
        let arrays = columns.iter().map(|column| {
            column.rewrite_array(
                caster,
                batch.column(column.source_index),
                &source,
                preceding_row_count,
            )
        });
        let texts =
            RecordBatch::try_new(text_schema.clone(), arrays.collect::<EngineResult<_>>()?)?;
        let output = caster.cast_batch(&definition, texts, preceding_row_count)?;
        if !is_json {
            return Ok(output);
        }
        let (schema, arrays, _) = output.into_parts();
        let arrays = columns.iter().zip(arrays).map(|(column, array)| {
            let is_missing = batch.column(source.columns.len() + column.source_index);
            column.fill_default(caster, array, is_missing, preceding_row_count)
        });
        Ok(RecordBatch::try_new(
            schema,
            arrays.collect::<EngineResult<_>>()?,
        )?)
    };
    let batches = group_batches(source_batches, GROUP_BYTES).flat_map(move |group| match group {
        Ok(group) => group
            .into_par_iter()
            .map(|batch| convert_batch(&Caster(instance.connect()?), batch))
            .collect(),
        Err(error) => vec![Err(error)],
    });
    Ok(FileRows {
        schema,
        header_line,
        batches: Box::new(batches),
    })
}

/// The values of a text column, with their row numbers.
fn get_values(group: &[NumberedBatch], column_index: usize) -> impl Iterator<Item = (&str, usize)> {
    group.iter().flat_map(move |(batch, preceding_row_count)| {
        let values = batch.column(column_index).as_string::<i32>().iter();
        values
            .zip(preceding_row_count + 1..)
            .filter_map(|(text, row_number)| Some((text?.trim(), row_number)))
    })
}

/// Returns the last rows, and their numbers.
fn profile_columns(
    batches: Batches,
    source: &TextSource,
    columns: &mut [Column],
    is_new_table: bool,
) -> EngineResult<Vec<NumberedRow>> {
    let mut last_rows = Vec::new();
    for group in group_batches(batches, GROUP_BYTES) {
        let group = group?;
        let rows = group.iter().rev().flat_map(|(batch, preceding_row_count)| {
            let indexes = (0..batch.num_rows()).rev();
            indexes.map(move |index| (batch.slice(index, 1), preceding_row_count + index + 1))
        });
        last_rows = (rows.chain(last_rows.into_iter().rev()).take(LAST_ROW_COUNT)).collect();
        last_rows.reverse();
        for (index, _) in source
            .columns
            .iter()
            .enumerate()
            .filter(|(_, column)| column.name.is_empty())
        {
            if let Some((text, row_number)) =
                get_values(&group, index).find(|(text, _)| !text.is_empty())
            {
                return Err(EngineError::invalid(format!(
                    "field {} of row {row_number} is {}, but the header on line {} has no name for it (if that is not the header, set the option `header_line`)",
                    index + 1,
                    quote_string(&shorten(text)),
                    source.header_line.unwrap_or(0)
                )));
            }
        }
        for column in columns.iter_mut() {
            let index = column.source_index;
            if let Some((text, row_number)) = source.merged_row_delimiter.and_then(|delimiter| {
                group
                    .iter()
                    .find_map(|batch| find_merged_rows(batch, index, delimiter))
            }) {
                return Err(column.create_error(text, row_number, "is in quotes, but its lines look like rows: set the option `quote` to none if they are, or to double"));
            }
            column.type_error = column.type_error.take().or_else(|| {
                let problem = (group.iter()).find_map(|(batch, _)| {
                    column.json_leaves.add_values(batch.column(index)).err()
                })?;
                let name = quote_identifier(&column.target.name);
                Some(EngineError::invalid(format!("column {name}: {problem}")))
            });
            if is_new_table
                && column.target.duckdb_type == "DOUBLE"
                && get_values(&group, index).any(|(text, _)| !fits_float(text, true))
            {
                "VARCHAR".clone_into(&mut column.target.duckdb_type);
            }
        }
        let open_columns = columns
            .par_iter_mut()
            .filter(|column| column.profile.is_open());
        open_columns.for_each(|column| {
            get_values(&group, column.source_index)
                .for_each(|(text, row_number)| column.profile.add_value(text, row_number));
        });
    }
    Ok(last_rows)
}

/// A column whose own values do not decide follows the file's other columns, if they agree.
fn settle_columns(
    columns: &mut [Column],
    source: &TextSource,
    options: &TextOptions,
) -> EngineResult<()> {
    // The delimiter of a single column is not known.
    let delimiter = source.delimiter.filter(|_| source.columns.len() > 1);
    let numbers = || {
        columns
            .iter()
            .map(|column| &column.profile)
            .filter(|profile| profile.holds_numbers())
    };
    let file_has_point = numbers().any(|profile| profile.point_example.is_some());
    let file_has_comma = numbers().any(|profile| profile.comma_example.is_some());
    // In a file that separates fields with commas or has decimal points, 1,2 may be two integers.
    let may_have_point = numbers().any(|profile| {
        let example = profile.ambiguous_number.as_ref();
        example.is_some_and(|example| example.text.contains('.'))
    });
    let may_have_lists = (source.delimiter == Some(b',') || file_has_point || may_have_point)
        && numbers().all(|profile| {
            profile.comma_example.is_none() || profile.get_possible_list().is_some()
        });
    let mut file_date_orders = super::dates::DATE_ORDERS.to_vec();
    for column in columns.iter().filter(|column| column.profile.is_date) {
        file_date_orders.retain(|order| column.profile.date_orders.contains(order));
    }

    for column in columns {
        if let Some(error) = column.type_error.take() {
            return Err(error);
        }
        let profile = &column.profile;
        if let Some(Example { text, row_number }) = profile.get_only_non_number() {
            return Err(column.create_error(
                text,
                *row_number,
                if is_spreadsheet_error(text) { "is a spreadsheet's error in a column of numbers: correct it, or create the table first with a VARCHAR column" } else { "is the column's only value that is not a number: correct it, remove its row if that holds totals or units, or create the table first" },
            ));
        }
        if let Some(Example { text, row_number }) = &profile.code_example
            && source.has_inferred_table
            && profile.holds_numbers()
        {
            return Err(column.create_error(text, *row_number, CODE_PROBLEM));
        }
        let possible_list = profile.get_possible_list().filter(|_| may_have_lists);
        if let Some(Example { text, row_number }) =
            profile.get_possible_identifier().or(possible_list)
            && options.decimal.is_none()
        {
            return Err(column.create_error(text, *row_number, TUPLE_PROBLEM));
        }
        if let Some(Example { text, row_number }) = profile.get_possible_version()
            && options.date_order.is_none()
        {
            return Err(column.create_error(
                text,
                *row_number,
                "may be a version or a date: create the table first with a VARCHAR column, or set the option `date_order` to read it as a date",
            ));
        }
        let category = Category::from_type(&column.target.duckdb_type);
        let holds_only_integers =
            matches!(category, Category::Integer | Category::Decimal { scale: 0 });
        column.separator = match (options.decimal, &profile.ambiguous_number) {
            _ if !profile.holds_numbers() => DecimalSeparator::Point,
            (Some(separator), _) => separator,
            _ if profile.point_example.is_some() => DecimalSeparator::Point,
            _ if profile.comma_example.is_some() => DecimalSeparator::Comma,
            (None, None) => DecimalSeparator::Point,
            _ if file_has_point && !file_has_comma && !profile.suggests_digit_groups() => {
                DecimalSeparator::Point
            }
            _ if file_has_comma && !file_has_point && delimiter != Some(b',') => {
                DecimalSeparator::Comma
            }
            // Where commas separate fields, 1.234 is a fraction and 1,234 is an integer, if the
            // column's type and its other values agree.
            (None, Some(example))
                if !file_has_comma
                    && delimiter == Some(b',')
                    && match example.text.contains('.') {
                        true => !holds_only_integers && !profile.suggests_digit_groups(),
                        false => category == Category::Integer,
                    } =>
            {
                DecimalSeparator::Point
            }
            (None, Some(Example { text, row_number })) => {
                return Err(column.create_error(text, *row_number, SEPARATOR_PROBLEM));
            }
        };
        column.date_order = match (
            options.date_order,
            &profile.ambiguous_date,
            &file_date_orders[..],
        ) {
            (Some(order), ..) => order,
            (None, Some(_), &[order]) if profile.is_date => order,
            (None, Some(Example { text, row_number }), _)
                if profile.is_date && profile.date_orders.len() > 1 =>
            {
                return Err(column.create_error(
                    text,
                    *row_number,
                    "is ambiguous: set the option `date_order` to dmy, mdy or ymd",
                ));
            }
            _ => profile.date_orders[0],
        };
        if column.target.duckdb_type.is_empty() {
            column.target.duckdb_type = profile.infer_type(column.separator).to_owned();
            (profile.get_scales(column.separator)).refine_type(&mut column.target.duckdb_type);
        }
    }
    Ok(())
}
