//! Keeps partial rows with their integers in the fewest bytes, and merges them.
//!
//! DuckDB returns 8 bytes for a count and 16 for a sum, but most values of one row group need 1 to 4.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, Int64Array, NullBufferBuilder, PrimitiveArray,
    RecordBatch, UInt32Array, new_empty_array,
};
use arrow::compute::{cast, concat, max, min, take_arrays};
use arrow::datatypes::{
    DataType, Decimal128Type, FieldRef, Int8Type, Int16Type, Int32Type, Int64Type, SchemaRef,
};
use pagelayer_aggregate::{MergeFunction, convert_states, group_rows, merge_states, take_rows};
use pagelayer_analysis::{Result, Unsupported};

/// The headers of a column's allocations.
const COLUMN_OVERHEAD_BYTES: usize = 128;

#[derive(Debug)]
pub(crate) struct Rows {
    /// Has the original types.
    pub schema: SchemaRef,
    pub row_count: usize,
    columns: Box<[ArrayRef]>,
}

/// Some adjacent rows.
pub(crate) type RowSlice<'a> = (&'a Rows, Range<u32>);

pub(crate) fn convert_error(error: impl std::fmt::Display) -> Unsupported {
    Unsupported(error.to_string())
}

/// The stored values of an integer or temporal column.
pub fn read_stored_values(column: &ArrayRef) -> Result<Int64Array> {
    let values = cast(column, &DataType::Int64).map_err(convert_error)?;
    Ok(values.as_primitive::<Int64Type>().clone())
}

fn is_narrowed(data_type: &DataType) -> bool {
    matches!(
        data_type,
        DataType::Int32 | DataType::Int64 | DataType::Decimal128(..)
    )
}

fn narrow_integers<T: ArrowPrimitiveType<Native: Into<i128>>>(column: &ArrayRef) -> ArrayRef {
    let values = column.as_primitive::<T>();
    let [low, high] = [min(values), max(values)].map(|value| value.map_or(0, Into::into));
    let value_bits = (!low).max(high).max(0);
    match i128::BITS - value_bits.leading_zeros() {
        ..8 => Arc::new(values.unary::<_, Int8Type>(|value| value.into() as i8)),
        8..16 => Arc::new(values.unary::<_, Int16Type>(|value| value.into() as i16)),
        16..32 => Arc::new(values.unary::<_, Int32Type>(|value| value.into() as i32)),
        32..64 => Arc::new(values.unary::<_, Int64Type>(|value| value.into() as i64)),
        _ => column.clone(),
    }
}

fn append_integers<T: ArrowPrimitiveType, V: From<T::Native>>(
    output: &mut Vec<V>,
    column: &ArrayRef,
    rows: Range<usize>,
) {
    let values = &column.as_primitive::<T>().values()[rows];
    output.extend(values.iter().map(|&value| V::from(value)));
}

/// `T` must hold the widest of the columns.
fn gather_integers<
    'a,
    T: ArrowPrimitiveType<Native: From<i8> + From<i16> + From<i32> + From<i64>>,
>(
    parts: impl Iterator<Item = (&'a ArrayRef, Range<usize>)>,
    row_count: usize,
) -> ArrayRef {
    let (mut values, mut nulls) = (
        Vec::with_capacity(row_count),
        NullBufferBuilder::new(row_count),
    );
    for (column, rows) in parts {
        match column.nulls() {
            Some(mask) => nulls.append_buffer(&mask.slice(rows.start, rows.len())),
            None => nulls.append_n_non_nulls(rows.len()),
        }
        match column.data_type() {
            DataType::Int8 => append_integers::<Int8Type, _>(&mut values, column, rows),
            DataType::Int16 => append_integers::<Int16Type, _>(&mut values, column, rows),
            DataType::Int32 => append_integers::<Int32Type, _>(&mut values, column, rows),
            DataType::Int64 => append_integers::<Int64Type, _>(&mut values, column, rows),
            _ => append_integers::<T, _>(&mut values, column, rows),
        }
    }
    Arc::new(PrimitiveArray::<T>::new(values.into(), nulls.finish()))
}

/// Partial rows whose narrowed columns are Int64 or, if a value needs that, Decimal128.
pub(crate) struct WideRows {
    schema: SchemaRef,
    row_count: usize,
    columns: Vec<ArrayRef>,
}

impl WideRows {
    /// Fails unless all `slices` have `schema`.
    pub fn gather(schema: &SchemaRef, slices: &[RowSlice]) -> Result<Self> {
        if slices.iter().any(|(rows, _)| rows.schema != *schema) {
            return Err(Unsupported(
                "the partial results have different types".to_owned(),
            ));
        }
        let row_count = slices.iter().map(|(_, range)| range.len()).sum();
        let gather_column = |(index, field): (usize, &FieldRef)| {
            let parts = (slices.iter()).map(|(rows, range)| {
                (
                    &rows.columns[index],
                    range.start as usize..range.end as usize,
                )
            });
            if is_narrowed(field.data_type()) {
                let is_wide = |(column, _): (&ArrayRef, _)| {
                    matches!(column.data_type(), DataType::Decimal128(..))
                };
                return Ok(match parts.clone().any(is_wide) {
                    true => gather_integers::<Decimal128Type>(parts, row_count),
                    false => gather_integers::<Int64Type>(parts, row_count),
                });
            }
            let parts =
                Vec::from_iter(parts.map(|(column, rows)| column.slice(rows.start, rows.len())));
            match &*parts {
                [] => Ok(new_empty_array(field.data_type())),
                parts => {
                    concat(&Vec::from_iter(parts.iter().map(|part| &**part))).map_err(convert_error)
                }
            }
        };
        Ok(Self {
            schema: schema.clone(),
            row_count,
            columns: Result::from_iter(schema.fields().iter().enumerate().map(gather_column))?,
        })
    }

    /// Merges the rows with equal keys and, if given, equal `cell_indexes`. Also returns the first
    /// input row of each output row, and those ascend.
    pub fn merge(
        self,
        functions: &[MergeFunction],
        cell_indexes: Option<Vec<u32>>,
    ) -> Result<(Self, Vec<u32>)> {
        let key_count = self.columns.len() - functions.len();
        let (keys, states) = self.columns.split_at(key_count);
        let cells = cell_indexes.map(|indexes| Arc::new(UInt32Array::from(indexes)) as ArrayRef);
        let all_keys = Vec::from_iter(cells.into_iter().chain(keys.iter().cloned()));
        let groups = group_rows(&all_keys, self.row_count).map_err(convert_error)?;
        let row_count = groups.first_rows.len();
        if row_count == self.row_count {
            return Ok((self, groups.first_rows));
        }
        let keys = keys.iter().map(|key| take_rows(key, &groups.first_rows));
        let fields = &self.schema.fields()[key_count..];
        let states =
            (states.iter().zip(functions).zip(fields)).map(|((column, function), field)| {
                let merged = merge_states(function, column, &groups.ids, row_count)?;
                match is_narrowed(field.data_type()) {
                    true => Ok(merged),
                    false => convert_states(&merged, field.data_type()),
                }
            });
        let columns = keys
            .chain(states)
            .collect::<pagelayer_aggregate::Result<_>>()
            .map_err(convert_error)?;
        Ok((
            Self {
                row_count,
                columns,
                ..self
            },
            groups.first_rows,
        ))
    }

    /// I27: fails if a sum exceeds its type.
    pub fn into_batch(self) -> Result<RecordBatch> {
        let fields = self.schema.fields().iter();
        let columns =
            self.columns.into_iter().zip(fields).map(|(column, field)| {
                match is_narrowed(field.data_type()) {
                    true => convert_states(&column, field.data_type()).map_err(convert_error),
                    false => Ok(column),
                }
            });
        let columns = Result::from_iter(columns)?;
        RecordBatch::try_new(self.schema, columns).map_err(convert_error)
    }

    pub fn into_rows(self) -> Rows {
        Rows::new(self.schema, self.columns)
    }
}

impl Rows {
    fn new(schema: SchemaRef, columns: Vec<ArrayRef>) -> Self {
        let narrow_column = |column: &ArrayRef| match column.data_type() {
            DataType::Int32 => narrow_integers::<Int32Type>(column),
            DataType::Int64 => narrow_integers::<Int64Type>(column),
            DataType::Decimal128(..) => narrow_integers::<Decimal128Type>(column),
            _ => column.clone(),
        };
        Self {
            schema,
            row_count: columns[0].len(),
            columns: columns.iter().map(narrow_column).collect(),
        }
    }

    /// Copies the rows `indexes` of `batch`.
    pub fn take(batch: &RecordBatch, indexes: Vec<u32>) -> Result<Self> {
        let columns = take_arrays(batch.columns(), &UInt32Array::from(indexes), None);
        Ok(Self::new(batch.schema(), columns.map_err(convert_error)?))
    }

    /// Shares no memory with `self`.
    pub fn copy_range(&self, rows: Range<u32>) -> Result<Self> {
        let columns = take_arrays(
            &self.columns,
            &UInt32Array::from_iter_values(rows.clone()),
            None,
        );
        Ok(Self {
            schema: self.schema.clone(),
            row_count: rows.len(),
            columns: columns.map_err(convert_error)?.into(),
        })
    }

    pub fn get_size_bytes(&self) -> usize {
        let measure = |column: &ArrayRef| column.get_array_memory_size() + COLUMN_OVERHEAD_BYTES;
        self.columns.iter().map(measure).sum()
    }

    pub fn select_all(&self) -> RowSlice<'_> {
        (self, 0..self.row_count as u32)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{Decimal128Array, Int32Array};

    use super::*;

    fn create_batch(values: &[Option<i128>]) -> RecordBatch {
        let values = || values.iter().copied();
        let decimals = Decimal128Array::from_iter(values());
        let columns: [ArrayRef; 3] = [
            Arc::new(Int32Array::from_iter(
                values().map(|value| Some(value? as i32)),
            )),
            Arc::new(Int64Array::from_iter(
                values().map(|value| Some(value? as i64)),
            )),
            Arc::new(decimals.with_precision_and_scale(38, 2).unwrap()),
        ];
        RecordBatch::try_from_iter_with_nullable(columns.map(|column| ("", column, true))).unwrap()
    }

    #[test]
    fn values_around_each_width_are_restored() {
        for limit in [0, 1 << 7, 1 << 15, 1 << 31, 1 << 63] {
            for value in (limit - 2..=limit + 1).flat_map(|value| [value, -value]) {
                let batch = create_batch(&[Some(value), None, Some(1)]);
                let parts = [vec![0, 1], vec![2]].map(|rows| Rows::take(&batch, rows).unwrap());
                let rows =
                    WideRows::gather(batch.schema_ref(), &parts.each_ref().map(Rows::select_all));
                assert_eq!(rows.unwrap().into_batch(), Ok(batch));
            }
        }
    }

    #[test]
    fn sum_beyond_its_type_is_an_error() {
        for (addend, is_valid) in [(0, true), (1, false)] {
            let batch = create_batch(&[Some(i64::MAX.into()), Some(addend)])
                .project(&[1])
                .unwrap();
            let rows = Rows::take(&batch, vec![0, 1]).unwrap();
            let rows = WideRows::gather(batch.schema_ref(), &[rows.select_all()]).unwrap();
            let (merged, _) = rows.merge(&[MergeFunction::Sum], None).unwrap();
            assert_eq!(merged.into_batch().is_ok(), is_valid);
        }
    }
}
