//! Refuses the values of a Parquet or Arrow file that lose a whole part in their column: the time
//! of day in a DATE, the date in a TIME, or the fraction in an integer.

use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Float64Type, Int64Type, TimeUnit};
use pagelayer_engine_protocol::columns::match_columns;
use pagelayer_engine_protocol::types::*;

use super::precision::{Category, DATE_PROBLEM, FRACTION_PROBLEM, TIME_OF_DAY_PROBLEM};

pub fn check_batch(
    table: &TableDefinition,
    batch: &RecordBatch,
    preceding_row_count: usize,
) -> EngineResult<()> {
    for (column, index) in table
        .columns
        .iter()
        .zip(match_columns(table, batch.schema_ref())?)
    {
        let element_type = column.duckdb_type.split('[').next().unwrap_or_default();
        let category = Category::from_type(element_type);
        if matches!(
            category,
            Category::Date | Category::Time { .. } | Category::Integer
        ) && let Some(index) = index
            && let Some((row_index, problem)) = find_lossy_value(batch.column(index), category)
        {
            return Err(EngineError::invalid(format!(
                "column {}, row {}: the value {problem}",
                quote_identifier(&column.name),
                preceding_row_count + row_index + 1
            )));
        }
    }
    Ok(())
}

fn find_lossy_value(array: &ArrayRef, category: Category) -> Option<(usize, &'static str)> {
    match (array.data_type(), category) {
        (DataType::Dictionary(_, value_type), _) => {
            find_lossy_value(&cast(array, value_type).ok()?, category)
        }
        (
            DataType::List(field) | DataType::LargeList(field) | DataType::FixedSizeList(field, _),
            _,
        ) if !field.data_type().is_integer() => {
            let lists = cast(array, &DataType::LargeList(field.clone())).ok()?;
            let mut lists = lists.as_list::<i64>().iter().enumerate();
            lists.find_map(|(index, list)| Some((index, find_lossy_value(&list?, category)?.1)))
        }
        (DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View, _) => {
            let texts = cast(array, &DataType::Utf8View).ok()?;
            let mut texts = texts.as_string_view().iter().enumerate();
            texts.find_map(|(index, text)| {
                Some((index, category.check_precision(text?.trim()).err()?))
            })
        }
        (DataType::Timestamp(unit, _), Category::Date | Category::Time { .. }) => {
            let units_per_day = 86_400
                * match unit {
                    TimeUnit::Second => 1,
                    TimeUnit::Millisecond => 1_000,
                    TimeUnit::Microsecond => 1_000_000,
                    TimeUnit::Nanosecond => 1_000_000_000,
                };
            let find_problem = |value: i64| match category {
                // DuckDB's infinities are the largest integer and its negative.
                Category::Date => (value % units_per_day != 0
                    && value.unsigned_abs() != i64::MAX as u64)
                    .then_some(TIME_OF_DAY_PROBLEM),
                _ => (!(0..units_per_day).contains(&value)).then_some(DATE_PROBLEM),
            };
            let values = cast(array, &DataType::Int64).ok()?;
            let mut values = values.as_primitive::<Int64Type>().iter().enumerate();
            values.find_map(|(index, value)| Some((index, find_problem(value?)?)))
        }
        (source, Category::Integer) if source.is_numeric() && !source.is_integer() => {
            let values = cast(array, &DataType::Float64).ok()?;
            let has_fraction = |value: Option<f64>| {
                value.is_some_and(|value| value.is_finite() && value.fract() != 0.0)
            };
            let index = values
                .as_primitive::<Float64Type>()
                .iter()
                .position(has_fraction)?;
            Some((index, FRACTION_PROBLEM))
        }
        _ => None,
    }
}
