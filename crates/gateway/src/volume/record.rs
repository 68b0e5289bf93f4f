//! The records of a database's log. docs/reference/formats.md has the byte layouts.
//!
//! A file record is the whole difference between two instants of the engine's files, and replay
//! applies it entirely or not at all. So every log prefix gives files that DuckDB could have left
//! behind by being killed.

use bytes::Bytes;
use pagelayer_core::encoding::{self, DecodeError, StoredFormat};
use pagelayer_core::{FileId, PageRef};
use serde::{Deserialize, Serialize};

const FORMAT: StoredFormat = StoredFormat {
    name: "log record",
    version: 1,
};
const HEADER_BYTES: usize = 7;
/// A long file record is split, so that it delays an append by at most this many bytes.
const MAX_FRAGMENT_BYTES: usize = 2 * 1024 * 1024;

const SEQUENCER_KIND: u8 = 0;
const ZSTD_SEQUENCER_KIND: u8 = 8;
const ZSTD_LEVEL: i32 = 1;
const FILES_KIND: u8 = 4;
const FIRST_FRAGMENT_FLAG: u8 = 1;
const LAST_FRAGMENT_FLAG: u8 = 2;

/// A compressed sequencer payload. Build it outside the lock that orders writes.
#[derive(Clone, Debug)]
pub struct SequencerRecord(pub(super) Bytes);

impl SequencerRecord {
    pub fn encode(payload: &[u8]) -> Self {
        Self(encode_record(SEQUENCER_KIND, payload))
    }

    /// Smaller and slower than [`Self::encode`].
    pub fn encode_with_zstd(payload: &[u8]) -> Self {
        Self(encode_record(ZSTD_SEQUENCER_KIND, payload))
    }

    pub fn decode(&self) -> Result<Bytes, DecodeError> {
        decode_body(&self.0)
    }

    pub(crate) fn into_bytes(self) -> Bytes {
        self.0
    }

    /// The size of the record in the log.
    pub fn encoded_bytes(&self) -> usize {
        self.0.len()
    }
}

/// One file after a file record. Replay applies the fields in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LoggedFile {
    pub name: FileId,
    /// The file's name before the record, or `None` if it is new.
    pub source: Option<FileId>,
    /// The file is first truncated to this size.
    pub retained_bytes: u64,
    /// Page numbers and their new versions, which are durable.
    pub pages: Vec<(u64, PageRef)>,
    /// File offsets and the bytes to write there.
    pub patches: Vec<(u64, Bytes)>,
    pub size_bytes: u64,
}

/// Every file that exists. A file that is missing here was removed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct FileRecord(pub Vec<LoggedFile>);

impl FileRecord {
    pub fn encode_fragments(&self) -> Vec<Bytes> {
        let body = encoding::encode(self);
        let last_index = (body.len() - 1) / MAX_FRAGMENT_BYTES;
        body.chunks(MAX_FRAGMENT_BYTES)
            .enumerate()
            .map(|(index, fragment)| {
                let flags = (u8::from(index == 0) * FIRST_FRAGMENT_FLAG)
                    | (u8::from(index == last_index) * LAST_FRAGMENT_FLAG);
                encode_record(FILES_KIND | flags, fragment)
            })
            .collect()
    }
}

pub(super) enum LogRecord {
    Sequencer(SequencerRecord),
    FileFragment(FileFragment),
}

pub(super) struct FileFragment(Bytes);

impl LogRecord {
    pub fn parse(record: Bytes) -> Result<Self, DecodeError> {
        let Some(header) = record.first_chunk::<HEADER_BYTES>() else {
            return Err(DecodeError::Malformed(format!(
                "log record of {} bytes has no header",
                record.len()
            )));
        };
        FORMAT.check_version(u16::from_le_bytes([header[0], header[1]]))?;
        match header[2] {
            SEQUENCER_KIND | ZSTD_SEQUENCER_KIND => Ok(Self::Sequencer(SequencerRecord(record))),
            kind if kind & !(FIRST_FRAGMENT_FLAG | LAST_FRAGMENT_FLAG) == FILES_KIND => {
                Ok(Self::FileFragment(FileFragment(record)))
            }
            kind => Err(DecodeError::Malformed(format!(
                "log record has unknown kind {kind}"
            ))),
        }
    }
}

/// Joins fragments, and drops those of a record whose term ended before its last fragment.
#[derive(Default)]
pub(super) struct FragmentAssembler(Vec<u8>);

impl FragmentAssembler {
    pub fn push(&mut self, fragment: FileFragment) -> Result<Option<FileRecord>, DecodeError> {
        let kind = fragment.0[2];
        if kind & FIRST_FRAGMENT_FLAG != 0 {
            self.0.clear();
        }
        self.0.extend_from_slice(&decode_body(&fragment.0)?);
        (kind & LAST_FRAGMENT_FLAG != 0)
            .then(|| encoding::decode(&self.0))
            .transpose()
    }
}

/// Stores `body` compressed if that is shorter, and otherwise as it is.
fn encode_record(kind: u8, body: &[u8]) -> Bytes {
    let mut record = vec![0; HEADER_BYTES + lz4_flex::block::get_maximum_output_size(body.len())];
    record[..2].copy_from_slice(&FORMAT.version.to_le_bytes());
    record[2] = kind;
    record[3..HEADER_BYTES].copy_from_slice(&(body.len() as u32).to_le_bytes());
    let output = &mut record[HEADER_BYTES..];
    let length = match kind {
        ZSTD_SEQUENCER_KIND => zstd::bulk::compress_to_buffer(body, output, ZSTD_LEVEL).ok(),
        _ => lz4_flex::block::compress_into(body, output).ok(),
    };
    match length {
        Some(length) if length < body.len() => record.truncate(HEADER_BYTES + length),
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
    let plain = match record[2] {
        ZSTD_SEQUENCER_KIND => zstd::bulk::decompress(&body, length),
        _ => lz4_flex::block::decompress(&body, length).map_err(std::io::Error::other),
    };
    plain
        .map(Bytes::from)
        .map_err(|error| DecodeError::Malformed(format!("log record body: {error}")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_record(patch_bytes: usize) -> FileRecord {
        FileRecord(vec![LoggedFile {
            name: FileId::Wal,
            source: None,
            retained_bytes: 0,
            pages: Vec::new(),
            patches: vec![(0, vec![7; patch_bytes].into())],
            size_bytes: patch_bytes as u64,
        }])
    }

    #[test]
    fn record_without_its_last_fragment_is_dropped() {
        let torn = create_record(3 * MAX_FRAGMENT_BYTES).encode_fragments();
        let expected = create_record(MAX_FRAGMENT_BYTES);
        let mut assembler = FragmentAssembler::default();
        let records: Vec<_> = torn[..2]
            .iter()
            .chain(&expected.encode_fragments())
            .filter_map(|record| match LogRecord::parse(record.clone()).unwrap() {
                LogRecord::FileFragment(fragment) => assembler.push(fragment).unwrap(),
                LogRecord::Sequencer(_) => panic!("expected a file fragment"),
            })
            .collect();
        assert_eq!(records, [expected]);
    }

    #[test]
    fn both_codecs_restore_the_payload() {
        for payload in [b"short".to_vec(), b"repeated".repeat(1000)] {
            for encode in [SequencerRecord::encode, SequencerRecord::encode_with_zstd] {
                let LogRecord::Sequencer(record) = LogRecord::parse(encode(&payload).0).unwrap()
                else {
                    panic!("expected a sequencer record");
                };
                assert!(record.encoded_bytes() < 100);
                assert_eq!(record.decode().unwrap(), payload);
            }
        }
    }

    #[test]
    fn newer_version_is_refused_by_name() {
        let mut record = SequencerRecord::encode(b"payload").0.to_vec();
        record[0] = 2;
        let error = LogRecord::parse(record.into()).err().unwrap();
        assert!(
            error
                .to_string()
                .contains("log record has format version 2")
        );
    }
}
