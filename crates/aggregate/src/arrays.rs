//! Reads Arrow arrays.

use arrow::array::{Array, ArrayRef, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::compute::take;
use arrow::datatypes::ArrowNativeType;

use crate::error::Result;

/// The values of a primitive column whose type has the size of `T`.
pub(crate) fn get_values<T: ArrowNativeType>(column: &dyn Array) -> ScalarBuffer<T> {
    let data = column.to_data();
    ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
}

pub fn take_rows(column: &ArrayRef, rows: &[u32]) -> Result<ArrayRef> {
    Ok(take(column, &UInt32Array::from(rows.to_vec()), None)?)
}
