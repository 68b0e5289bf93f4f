//! The records of a database's log. docs/formats.md has the byte layouts.

use bytes::Bytes;
use pagelayer_core::encoding::{DecodeError, StoredFormat};

const FORMAT: StoredFormat = StoredFormat {
    name: "log record",
    version: 1,
};
const HEADER_BYTES: usize = 7;
const SEQUENCER_KIND: u8 = 0;

/// A compressed sequencer payload. Build it outside the lock that orders writes.
#[derive(Clone, Debug)]
pub struct SequencerRecord(Bytes);

impl SequencerRecord {
    pub fn encode(payload: &[u8]) -> Self {
        Self(encode_record(SEQUENCER_KIND, payload))
    }

    pub fn decode(&self) -> Result<Bytes, DecodeError> {
        decode_body(&self.0)
    }

    /// The size of the record in the log.
    pub fn encoded_bytes(&self) -> usize {
        self.0.len()
    }
}

/// Stores `body` as an LZ4 block if that is shorter, and otherwise as it is.
fn encode_record(kind: u8, body: &[u8]) -> Bytes {
    let mut record = vec![0; HEADER_BYTES + lz4_flex::block::get_maximum_output_size(body.len())];
    record[..2].copy_from_slice(&FORMAT.version.to_le_bytes());
    record[2] = kind;
    record[3..HEADER_BYTES].copy_from_slice(&(body.len() as u32).to_le_bytes());
    match lz4_flex::block::compress_into(body, &mut record[HEADER_BYTES..]) {
        Ok(length) if length < body.len() => record.truncate(HEADER_BYTES + length),
        _ => {
            record.truncate(HEADER_BYTES);
            record.extend_from_slice(body);
        }
    }
    record.into_boxed_slice().into()
}

fn decode_body(record: &Bytes) -> Result<Bytes, DecodeError> {
    let length = u32::from_le_bytes([record[3], record[4], record[5], record[6]]) as usize;
    let body = record.slice(HEADER_BYTES..);
    if body.len() == length {
        return Ok(body);
    }
    lz4_flex::block::decompress(&body, length)
        .map(Bytes::from)
        .map_err(|error| DecodeError::Malformed(format!("log record body: {error}")))
}
