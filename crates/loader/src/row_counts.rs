//! Counts the rows of a CSV file with a second parser, because DuckDB's can skip rows silently.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};

use super::csv_layout::create_csv_reader;

pub struct RowCounts {
    /// The rows that have a value, or `None` if the parsers may disagree about a quote.
    pub row_count: Option<usize>,
    pub has_multiline_values: bool,
    /// The size of the longest row, without its quotes.
    pub max_row_bytes: usize,
}

pub fn count_rows(
    mut file: File,
    start_offset: usize,
    delimiter: u8,
    has_quotes: bool,
) -> io::Result<RowCounts> {
    file.seek(SeekFrom::Start(start_offset as u64))?;
    let (mut parser, mut record) = (
        create_csv_reader(file, delimiter, has_quotes),
        csv::ByteRecord::new(),
    );
    let (mut row_count, mut has_multiline_values, mut has_padded_quotes) = (0, false, false);
    let mut max_row_bytes = 0;
    while parser.read_byte_record(&mut record)? {
        let text = record.as_slice();
        max_row_bytes = max_row_bytes.max(text.len() + record.len() - 1);
        row_count += usize::from(!text.trim_ascii_start().is_empty());
        has_multiline_values =
            has_multiline_values || text.contains(&b'\n') || text.contains(&b'\r');
        // Only DuckDB takes a quote after a space for the start of a field.
        has_padded_quotes = has_padded_quotes
            || (has_quotes
                && text.contains(&b'"')
                && (record.iter()).any(|field| {
                    field.starts_with(b" ") && field.trim_ascii_start().starts_with(b"\"")
                }));
    }
    Ok(RowCounts {
        max_row_bytes,
        row_count: (!has_padded_quotes).then_some(row_count),
        has_multiline_values: has_multiline_values || has_padded_quotes,
    })
}
