//! A frame: the consecutive log records of one group commit.

use std::io;

use bytes::{Buf, BufMut, Bytes};
use pagelayer_core::CommitSequence;
use pagelayer_core::disk::DiskFile;

use crate::envelope::{self, BLOCK_BYTES, HEADER_BYTES, Salt};

const PREFIX_BYTES: usize = 12;

/// Where a frame is, and which records it holds.
#[derive(Clone, Copy, Debug)]
pub struct FrameEntry {
    pub first_position: CommitSequence,
    pub record_count: u32,
    pub offset: u64,
    pub length: u32,
}

impl FrameEntry {
    pub fn end_position(&self) -> CommitSequence {
        CommitSequence(self.first_position.0 + u64::from(self.record_count))
    }

    pub fn end_offset(&self) -> u64 {
        (self.offset + u64::from(self.length)).next_multiple_of(BLOCK_BYTES)
    }
}

/// Writes a frame, padded to whole blocks, at `offset`. The caller calls `fsync`.
pub fn write_frame(
    file: &dyn DiskFile,
    salt: Salt,
    offset: u64,
    first_position: CommitSequence,
    records: &[Bytes],
) -> io::Result<FrameEntry> {
    let record_bytes: usize = records.iter().map(|record| 4 + record.len()).sum();
    let padded_length =
        (HEADER_BYTES + PREFIX_BYTES + record_bytes).next_multiple_of(BLOCK_BYTES as usize);
    let mut frame = Vec::with_capacity(padded_length);
    let length = envelope::append_record(&mut frame, |body| {
        body.put_u64_le(first_position.0);
        body.put_u32_le(records.len() as u32);
        for record in records {
            body.put_u32_le(record.len() as u32);
            body.put_slice(record);
        }
    });
    salt.apply(&mut frame);
    frame.resize(padded_length, 0);
    file.write_all_at(&frame, offset)?;
    Ok(FrameEntry {
        first_position,
        record_count: records.len() as u32,
        offset,
        length: length as u32,
    })
}

pub fn read_frame(file: &dyn DiskFile, salt: Salt, entry: FrameEntry) -> io::Result<Vec<Bytes>> {
    let mut frame = vec![0; entry.length as usize];
    file.read_exact_at(&mut frame, entry.offset)?;
    let prefix = envelope::parse_record(&frame, salt)?.and_then(parse_prefix);
    if prefix != Some((entry.first_position, entry.record_count)) {
        return Err(io::Error::other("the frame does not match its checksum"));
    }
    let mut remainder = Bytes::from(frame).slice(HEADER_BYTES + PREFIX_BYTES..);
    (0..entry.record_count)
        .map(|_| {
            let length = remainder.try_get_u32_le().ok()? as usize;
            (length <= remainder.len()).then(|| remainder.split_to(length))
        })
        .collect::<Option<_>>()
        .ok_or_else(|| io::Error::other("the frame is shorter than its records"))
}

/// Lists the valid frames in file order, and returns whether the file has unreadable blocks.
pub fn scan_frames(file: &dyn DiskFile, salt: Salt) -> io::Result<(Vec<FrameEntry>, bool)> {
    let mut entries = Vec::new();
    let has_unreadable_blocks = envelope::scan_records(file, salt, BLOCK_BYTES, |offset, body| {
        entries.extend(
            parse_prefix(body).map(|(first_position, record_count)| FrameEntry {
                first_position,
                record_count,
                offset,
                length: (HEADER_BYTES + body.len()) as u32,
            }),
        );
    })?;
    Ok((entries, has_unreadable_blocks))
}

fn parse_prefix(mut body: &[u8]) -> Option<(CommitSequence, u32)> {
    Some((
        CommitSequence(body.try_get_u64_le().ok()?),
        body.try_get_u32_le().ok()?,
    ))
}
