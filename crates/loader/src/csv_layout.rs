//! Finds the delimiter and the header of a CSV file. DuckDB's sniffer does not know the table's
//! column names, and takes a title row that a spreadsheet padded with delimiters for the header.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::files::{Quote, TextOptions};
use pagelayer_engine_protocol::types::*;

use super::profile::is_typed_value;
use pagelayer_duckdb::cast::shorten;

pub const SAMPLE_BYTES: u64 = 1 << 20;
const SAMPLE_ROW_COUNT: usize = 200;
const DELIMITERS: [u8; 4] = *b",;\t|";

pub struct Layout {
    pub delimiter: u8,
    /// One for each field of a row. An empty name marks a column that must be empty.
    pub column_names: Vec<String>,
    pub header_line: Option<u64>,
    /// Where the header's text ends, or 0 without one.
    pub header_end: usize,
    /// Whether a space follows each delimiter.
    pub is_padded: bool,
}

struct Row {
    cells: Vec<String>,
    line: u64,
    end: usize,
}

impl Row {
    fn count_filled_cells(&self) -> usize {
        self.cells
            .iter()
            .filter(|cell| !cell.trim().is_empty())
            .count()
    }
}

pub fn count_line_breaks(text: &[u8]) -> u64 {
    let is_break = |index: usize| {
        text[index] == b'\n' || (text[index] == b'\r' && text.get(index + 1) != Some(&b'\n'))
    };
    (0..text.len()).filter(|&index| is_break(index)).count() as u64
}

pub fn create_csv_reader<R: std::io::Read>(
    input: R,
    delimiter: u8,
    has_quotes: bool,
) -> csv::Reader<R> {
    csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .quoting(has_quotes)
        .has_headers(false)
        .flexible(true)
        .from_reader(input)
}

fn parse_rows(sample: &[u8], delimiter: u8, has_quotes: bool) -> Vec<Row> {
    let mut reader = create_csv_reader(sample, delimiter, has_quotes);
    let (mut rows, mut record) = (Vec::<Row>::new(), csv::ByteRecord::new());
    let (mut line, mut previous_start) = (1, 0);
    let is_break = |byte: &&u8| matches!(byte, b'\r' | b'\n');
    while rows.len() < SAMPLE_ROW_COUNT && reader.read_byte_record(&mut record).unwrap_or(false) {
        let previous_end = rows.last().map_or(0, |row| row.end);
        let start = previous_end + sample[previous_end..].iter().take_while(is_break).count();
        let end = reader.position().byte() as usize;
        line += count_line_breaks(&sample[previous_start..start]);
        previous_start = start;
        rows.push(Row {
            cells: record
                .iter()
                .map(|cell| String::from_utf8_lossy(cell).into_owned())
                .collect(),
            line,
            end: end - sample[start..end].iter().rev().take_while(is_break).count(),
        });
    }
    rows
}

/// The most frequent cell count, and the number of rows that have it.
fn find_usual_width(rows: &[Row]) -> (usize, usize) {
    let mut row_counts = BTreeMap::new();
    for row in rows.iter().filter(|row| row.count_filled_cells() > 0) {
        *row_counts.entry(row.cells.len()).or_insert(0) += 1;
    }
    row_counts
        .into_iter()
        .max_by_key(|&(width, row_count)| (row_count, width))
        .unwrap_or_default()
}

/// The column that a header cell or a JSON key names, ignoring case, spaces, `_` and `-` if need be.
pub fn find_column<'a>(table: &'a TableDefinition, name: &str) -> Option<&'a ColumnDescription> {
    let simplify = |name: &str| {
        name.to_lowercase().replace(
            |character: char| character.is_whitespace() || "_-".contains(character),
            "",
        )
    };
    table
        .columns
        .iter()
        .find(|column| column.name.eq_ignore_ascii_case(name))
        .or_else(|| {
            let name = simplify(name);
            let mut matches = table
                .columns
                .iter()
                .filter(|column| simplify(&column.name) == name);
            matches
                .next()
                .filter(|_| matches.next().is_none() && !name.is_empty())
        })
}

fn parse_delimiter(text: &str) -> EngineResult<u8> {
    match text.as_bytes() {
        b"tab" | b"\\t" => Ok(b'\t'),
        [delimiter] if !matches!(delimiter, 0 | b'"' | b'\r' | b'\n') => Ok(*delimiter),
        _ => Err(EngineError::invalid(format!(
            "delimiter is {text:?}: expected one ASCII character, or tab"
        ))),
    }
}

pub fn find_layout(
    sample: &[u8],
    table: Option<&TableDefinition>,
    options: &TextOptions,
) -> EngineResult<Layout> {
    if sample.iter().take(256).any(|byte| *byte == 0) {
        return Err(EngineError::invalid(
            "the file is not UTF-8 text: it has NUL bytes",
        ));
    }
    let delimiters = match options.delimiter.as_deref() {
        Some(text) => vec![parse_delimiter(text)?],
        None => DELIMITERS.to_vec(),
    };
    let count_known_names = |row: &Row| {
        let is_known = |cell: &&String| {
            table.is_some_and(|table| find_column(table, &clean_name(cell)).is_some())
        };
        row.cells.iter().filter(is_known).count()
    };
    // `max_by_key` returns the last of equal elements.
    let candidates = delimiters.into_iter().rev().map(|delimiter| {
        (
            delimiter,
            parse_rows(sample, delimiter, options.quote != Some(Quote::None)),
        )
    });
    let (delimiter, rows) = candidates
        .max_by_key(|(_, rows)| {
            let (width, row_count) = find_usual_width(rows);
            let known_name_count = rows.iter().map(count_known_names).max().unwrap_or(0);
            let is_single_column = known_name_count == 1
                && rows
                    .iter()
                    .any(|row| row.cells.len() == 1 && count_known_names(row) == 1);
            (
                known_name_count,
                (width > 1) != is_single_column,
                row_count,
                width,
            )
        })
        .expect("there is a delimiter");
    let (usual_width, _) = find_usual_width(&rows);
    if usual_width == 0 {
        return Err(EngineError::invalid(
            "the file has neither a header nor rows",
        ));
    }

    let header_index = match (options.header_line, table) {
        (Some(0), _) => {
            let column_names = match table {
                Some(table) => table.columns.iter().map(|column| column.name.clone()).collect(),
                None => (0..usual_width).map(|index| format!("column{index}")).collect(),
            };
            return Ok(Layout { delimiter, column_names, header_line: None, header_end: 0, is_padded: false });
        }
        (Some(line), _) => rows.iter().position(|row| row.line == line).ok_or_else(|| {
            EngineError::invalid(format!("header_line is {line}, but none of the first {SAMPLE_ROW_COUNT} rows starts on that line"))
        })?,
        // A row of values that happens to contain a column name is not the header.
        (None, Some(_)) if let Some(index) = find_header_by_names(&rows, count_known_names) => index,
        (None, _) => find_header_by_shape(&rows, usual_width)?,
    };

    let header = &rows[header_index];
    let mut column_names: Vec<String> = header.cells.iter().map(|cell| clean_name(cell)).collect();
    if column_names
        .iter()
        .any(|name| name.contains(char::REPLACEMENT_CHARACTER))
    {
        return Err(EngineError::invalid(format!(
            "the header on line {} is not UTF-8",
            header.line
        )));
    }
    // Either the header or the rows may end in extra delimiters.
    let (data_width, _) = find_usual_width(&rows[header_index + 1..]);
    if data_width > 0 && column_names.iter().skip(data_width).all(String::is_empty) {
        column_names.resize(data_width, String::new());
    }
    if table.is_none()
        && column_names[0].is_empty()
        && rows[header_index..]
            .iter()
            .any(|row| !row.cells[0].is_empty())
    {
        // The index column of a data frame.
        column_names[0] = "column0".to_owned();
    }
    let is_padded =
        header.cells.len() > 1 && header.cells[1..].iter().all(|cell| cell.starts_with(' '));
    Ok(Layout {
        delimiter,
        column_names,
        header_line: Some(header.line),
        header_end: header.end,
        is_padded,
    })
}

fn clean_name(cell: &str) -> String {
    let name = cell.trim();
    let name = name
        .strip_prefix('"')
        .and_then(|name| name.strip_suffix('"'))
        .unwrap_or(name);
    name.split_whitespace().collect::<Vec<_>>().join(" ")
}

fn find_header_by_names(rows: &[Row], count_known_names: impl Fn(&Row) -> usize) -> Option<usize> {
    let best_count = rows
        .iter()
        .map(&count_known_names)
        .max()
        .filter(|count| *count > 0)?;
    let index = rows
        .iter()
        .position(|row| count_known_names(row) == best_count)?;
    let filled_count = rows[index].count_filled_cells();
    let follows_data = rows[..index]
        .iter()
        .any(|row| row.count_filled_cells() >= filled_count.max(3));
    (2 * best_count > filled_count && !follows_data).then_some(index)
}

/// `text` with one `a` for each run of letters, and one `9` for each run of digits.
fn get_pattern(text: &str) -> Vec<char> {
    let mut pattern = Vec::from_iter(text.trim().chars().map(|character| match character {
        _ if character.is_alphabetic() => 'a',
        '0'..='9' => '9',
        _ => character,
    }));
    pattern.dedup();
    pattern
}

/// Whether `cell` is an address, or a code with the pattern of each value below it.
fn is_code<'a>(cell: &str, values: impl Iterator<Item = &'a String>) -> bool {
    let pattern = get_pattern(cell);
    let mut values = values.filter(|value| !value.is_empty()).peekable();
    let is_address = cell.contains("://")
        || cell.split_once('@').is_some_and(|(user, host)| {
            !user.is_empty() && host.contains('.') && !host.contains(' ')
        });
    is_address
        || (pattern.contains(&'9')
            && values.peek().is_some()
            && values.all(|value| get_pattern(value) == pattern))
}

/// The first row that is about as full as the rows of data. It must not have a cell that is a
/// number, date, time, boolean or code, or that its column repeats.
fn find_header_by_shape(rows: &[Row], usual_width: usize) -> EngineResult<usize> {
    let max_filled_count = rows
        .iter()
        .filter(|row| row.cells.len() == usual_width)
        .map(Row::count_filled_cells)
        .max()
        .unwrap_or(0);
    let is_header = |row: &Row| 2 * row.count_filled_cells() > max_filled_count;
    let index = rows.iter().position(is_header).unwrap_or(0);
    let row = &rows[index];
    let is_data = |(column_index, cell): (usize, &String)| {
        let is_repeated = |row: &Row| row.cells.get(column_index) == Some(cell);
        is_typed_value(cell)
            || is_code(
                cell,
                rows[index + 1..]
                    .iter()
                    .filter_map(|row| row.cells.get(column_index)),
            )
            || (!cell.trim().is_empty() && rows[index + 1..].iter().any(is_repeated))
    };
    if row.cells.iter().enumerate().any(is_data) {
        return Err(EngineError::invalid(format!(
            "line {} looks like data, not column names: {}; set the option `header_line` to the line of the names, or to 0 if there are none",
            row.line,
            shorten(&row.cells.join(", "))
        )));
    }
    Ok(index)
}
