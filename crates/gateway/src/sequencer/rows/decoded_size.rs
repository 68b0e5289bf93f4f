//! The size that Arrow values have once nothing in them is shared or implied.

use arrow::array::RecordBatch;
pub use pagelayer_frontend::decoded_size::*;

use crate::engine::get_batch_bytes;

/// At least the size of the buffers of `batch`.
pub fn get_expanded_bytes(batch: &RecordBatch) -> usize {
    get_decoded_bytes(batch).max(get_batch_bytes(batch))
}
