//! Reads Arrow arrays.

use arrow::array::{Array, ArrayRef, AsArray, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::take;
use arrow::datatypes::ArrowNativeType;

use crate::error::Result;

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
