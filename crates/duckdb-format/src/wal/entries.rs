//! Walks the entries of a WAL without holding it in memory, and writes it with replacements.

use std::io::{self, BufReader, Read, Seek, Write};
use std::ops::Range;

use super::fields::*;

const MAX_HEADER_BYTES: u64 = 128;

/// Calls `visit` with the offset and the bytes of each entry whose payload starts with `prefix`.
/// `reader` is at the start of a WAL of `file_bytes`.
pub fn visit_entries(
    reader: &mut BufReader<impl Read + Seek>,
    file_bytes: u64,
    prefix: [u8; 3],
    mut visit: impl FnMut(u64, Vec<u8>),
) -> io::Result<()> {
    let mut header = Vec::new();
    reader.take(MAX_HEADER_BYTES).read_to_end(&mut header)?;
    let Some(header_bytes) = parse_header_length(&header) else {
        return Ok(());
    };
    reader.seek_relative(header_bytes as i64 - header.len() as i64)?;
    let (mut offset, mut start) = (header_bytes as u64, [0; FRAME_BYTES + 3]);
    while file_bytes - offset >= start.len() as u64 {
        reader.read_exact(&mut start)?;
        let entry_bytes = read_word(&start, 0).saturating_add(FRAME_BYTES as u64);
        // DuckDB ignores a torn tail, and reports corruption.
        if !(start.len() as u64..=file_bytes - offset).contains(&entry_bytes) {
            break;
        }
        if start.ends_with(&prefix) {
            let mut entry = start.to_vec();
            entry.resize(entry_bytes as usize, 0);
            reader.read_exact(&mut entry[start.len()..])?;
            visit(offset, entry);
        } else {
            reader.seek_relative(entry_bytes as i64 - start.len() as i64)?;
        }
        offset += entry_bytes;
    }
    Ok(())
}

/// Writes the whole WAL in `reader`, with other bytes for each range. The ranges are in order.
pub fn write_with_replacements(
    reader: &mut (impl Read + Seek),
    writer: &mut impl Write,
    replacements: impl IntoIterator<Item = (Range<u64>, Vec<u8>)>,
) -> io::Result<()> {
    reader.rewind()?;
    let mut offset = 0;
    for (range, bytes) in replacements {
        io::copy(&mut reader.take(range.start - offset), writer)?;
        io::copy(&mut reader.take(range.end - range.start), &mut io::sink())?;
        writer.write_all(&bytes)?;
        offset = range.end;
    }
    io::copy(reader, writer).map(drop)
}
