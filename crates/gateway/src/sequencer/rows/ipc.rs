//! Batches as Arrow IPC streams, for the log and for spools.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;

use crate::engine::get_batch_bytes;
use crate::sequencer::error::Result;

/// Appends `batches` to `prefix` as one Arrow IPC stream.
pub fn encode_batches(
    mut prefix: Vec<u8>,
    schema: &Schema,
    batches: &[RecordBatch],
) -> Result<Vec<u8>, ArrowError> {
    let data_bytes: usize = batches.iter().map(get_batch_bytes).sum();
    let metadata_bytes = (batches.len() + 1) * (schema.fields().len() + 1) * 192;
    prefix.reserve(data_bytes + data_bytes / 32 + metadata_bytes);
    let mut writer = StreamWriter::try_new(prefix, schema)?;
    for batch in batches {
        writer.write(batch)?;
    }
    writer.into_inner()
}

/// The batches share the memory of `stream`.
pub fn decode_batches(stream: Bytes) -> Result<Vec<RecordBatch>, ArrowError> {
    let mut buffer = Buffer::from(stream);
    let mut decoder = StreamDecoder::new();
    let mut batches = Vec::new();
    while !buffer.is_empty() {
        batches.extend(decoder.decode(&mut buffer)?);
    }
    decoder.finish()?;
    Ok(batches)
}
