//! Reads the counters of sequences from a WAL.

use std::io::{self, BufReader, Read, Seek};

use super::entries::visit_entries;
use super::fields::*;
use crate::checksum::compute_checksum;
use crate::varint;

/// Field 100 with the entry type `SEQUENCE_VALUE`.
const SEQUENCE_PREFIX: [u8; 3] = [100, 0, 10];

/// Calls `visit` with the schema, the name, the usage count and the next value of the sequence in each
/// intact entry. `reader` is at the start of a WAL of `file_bytes`.
pub fn visit_sequence_counters(
    reader: &mut BufReader<impl Read + Seek>,
    file_bytes: u64,
    mut visit: impl FnMut(&str, &str, u64, i64),
) -> io::Result<()> {
    visit_entries(reader, file_bytes, SEQUENCE_PREFIX, |_, entry| {
        let payload = &entry[FRAME_BYTES..];
        if read_word(&entry, 1) == compute_checksum(payload)
            && let Some((schema, name, usage_count, counter)) = parse_counter(payload)
        {
            visit(schema, name, usage_count, counter);
        }
    })
}

fn parse_counter(payload: &[u8]) -> Option<(&str, &str, u64, i64)> {
    let mut fields = Fields(payload);
    let mut path = Vec::new();
    fields.skip(&SEQUENCE_PREFIX)?;
    // The schema and the name, before storage version 2.0.
    for field_id in [101, 102] {
        if fields.skip(&[field_id, 0]).is_some() {
            path.push(fields.read_bytes()?);
        }
    }
    let usage_count = fields.skip(&[103, 0])?.read_number()? as u64;
    let (value, length) = varint::decode(fields.skip(&[104, 0])?.0)?;
    fields.read_number()?;
    // The last value.
    if fields.skip(&[105, 0, 1]).is_some() {
        fields.read_number()?;
    }
    // The qualified name, from storage version 2.0 on.
    if fields.skip(&[106, 0, 100, 0]).is_some() {
        for _ in 0..fields.read_number()? {
            path.push(fields.read_bytes()?);
        }
    }
    let [schema, name] = path.last_chunk()?.map(|part| str::from_utf8(part).ok());
    Some((
        schema?,
        name?,
        usage_count,
        varint::extend_sign(value, length),
    ))
}
