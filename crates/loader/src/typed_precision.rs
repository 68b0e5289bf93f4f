//! Refuses the values of an Arrow array that their column would change. It takes lists, structs and
//! maps apart, casts each leaf to its type and back, and compares. Text has many spellings of one
//! value, so the rules of [`Category::check_precision`] judge it instead.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{cast, take};
use arrow::datatypes::*;
use arrow::util::display::array_value_to_string;
use pagelayer_duckdb::{Connection, Input, normalize_rows};
use pagelayer_engine_protocol::types::*;

use super::column_types::{ColumnType, NULL_TYPE, find_member};
use super::json_columns::check_json_values;
use super::nested_text::NestedSyntax;
use super::numbers::has_code_prefix;
use super::precision::{CODE_PROBLEM, Category, InvalidValue, check_blob_text};

const MILLISECONDS_PER_DAY: i64 = 86_400_000;

/// Values at one depth of a column, without nulls.
struct Values {
    field: FieldRef,
    array: ArrayRef,
    /// For each value, the index of its row in the batch.
    row_indexes: Vec<usize>,
}

impl Values {
    /// `indexes` are pairs of an index in `array` and a row index.
    fn select(
        field: &FieldRef,
        array: &ArrayRef,
        indexes: impl Iterator<Item = (usize, usize)>,
    ) -> EngineResult<Self> {
        let nulls = array.logical_nulls();
        let is_valid = |index: usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index));
        let (indexes, row_indexes): (Vec<_>, _) = (indexes.filter(|(index, _)| is_valid(*index)))
            .map(|(index, row_index)| (index as u64, row_index))
            .unzip();
        Ok(Self {
            field: field.clone(),
            array: take(array, &UInt64Array::from(indexes), None)?,
            row_indexes,
        })
    }

    fn enumerate_rows(&self) -> impl Iterator<Item = (usize, usize)> {
        self.row_indexes.iter().copied().enumerate()
    }

    fn select_items<O: OffsetSizeTrait>(
        &self,
        field: &FieldRef,
        items: &ArrayRef,
        offsets: &[O],
    ) -> EngineResult<Self> {
        let indexes = self.enumerate_rows().flat_map(|(index, row_index)| {
            let range = offsets[index].as_usize()..offsets[index + 1].as_usize();
            range.map(move |index| (index, row_index))
        });
        Self::select(field, items, indexes)
    }

    /// The elements of lists, the fields of structs, the members of unions, or the keys and the
    /// values of maps.
    fn list_children(&self) -> EngineResult<Vec<Self>> {
        match self.array.data_type() {
            DataType::List(item) | DataType::LargeList(item) | DataType::FixedSizeList(item, _) => {
                let lists = cast(&self.array, &DataType::LargeList(item.clone()))?;
                let lists = lists.as_list::<i64>();
                Ok(vec![self.select_items(
                    item,
                    lists.values(),
                    lists.offsets(),
                )?])
            }
            DataType::Map(..) => {
                let maps = self.array.as_map();
                (maps.entries().fields().iter().zip(maps.entries().columns()))
                    .map(|(field, items)| self.select_items(field, items, maps.offsets()))
                    .collect()
            }
            DataType::Struct(fields) => (fields.iter().zip(self.array.as_struct().columns()))
                .map(|(field, array)| Self::select(field, array, self.enumerate_rows()))
                .collect(),
            DataType::Union(members, _) => {
                let unions = self.array.as_union();
                let select_member = |(type_id, field)| {
                    let indexes = (self.enumerate_rows())
                        .filter(|(index, _)| unions.type_id(*index) == type_id)
                        .map(|(index, row_index)| (unions.value_offset(index), row_index));
                    Self::select(field, unions.child(type_id), indexes)
                };
                members.iter().map(select_member).collect()
            }
            _ => Ok(Vec::new()),
        }
    }

    fn register(&self) -> EngineResult<Input> {
        let schema = Arc::new(Schema::new([self.field.clone()]));
        Input::register(RecordBatch::try_new(schema, vec![self.array.clone()])?.into())
    }

    fn describe_value(&self, index: usize, problem: &str) -> InvalidValue {
        let text = array_value_to_string(&self.array, index).unwrap_or_default();
        InvalidValue::new(self.row_indexes[index], &text, problem)
    }
}

/// Finds a value in the only column of `batch`, of type `source`, that a cast to `target` changes.
/// With `is_inferred_target`, no user has chosen the type, so a float may not round a decimal's
/// fraction, nor a number drop a code's prefix.
pub fn find_changed_value(
    connection: &Connection,
    batch: RecordBatch,
    source: &ColumnType,
    target: &ColumnType,
    is_inferred_target: bool,
) -> EngineResult<Option<InvalidValue>> {
    let rows = normalize_rows(batch.into())?;
    let (field, array) = (&rows.schema.fields()[0], rows.batches[0].column(0));
    let values = Values::select(field, array, (0..array.len()).map(|index| (index, index)))?;
    check_values(connection, &values, source, target, is_inferred_target)
}

fn check_values(
    connection: &Connection,
    values: &Values,
    source: &ColumnType,
    target: &ColumnType,
    is_inferred_target: bool,
) -> EngineResult<Option<InvalidValue>> {
    use ColumnType::*;
    if source == target || values.array.is_empty() || source.is_leaf(NULL_TYPE) {
        return Ok(None);
    }
    if source.is_leaf("BLOB") && (target.is_leaf("VARCHAR") || target.is_leaf("JSON")) {
        return find_changed_bytes(values, target);
    }
    if target.is_leaf("VARCHAR") {
        return Ok(None);
    }
    let sources: Vec<(&str, &ColumnType)> = match source {
        Leaf(name, _) if name == "JSON" => {
            let texts = cast(&values.array, &DataType::LargeUtf8)?;
            let texts = values
                .row_indexes
                .iter()
                .copied()
                .zip(texts.as_string::<i64>());
            if let Err(value) = check_json_values(&Vec::from_iter(texts), target) {
                return Ok(Some(value));
            }
            return Ok(None);
        }
        Leaf(name, Category::Text) if name != "BLOB" => {
            return check_texts(connection, values, target, is_inferred_target);
        }
        Leaf(name, category) => {
            return check_round_trip(
                connection,
                values,
                (name, *category),
                target,
                is_inferred_target,
            );
        }
        List(element, _) => vec![("", element)],
        Map(key, value) => vec![("", key), ("", value)],
        Tuple(elements) => elements.iter().map(|element| ("", element)).collect(),
        Struct(members) | Union(members) => {
            (members.iter().map(|(name, member)| (&**name, member))).collect()
        }
    };
    for (index, (child, (name, child_source))) in
        values.list_children()?.iter().zip(sources).enumerate()
    {
        let child_target = match (source, target) {
            // JSON and VARIANT keep the structure. For other leaves, the cast fails.
            (_, Leaf(..)) => Some(target),
            (List(..), List(element, _)) => Some(&**element),
            (Map(..), Map(key, _)) if index == 0 => Some(&**key),
            (Map(..) | Struct(_), Map(_, value)) => Some(&**value),
            (Struct(_), Struct(members)) | (Union(_), Union(members)) => {
                find_member(members, name).map(|index| &members[index].1)
            }
            (Tuple(_), Struct(members)) => members.get(index).map(|(_, member)| member),
            (Struct(_) | Tuple(_), Tuple(elements)) => elements.get(index),
            (_, List(_, _) | Map(..) | Struct(_) | Tuple(_) | Union(_)) => {
                return check_round_trip(
                    connection,
                    values,
                    (&source.to_string(), Category::Nested),
                    target,
                    is_inferred_target,
                );
            }
        };
        let invalid_value = match child_target {
            Some(child_target) => check_values(
                connection,
                child,
                child_source,
                child_target,
                is_inferred_target,
            )?,
            None => (!child.array.is_empty()).then(|| {
                let name = quote_identifier(name);
                child.describe_value(
                    0,
                    &format!("is in the field {name}, which the column's type lacks"),
                )
            }),
        };
        if invalid_value.is_some() {
            return Ok(invalid_value);
        }
    }
    Ok(None)
}

/// The cast of a BLOB to text does not decode it, and writes some bytes as `\xC3`. The cast to JSON
/// makes a string of that text, even if it is an array or an object.
fn find_changed_bytes(values: &Values, target: &ColumnType) -> EngineResult<Option<InvalidValue>> {
    let is_escaped = |byte: &u8| !matches!(byte, b' '..=b'~') || b"\\'\"".contains(byte);
    let is_container = |blob: &[u8]| {
        serde_json::from_slice::<serde_json::Value>(blob)
            .is_ok_and(|value| value.is_array() || value.is_object())
    };
    let is_json = target.is_leaf("JSON");
    let blobs = cast(&values.array, &DataType::LargeBinary)?;
    let mut blobs = blobs.as_binary::<i64>().iter().flatten();
    let problem = match is_json {
        true => {
            "is binary, and the type JSON would store it as a string: write the column as text, or use a BLOB column and decode()"
        }
        false => {
            "is binary, and the type VARCHAR would store some of its bytes as escapes: write the column as text, or use a BLOB column and decode()"
        }
    };
    let index =
        blobs.position(|blob| blob.iter().any(is_escaped) || (is_json && is_container(blob)));
    Ok(index.map(|index| values.describe_value(index, problem)))
}

fn check_texts(
    connection: &Connection,
    values: &Values,
    target: &ColumnType,
    is_inferred_target: bool,
) -> EngineResult<Option<InvalidValue>> {
    // Only a text member takes text.
    if matches!(target, ColumnType::Union(_)) {
        return Ok(None);
    }
    let nested_syntax = NestedSyntax::new(target);
    let check_text = |text: &str| match target {
        ColumnType::Leaf(name, _) if name == "BLOB" => check_blob_text(text),
        ColumnType::Leaf(_, category)
            if is_inferred_target && category.is_number() && has_code_prefix(text) =>
        {
            Err(CODE_PROBLEM)
        }
        ColumnType::Leaf(_, category) => category.check_precision(text),
        _ => nested_syntax.check_text(text),
    };
    let texts = cast(&values.array, &DataType::Utf8View)?;
    let invalid_value = (texts.as_string_view().iter().enumerate()).find_map(|(index, text)| {
        Some(values.describe_value(index, check_text(text?.trim()).err()?))
    });
    if invalid_value.is_some() || matches!(target, ColumnType::Leaf(..)) {
        return Ok(invalid_value);
    }
    // DuckDB splits the lists, structs and maps, and leaves the values in them as text.
    let text_type = target.replace_leaves(|leaf| leaf != "JSON");
    let input = values.register()?;
    let sql = format!("SELECT TRY_CAST(c0 AS {text_type}) FROM {}", input.to_sql());
    let mut row_indexes = values.row_indexes.iter().copied();
    for batch in connection.query(&sql)?.batches {
        let indexes = (0..batch.num_rows()).zip(row_indexes.by_ref());
        let values = Values::select(&batch.schema_ref().fields()[0], batch.column(0), indexes)?;
        if let Some(value) =
            check_values(connection, &values, &text_type, target, is_inferred_target)?
        {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

/// Leaves a value that has no cast at all to the cast's own error.
fn check_round_trip(
    connection: &Connection,
    values: &Values,
    (source, source_category): (&str, Category),
    target: &ColumnType,
    is_inferred_target: bool,
) -> EngineResult<Option<InvalidValue>> {
    let category = Category::from_type(&target.to_string());
    let must_keep_digits = is_inferred_target
        && matches!(
            (source_category, category),
            (Category::Decimal { .. }, Category::Float { .. })
        );
    let restored = match category {
        // DuckDB has no cast from a time to a timestamp.
        Category::Time { .. } if source_category.has_date() => {
            format!("TRY_CAST('1970-01-01 ' || stored AS {source})")
        }
        // Nor has it a cast from a union to one of its members. A float stands for its shortest text.
        _ if matches!(target, ColumnType::Union(_)) || must_keep_digits => {
            format!("TRY_CAST(stored::VARCHAR AS {source})")
        }
        _ => format!("TRY_CAST(stored AS {source})"),
    };
    let input = values.register()?;
    let sql = format!(
        "SELECT stored IS NOT NULL AND {restored} IS DISTINCT FROM c0
         FROM (SELECT c0, TRY_CAST(c0 AS {target}) AS stored FROM {})",
        input.to_sql()
    );
    let mut changed_indexes = Vec::new();
    let mut preceding_count = 0;
    for batch in connection.query(&sql)?.batches {
        let is_changed = cast(batch.column(0), &DataType::Boolean)?;
        let indexes = is_changed.as_boolean().values().set_indices();
        changed_indexes.extend(indexes.map(|index| preceding_count + index));
        preceding_count += batch.num_rows();
    }
    // As from text, a float takes any fraction, and a decimal ignores a floating-point error.
    let is_approximate = match category {
        Category::Float { .. } => source_category.is_number() && !must_keep_digits,
        Category::Decimal { .. } => matches!(source_category, Category::Float { .. }),
        _ => false,
    };
    for index in changed_indexes {
        let value = values.describe_value(index, &format!("would change in the type {target}"));
        if !is_approximate || category.check_precision(&value.text).is_err() {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

/// Finds a value in the only column of `batch` that DuckDB's import from Arrow truncates, whatever
/// the type of its column.
pub fn find_truncated_value(batch: RecordBatch) -> EngineResult<Option<InvalidValue>> {
    if !may_be_truncated(batch.column(0).data_type()) {
        return Ok(None);
    }
    let rows = normalize_rows(batch.into())?;
    let (field, array) = (&rows.schema.fields()[0], rows.batches[0].column(0));
    let mut pending = vec![Values::select(
        field,
        array,
        (0..array.len()).map(|index| (index, index)),
    )?];
    while let Some(values) = pending.pop() {
        let array = &values.array;
        let index = match array.data_type() {
            DataType::Date64 => (array.as_primitive::<Date64Type>().values().iter())
                .position(|value| value % MILLISECONDS_PER_DAY != 0),
            DataType::Duration(TimeUnit::Nanosecond) => (array
                .as_primitive::<DurationNanosecondType>()
                .values()
                .iter())
            .position(|value| value % 1000 != 0),
            DataType::Interval(IntervalUnit::MonthDayNano) => (array
                .as_primitive::<IntervalMonthDayNanoType>()
                .values()
                .iter())
            .position(|value| value.nanoseconds % 1000 != 0),
            _ => None,
        };
        if let Some(index) = index {
            let advice = match array.data_type() {
                DataType::Duration(_) => {
                    ": round it to microseconds, or load it from Parquet into a BIGINT column"
                }
                _ => "",
            };
            let problem = format!(
                "is more precise than DuckDB's type for {}{advice}",
                array.data_type()
            );
            return Ok(Some(values.describe_value(index, &problem)));
        }
        pending.extend(values.list_children()?);
    }
    Ok(None)
}

fn may_be_truncated(data_type: &DataType) -> bool {
    match data_type {
        DataType::Date64
        | DataType::Duration(TimeUnit::Nanosecond)
        | DataType::Interval(IntervalUnit::MonthDayNano) => true,
        DataType::Dictionary(_, value_type) => may_be_truncated(value_type),
        DataType::List(field)
        | DataType::LargeList(field)
        | DataType::ListView(field)
        | DataType::LargeListView(field)
        | DataType::FixedSizeList(field, _)
        | DataType::Map(field, _)
        | DataType::RunEndEncoded(_, field) => may_be_truncated(field.data_type()),
        DataType::Struct(fields) => fields
            .iter()
            .any(|field| may_be_truncated(field.data_type())),
        DataType::Union(members, _) => members
            .iter()
            .any(|(_, field)| may_be_truncated(field.data_type())),
        _ => false,
    }
}
