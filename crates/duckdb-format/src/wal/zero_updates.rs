//! Makes a replay keep the sign of a floating-point zero that an update wrote (I13).
//!
//! DuckDB skips a value that equals the stored one, as -0.0 equals 0.0, unless its vector already
//! has an update. That history differs in a replay. So before DuckDB opens the WAL, each update
//! entry with a zero gets a copy before it, in the same transaction, that has no zeros.

use std::io::{self, BufReader, Read, Seek, Write};
use std::ops::Range;

use super::entries::{visit_entries, write_with_replacements};
use super::fields::*;
use crate::checksum::compute_checksum;
use crate::types::type_id;

/// The copies that a WAL lacks, each with the offset of the entry that it must precede.
pub struct ZeroUpdateCopies(Vec<(u64, Vec<u8>)>);

impl ZeroUpdateCopies {
    /// `reader` is at the start of a WAL of `file_bytes`. Returns `None` if it lacks no copy.
    pub fn find_missing(
        reader: &mut BufReader<impl Read + Seek>,
        file_bytes: u64,
    ) -> io::Result<Option<Self>> {
        let insertions = list_insertions(reader, file_bytes)?;
        Ok((!insertions.is_empty()).then_some(Self(insertions)))
    }

    /// Writes the whole WAL in `reader`, with the copies.
    pub fn write_wal(
        self,
        reader: &mut (impl Read + Seek),
        writer: &mut impl Write,
    ) -> io::Result<()> {
        let insertions = (self.0.into_iter()).map(|(offset, entry)| (offset..offset, entry));
        write_with_replacements(reader, writer, insertions)
    }
}

fn list_insertions(
    reader: &mut BufReader<impl Read + Seek>,
    file_bytes: u64,
) -> io::Result<Vec<(u64, Vec<u8>)>> {
    let (mut insertions, mut previous_end, mut previous_update) = (Vec::new(), 0, Vec::new());
    visit_entries(reader, file_bytes, UPDATE_PREFIX, |offset, entry| {
        let copy =
            replace_zeros(&entry).filter(|copy| offset != previous_end || *copy != previous_update);
        insertions.extend(copy.map(|copy| (offset, copy)));
        (previous_end, previous_update) = (offset + entry.len() as u64, entry);
    })?;
    Ok(insertions)
}

/// The update `entry` with the smallest subnormal number for each zero. `None` if it has no zero.
fn replace_zeros(entry: &[u8]) -> Option<Vec<u8>> {
    let (range, value_bytes) = find_float_values(entry)?;
    let mut copy = entry.to_vec();
    for value in copy.get_mut(range)?.chunks_exact_mut(value_bytes) {
        let (sign_byte, other_bytes) = value.split_last()?;
        if sign_byte & 0x7f == 0 && other_bytes.iter().all(|byte| *byte == 0) {
            value[0] = 1;
        }
    }
    // A wrong checksum stays wrong.
    let checksum = read_word(entry, 1)
        ^ compute_checksum(&entry[FRAME_BYTES..])
        ^ compute_checksum(&copy[FRAME_BYTES..]);
    copy[8..FRAME_BYTES].copy_from_slice(&checksum.to_le_bytes());
    (copy != entry).then_some(copy)
}

/// The bytes of the new values of a FLOAT or DOUBLE update, and the size of one value.
fn find_float_values(entry: &[u8]) -> Option<(Range<usize>, usize)> {
    let mut fields = Fields(&entry[FRAME_BYTES + UPDATE_PREFIX.len()..]);
    // The column's path, the chunk's row count, and the first of its two types.
    fields.skip(&[101, 0])?.skip_numbers()?;
    fields.skip(&[102, 0, 100, 0])?.read_number()?;
    let id = fields.skip(&[101, 0, 2, 100, 0])?.read_number()?;
    let value_bytes = match id.try_into().ok()? {
        type_id::FLOAT => 4,
        type_id::DOUBLE => 8,
        _ => return None,
    };
    // The type can have a name. The row ids' type and the values' vector, without NULLs, follow it.
    let values_prefix = [255, 255, 100, 0, 14, 255, 255, 102, 0, 2, 100, 0, 0, 102, 0];
    while fields.skip(&values_prefix).is_none() {
        fields.0 = fields.0.get(1..)?;
    }
    let length = fields.read_number()?;
    let start = entry.len() - fields.0.len();
    Some((start..start.checked_add(length)?, value_bytes))
}
