//! Removes comments on columns from a WAL (I13).
//!
//! The replay of such a comment binds the table's checks and generated columns again. That fails if
//! they name a user's type or macro, because the database is not attached yet.

use std::io::{self, BufReader, Read, Seek, Write};
use std::ops::Range;

use super::entries::{visit_entries, write_with_replacements};
use super::fields::*;
use crate::checksum::compute_checksum;

/// Field 100 with the entry type `ALTER_INFO`.
const ALTER_PREFIX: [u8; 3] = [100, 0, 20];
/// Field 101 points to a parse tree of type `ALTER_INFO`, whose field 200 is `SET_COLUMN_COMMENT`.
const COLUMN_COMMENT_FIELDS: [u8; 9] = [101, 0, 1, 100, 0, 0, 200, 0, 8];

/// The byte ranges of entries that set a comment on a column.
pub struct ColumnCommentEntries(Vec<Range<u64>>);

impl ColumnCommentEntries {
    /// Finds those of the tables and views whose name contains `name_part`. `reader` is at the start
    /// of a WAL of `file_bytes`. Returns `None` if it has none.
    pub fn find(
        reader: &mut BufReader<impl Read + Seek>,
        file_bytes: u64,
        name_part: &str,
    ) -> io::Result<Option<Self>> {
        let mut ranges = Vec::new();
        visit_entries(reader, file_bytes, ALTER_PREFIX, |offset, entry| {
            let payload = &entry[FRAME_BYTES..];
            // A damaged entry stays, so that DuckDB reports it.
            if parse_table_name(payload).is_some_and(|name| name.contains(name_part))
                && read_word(&entry, 1) == compute_checksum(payload)
            {
                ranges.push(offset..offset + entry.len() as u64);
            }
        })?;
        Ok((!ranges.is_empty()).then_some(Self(ranges)))
    }

    /// Writes the whole WAL in `reader`, without the entries.
    pub fn write_wal(
        self,
        reader: &mut (impl Read + Seek),
        writer: &mut impl Write,
    ) -> io::Result<()> {
        let replacements = self.0.into_iter().map(|range| (range, Vec::new()));
        write_with_replacements(reader, writer, replacements)
    }
}

/// `None` unless `payload` sets a comment on a column.
fn parse_table_name(payload: &[u8]) -> Option<&str> {
    let mut fields = Fields(payload);
    fields.skip(&ALTER_PREFIX)?.skip(&COLUMN_COMMENT_FIELDS)?;
    // The catalog and the schema, which are optional.
    for field_id in [201, 202] {
        if fields.skip(&[field_id, 0]).is_some() {
            fields.read_bytes()?;
        }
    }
    str::from_utf8(fields.skip(&[203, 0])?.read_bytes()?).ok()
}
