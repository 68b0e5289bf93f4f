//! The sequencer's log records: a little-endian `u32` header length, the header, zeros up to a
//! multiple of 64 bytes, and for an append an Arrow IPC stream.

pub mod key_extension;

use bytes::Bytes;
use pagelayer_core::encoding::{DecodeError, StoredFormat};
use pagelayer_core::{Checksum, CommitSequence};
use pagelayer_rpc::protocol::gateway::AppendRange;
use serde::{Deserialize, Serialize};

use self::key_extension::{merge_extensions, read_body_extension};
use super::record::SequencerRecord;
use crate::engine::TableName;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRecord {
    pub hash: Checksum,
    /// Identifies the request, so that a key reused for another one is refused.
    pub fingerprint: u64,
    pub row_count: u64,
    /// The key clock at the commit.
    pub clock_seconds: u64,
    /// The bits of `fingerprint` that the request's schemas and files invert. They are stored apart,
    /// because release 0.3.0 compares all bits of a fingerprint.
    #[serde(skip)]
    pub extension: u64,
}

impl RecordHeader {
    /// Returns the start of a record, to which the body is appended.
    pub fn encode(&self) -> Vec<u8> {
        let header = match self {
            Self::Commit { keys } => FORMAT.encode(&Self::Commit {
                keys: Vec::from_iter(keys.iter().flat_map(|key| key.split_extension())),
            }),
            _ => FORMAT.encode(self),
        };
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
        let mut header = FORMAT.decode(&record[4..header_end])?;
        let body = record.slice(body_offset..);
        match &mut header {
            Self::Commit { keys } => merge_extensions(keys, |key| (key, CommitSequence(0))),
            Self::Append { key: Some(key), .. } => {
                key.extension = read_body_extension(&body).unwrap_or(0);
            }
            _ => {}
        }
        Ok((header, body))
    }
}

pub fn encode_discard(ranges: Vec<AppendRange>) -> SequencerRecord {
    SequencerRecord::encode(&RecordHeader::Discard { ranges }.encode())
}
