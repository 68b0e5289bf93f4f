//! DuckDB's strict CSV reader refuses mixed line breaks and lines of spaces. Its lenient mode
//! would also accept rows with missing or extra fields, so such a file is rewritten instead.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use pagelayer_engine_protocol::types::EngineResult;

use super::convert_io_error;
use super::csv_layout::{count_line_breaks, create_csv_reader};

const BUFFER_BYTES: usize = 1 << 20;

/// Returns a file with the same fields on the same lines, and one kind of line break between rows.
pub fn normalize_line_breaks(
    path: &Path,
    delimiter: u8,
    has_quotes: bool,
) -> EngineResult<PathBuf> {
    if !has_irregular_lines(path).map_err(convert_io_error)? {
        return Ok(path.to_owned());
    }
    let output_path = path.with_file_name("normalized");
    rewrite_rows(path, &output_path, delimiter, has_quotes).map_err(convert_io_error)?;
    Ok(output_path)
}

fn open_file(path: &Path) -> io::Result<BufReader<File>> {
    Ok(BufReader::with_capacity(BUFFER_BYTES, File::open(path)?))
}

/// It ignores quotes, so it may also report a regular file.
fn has_irregular_lines(path: &Path) -> io::Result<bool> {
    let (mut file, mut line, mut first_is_crlf) = (open_file(path)?, Vec::new(), None);
    while file
        .by_ref()
        .take(BUFFER_BYTES as u64)
        .read_until(b'\n', &mut line)?
        > 0
    {
        let is_crlf = line.ends_with(b"\r\n");
        let is_mixed = line.ends_with(b"\n") && *first_is_crlf.get_or_insert(is_crlf) != is_crlf;
        let has_lone_cr = line[..line.len() - 2 * usize::from(is_crlf)].contains(&b'\r');
        if is_mixed
            || has_lone_cr
            || (matches!(line[0], b' ' | b'\t') && line.trim_ascii().is_empty())
        {
            return Ok(true);
        }
        line.clear();
    }
    Ok(false)
}

fn rewrite_rows(
    path: &Path,
    output_path: &Path,
    delimiter: u8,
    has_quotes: bool,
) -> io::Result<()> {
    // The parser finds where each row ends, and the row's bytes are copied from `input`.
    let (mut parser, mut input) = (
        create_csv_reader(open_file(path)?, delimiter, has_quotes),
        open_file(path)?,
    );
    let mut output = BufWriter::with_capacity(BUFFER_BYTES, File::create(output_path)?);
    let (mut record, mut text, mut offset) = (csv::ByteRecord::new(), Vec::new(), 0);
    // The breaks since the previous row, which may divide a CRLF between two reads.
    let mut breaks = Vec::new();
    let is_break = |byte: &&u8| matches!(byte, b'\r' | b'\n');
    while parser.read_byte_record(&mut record)? {
        let end = parser.position().byte();
        text.resize((end - offset) as usize, 0);
        input.read_exact(&mut text)?;
        offset = end;
        let (leading, rest) = text.split_at(text.iter().take_while(is_break).count());
        let (row, trailing) =
            rest.split_at(rest.len() - rest.iter().rev().take_while(is_break).count());
        breaks.extend(leading);
        for _ in 0..count_line_breaks(&breaks) {
            output.write_all(b"\n")?;
        }
        if !row.trim_ascii().is_empty() {
            output.write_all(row)?;
        }
        trailing.clone_into(&mut breaks);
    }
    output.flush()?;
    std::fs::remove_file(path)
}
