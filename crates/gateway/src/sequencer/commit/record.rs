//! The sequencer's log records: a little-endian `u32` header length, the header, zeros up to a
//! multiple of 64 bytes, and for an append an Arrow IPC stream.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::Schema;
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use pagelayer_core::encoding::{DecodeError, StoredFormat};
use pagelayer_rpc::protocol::gateway::AppendRange;
use serde::{Deserialize, Serialize};

use super::keys::KeyRecord;
use crate::engine::TableName;
use crate::sequencer::error::Result;

const FORMAT: StoredFormat = StoredFormat {
    name: "sequencer record",
    version: 1,
};
const BODY_ALIGNMENT_BYTES: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordHeader {
    /// Rows of exactly the table's schema, which the engine applies later.
    Append {
        table: TableName,
        row_count: u64,
        key: Option<KeyRecord>,
    },
    /// Follows the file contents of an engine commit and gives it its commit sequence.
    Commit { keys: Vec<KeyRecord> },
    /// Recovery leaves out the earlier appends in `ranges`, which an administrator has saved.
    Discard { ranges: Vec<AppendRange> },
}

impl RecordHeader {
    /// Returns the start of a record, to which the body is appended.
    pub fn encode(&self) -> Vec<u8> {
        let header = FORMAT.encode(self);
        let mut record = (header.len() as u32).to_le_bytes().to_vec();
        record.extend(header);
        record.resize(record.len().next_multiple_of(BODY_ALIGNMENT_BYTES), 0);
        record
    }

    /// Returns the header and the body of `record`.
    pub fn decode(record: &Bytes) -> Result<(Self, Bytes), DecodeError> {
        let create_error = || DecodeError::Malformed("truncated sequencer record".to_owned());
        let length = u32::from_le_bytes(*record.first_chunk().ok_or_else(create_error)?);
        let header_end = 4 + length as usize;
        let body_offset = header_end.next_multiple_of(BODY_ALIGNMENT_BYTES);
        if body_offset > record.len() {
            return Err(create_error());
        }
        let header = FORMAT.decode(&record[4..header_end])?;
        Ok((header, record.slice(body_offset..)))
    }
}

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

/// The size of the values in `batch`, without the unused parts of shared buffers.
pub fn get_batch_bytes(batch: &RecordBatch) -> usize {
    let sizes = batch.columns().iter().map(|column| {
        let size = column.to_data().get_slice_memory_size();
        size.unwrap_or_else(|_| column.get_array_memory_size())
    });
    sizes.sum()
}
