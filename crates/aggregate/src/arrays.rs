//! Reads and copies Arrow arrays.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayBuilder, ArrayData, ArrayRef, AsArray, NullBufferBuilder, StringBuilder,
    UInt32Array, make_array,
};
use arrow::buffer::{MutableBuffer, ScalarBuffer};
use arrow::compute::take;
use arrow::datatypes::{ArrowNativeType, DataType};

use crate::error::{AggregateError, Result};

/// The widest value that is no text.
pub(crate) const VALUE_BYTES: usize = 16;

/// The values of a primitive column whose type has the size of `T`.
pub(crate) fn get_values<T: ArrowNativeType>(column: &dyn Array) -> ScalarBuffer<T> {
    let data = column.to_data();
    ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
}

/// About the size of the result of [`take_rows`].
pub fn measure_values(column: &ArrayRef, rows: &[u32]) -> usize {
    let width = column
        .data_type()
        .primitive_width()
        .unwrap_or(size_of::<i32>());
    let text_bytes = column.as_string_opt::<i32>().map_or(0, |texts| {
        let lengths = rows.iter().map(|&row| texts.value_length(row as usize));
        lengths.map(|length| length as usize).sum()
    });
    text_bytes + rows.len() * width
}

pub fn take_rows(column: &ArrayRef, rows: &[u32]) -> Result<ArrayRef> {
    Ok(take(column, &UInt32Array::from(rows.to_vec()), None)?)
}

/// Concatenates arrays without keeping them. A column of DuckDB's keeps its whole batch in memory.
pub enum ColumnBuilder {
    Primitive {
        data_type: DataType,
        values: MutableBuffer,
        nulls: NullBufferBuilder,
    },
    Text(StringBuilder),
}

impl ColumnBuilder {
    pub fn new(data_type: &DataType, capacity_row_count: usize) -> Result<Self> {
        match (data_type, data_type.primitive_width()) {
            (DataType::Utf8, _) => Ok(Self::Text(StringBuilder::new())),
            (_, Some(width)) => Ok(Self::Primitive {
                data_type: data_type.clone(),
                values: MutableBuffer::with_capacity(width * capacity_row_count),
                nulls: NullBufferBuilder::new(capacity_row_count),
            }),
            _ => Err(AggregateError::UnsupportedType(data_type.clone())),
        }
    }

    /// `column` has the builder's type.
    pub fn append_column(&mut self, column: &ArrayRef) -> Result<()> {
        match self {
            Self::Text(builder) => builder.append_array(column.as_string())?,
            Self::Primitive {
                data_type,
                values,
                nulls,
            } => {
                let (data, width) = (column.to_data(), data_type.primitive_width().unwrap_or(0));
                let bytes = &data.buffers()[0][data.offset() * width..];
                values.extend_from_slice(&bytes[..data.len() * width]);
                match column.nulls() {
                    Some(column_nulls) => nulls.append_buffer(column_nulls),
                    None => nulls.append_n_non_nulls(column.len()),
                }
            }
        }
        Ok(())
    }

    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Text(builder) => builder.values_slice().len() + builder.len() * size_of::<i32>(),
            Self::Primitive { values, .. } => values.len(),
        }
    }

    pub fn finish(self) -> Result<ArrayRef> {
        Ok(match self {
            Self::Text(mut builder) => Arc::new(builder.finish()),
            Self::Primitive {
                data_type,
                values,
                mut nulls,
            } => {
                let data = ArrayData::builder(data_type).len(nulls.len());
                make_array(
                    data.add_buffer(values.into())
                        .nulls(nulls.finish())
                        .build()?,
                )
            }
        })
    }
}
