//! The index file of a closed segment: a bitmap of freed records, then the list of all records.
//!
//! The file is only a cache. If it is missing, torn or corrupt, a scan of the segment replaces it.
//! The bitmap is overwritten in place, so freeing works on a full disk.

use std::io;

use pagelayer_core::disk::DiskFile;
use pagelayer_core::{PageId, encoding};
use serde::{Deserialize, Serialize};

use super::record::{RECORD_ALIGNMENT_BYTES, parse_page};
use crate::envelope::{self, BLOCK_BYTES, HEADER_BYTES, Salt};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordEntry {
    pub id: PageId,
    pub offset: u32,
    pub length: u32,
}

pub struct IndexFile {
    freed_bitmap: Vec<u8>,
    /// In ascending order of offset.
    entries: Vec<RecordEntry>,
}

impl IndexFile {
    pub fn create(file: &dyn DiskFile, salt: Salt, entries: &[RecordEntry]) -> io::Result<()> {
        let mut bytes = encode_record(salt, &vec![0; entries.len().div_ceil(8)]);
        bytes.extend(encode_record(salt, &encoding::encode(&entries)));
        write_durably(file, &bytes)
    }

    /// Returns `None` if the file is torn or corrupt.
    pub fn read(file: &dyn DiskFile, salt: Salt) -> io::Result<Option<Self>> {
        let mut bytes = vec![0; file.size()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        let Some(bitmap) = envelope::parse_record(&bytes, salt)? else {
            return Ok(None);
        };
        let entries = envelope::parse_record(&bytes[HEADER_BYTES + bitmap.len()..], salt)?
            .and_then(|body| encoding::decode::<Vec<RecordEntry>>(body).ok())
            .filter(|entries| entries.len().div_ceil(8) == bitmap.len());
        Ok(entries.map(|entries| Self {
            freed_bitmap: bitmap.to_vec(),
            entries,
        }))
    }

    /// Durably marks the records at `offsets` as freed.
    pub fn mark_freed(
        &mut self,
        file: &dyn DiskFile,
        salt: Salt,
        offsets: &[u32],
    ) -> io::Result<()> {
        for offset in offsets {
            if let Ok(index) = self
                .entries
                .binary_search_by_key(offset, |entry| entry.offset)
            {
                self.freed_bitmap[index / 8] |= 1 << (index % 8);
            }
        }
        write_durably(file, &encode_record(salt, &self.freed_bitmap))
    }

    pub fn into_live_entries(self) -> Vec<RecordEntry> {
        self.entries
            .into_iter()
            .enumerate()
            .filter(|(index, _)| self.freed_bitmap[index / 8] & (1 << (index % 8)) == 0)
            .map(|(_, entry)| entry)
            .collect()
    }
}

fn write_durably(file: &dyn DiskFile, bytes: &[u8]) -> io::Result<()> {
    let block_bytes = (bytes.len() as u64).next_multiple_of(BLOCK_BYTES);
    metrics::counter!("pagelayer_storage_index_written_bytes_total").increment(block_bytes);
    file.write_all_at(bytes, 0)?;
    file.sync()
}

fn encode_record(salt: Salt, body: &[u8]) -> Vec<u8> {
    let mut record = Vec::with_capacity(HEADER_BYTES + body.len());
    envelope::append_record(&mut record, |buffer| buffer.extend_from_slice(body));
    salt.apply(&mut record);
    record
}

/// Lists the valid records of a segment file, and returns whether it has unreadable blocks.
pub fn scan_segment(file: &dyn DiskFile, salt: Salt) -> io::Result<(Vec<RecordEntry>, bool)> {
    let mut entries = Vec::new();
    let has_unreadable_blocks =
        envelope::scan_records(file, salt, RECORD_ALIGNMENT_BYTES, |offset, body| {
            entries.extend(parse_page(body).map(|page| RecordEntry {
                id: page.id,
                offset: offset as u32,
                length: (HEADER_BYTES + body.len()) as u32,
            }));
        })?;
    Ok((entries, has_unreadable_blocks))
}
