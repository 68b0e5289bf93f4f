//! The framing of every record in a storage node's files. docs/reference/formats.md has the byte layout.
//!
//! A record starts with its file's random salt. A scan can therefore find the next record after a
//! hole or a damaged range, and never mistakes user data or a file's former contents for one.

use std::io;

use pagelayer_core::Environment;
use pagelayer_core::disk::{DiskFile, is_damage};
use pagelayer_core::encoding::StoredFormat;
use twox_hash::XxHash3_64;

pub const HEADER_BYTES: usize = 24;
/// The unit of torn writes and of hole punching. Each group commit starts at a multiple of it, so
/// a torn write never damages an acknowledged record.
pub const BLOCK_BYTES: u64 = 4096;
const SCAN_WINDOW_BYTES: u64 = 1024 * 1024;
const FORMAT: StoredFormat = StoredFormat {
    name: "a storage record",
    version: 1,
};

/// Random for each file, and part of its name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Salt(pub u64);

impl Salt {
    pub fn generate(environment: &Environment) -> Self {
        // A hole reads as zeros, and must not match.
        Self(environment.random_u64() | 1)
    }

    /// Stores the salt in a record from [`append_record`]. The checksum does not cover it.
    pub fn apply(self, record: &mut [u8]) {
        record[..8].copy_from_slice(&self.0.to_le_bytes());
    }
}

/// Appends an unsalted record whose body `write_body` appends, and returns the record's length.
pub fn append_record(buffer: &mut Vec<u8>, write_body: impl FnOnce(&mut Vec<u8>)) -> usize {
    let start = buffer.len();
    buffer.resize(start + HEADER_BYTES, 0);
    write_body(buffer);
    let record = &mut buffer[start..];
    let body_length = (record.len() - HEADER_BYTES) as u32;
    record[16..18].copy_from_slice(&FORMAT.version.to_le_bytes());
    record[20..24].copy_from_slice(&body_length.to_le_bytes());
    let checksum = XxHash3_64::oneshot(&record[16..]);
    record[8..16].copy_from_slice(&checksum.to_le_bytes());
    record.len()
}

/// Returns the body of the record at the start of `bytes`, or `None` if it is torn or corrupt.
pub fn parse_record(bytes: &[u8], salt: Salt) -> io::Result<Option<&[u8]>> {
    let Some(record) = get_record_length(bytes, salt).and_then(|length| bytes.get(..length)) else {
        return Ok(None);
    };
    if record[8..16] != XxHash3_64::oneshot(&record[16..]).to_le_bytes() {
        return Ok(None);
    }
    FORMAT
        .check_version(u16::from_le_bytes([record[16], record[17]]))
        .map_err(io::Error::other)?;
    Ok(Some(&record[HEADER_BYTES..]))
}

fn get_record_length(bytes: &[u8], salt: Salt) -> Option<usize> {
    let header = bytes.first_chunk::<HEADER_BYTES>()?;
    let body_length = u32::from_le_bytes(*header.last_chunk()?);
    (header[..8] == salt.0.to_le_bytes()).then_some(HEADER_BYTES + body_length as usize)
}

/// Calls `visit` with the offset and body of each valid record that starts at a multiple of
/// `alignment_bytes`. Returns whether it has skipped a block that the device cannot read.
pub fn scan_records(
    file: &dyn DiskFile,
    salt: Salt,
    alignment_bytes: u64,
    mut visit: impl FnMut(u64, &[u8]),
) -> io::Result<bool> {
    let mut window = Window {
        file,
        file_size: file.size()?,
        offset: 0,
        bytes: Vec::new(),
        has_unreadable_blocks: false,
    };
    let mut offset = 0;
    while let Some(header) = window.read(offset, HEADER_BYTES)? {
        let mut step_bytes = 1;
        if let Some(length) = get_record_length(header, salt)
            && let Some(record) = window.read(offset, length)?
            && let Some(body) = parse_record(record, salt)?
        {
            visit(offset, body);
            step_bytes = length as u64;
        }
        offset = (offset + step_bytes).next_multiple_of(alignment_bytes);
    }
    Ok(window.has_unreadable_blocks)
}

/// A read buffer for ascending offsets.
struct Window<'a> {
    file: &'a dyn DiskFile,
    file_size: u64,
    offset: u64,
    bytes: Vec<u8>,
    has_unreadable_blocks: bool,
}

impl Window<'_> {
    /// Fills the buffer block by block. An unreadable block becomes zeros, which match no record.
    fn read_blocks(&mut self) -> io::Result<()> {
        let first_length = (BLOCK_BYTES - self.offset % BLOCK_BYTES) as usize;
        let first_length = first_length.min(self.bytes.len());
        let (first, rest) = self.bytes.split_at_mut(first_length);
        let mut offset = self.offset;
        for block in std::iter::once(first).chain(rest.chunks_mut(BLOCK_BYTES as usize)) {
            match self.file.read_exact_at(block, offset) {
                Err(error) if is_damage(&error) => {
                    self.has_unreadable_blocks = true;
                    block.fill(0);
                }
                result => result?,
            }
            offset += block.len() as u64;
        }
        Ok(())
    }

    /// Returns `None` if the range extends beyond the file.
    fn read(&mut self, offset: u64, length: usize) -> io::Result<Option<&[u8]>> {
        let end = offset + length as u64;
        if end > self.file_size {
            return Ok(None);
        }
        if end > self.offset + self.bytes.len() as u64 {
            let window_end = end.max(offset + SCAN_WINDOW_BYTES).min(self.file_size);
            self.bytes.resize((window_end - offset) as usize, 0);
            self.offset = offset;
            if self.file.read_exact_at(&mut self.bytes, offset).is_err() {
                self.read_blocks()?;
            }
        }
        Ok(Some(
            &self.bytes[(offset - self.offset) as usize..][..length],
        ))
    }
}
