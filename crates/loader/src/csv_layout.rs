//! Finds the delimiter and the header of a CSV file. DuckDB's sniffer does not know the table's
//! column names, and takes a title row that a spreadsheet padded with delimiters for the header.

use std::collections::BTreeMap;

use pagelayer_engine_protocol::files::{DecimalSeparator, Quote, TextOptions};
use pagelayer_engine_protocol::types::*;

use super::numbers::parse_number;
use super::precision::Category;
use super::profile::{is_null_marker, is_typed_value};
use pagelayer_duckdb::cast::shorten;

pub const SAMPLE_BYTES: u64 = 1 << 20;
const SAMPLE_ROW_COUNT: usize = 200;
/// The name of an unnamed first column, which is the index of a data frame.
const INDEX_COLUMN_NAME: &str = "column0";
/// The first words of titles such as `Exported,2027-01-08`.
const TITLE_WORDS: [&str; 8] = [
    "created",
    "date",
    "export",
    "exported",
    "generated",
    "period",
    "printed",
    "report",
];
/// The other words of labels such as `Report year` or `Generated on`.
const LABEL_WORDS: [&str; 22] = [
    "as",
    "at",
    "by",
    "day",
    "end",
    "for",
    "from",
    "id",
    "month",
    "no",
    "number",
    "of",
    "on",
    "quarter",
    "run",
    "start",
    "time",
    "timestamp",
    "to",
    "version",
    "week",
    "year",
];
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

/// The rows of the sample, split at one of the possible delimiters.
struct Candidate {
    delimiter: u8,
    rows: Vec<Row>,
    /// Higher is more likely.
    score: (usize, bool, usize, bool),
    width: usize,
}

impl Candidate {
    /// The number of cells with a quote that has no partner.
    fn count_quotes(&self) -> usize {
        let cells = self.rows.iter().flat_map(|row| &row.cells);
        cells
            .filter(|cell| cell.matches('"').count() % 2 == 1)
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
    let mut candidates = Vec::from_iter(delimiters.into_iter().map(|delimiter| {
        let rows = parse_rows(sample, delimiter, options.quote != Some(Quote::None));
        let (width, row_count) = find_usual_width(&rows);
        let known_name_count = rows.iter().map(count_known_names).max().unwrap_or(0);
        let is_single_column = known_name_count == 1
            && rows
                .iter()
                .any(|row| row.cells.len() == 1 && count_known_names(row) == 1);
        let fits_table = options.header_line == Some(0)
            && width > 1
            && table.is_some_and(|table| table.columns.len() == width);
        let score = (
            known_name_count,
            (width > 1) != is_single_column,
            row_count,
            fits_table,
        );
        Candidate {
            delimiter,
            rows,
            score,
            width,
        }
    }));
    candidates.sort_by_key(|candidate| std::cmp::Reverse((candidate.score, candidate.width)));
    let best = candidates.remove(0);
    // A wrong delimiter splits quoted fields.
    let is_rival = |other: &&Candidate| {
        other.score == best.score && other.width > 1 && other.count_quotes() <= best.count_quotes()
    };
    if let Some(rival) = candidates.iter().find(is_rival) {
        return Err(EngineError::invalid(format!(
            "both {:?} and {:?} split the rows evenly: set the option `delimiter`",
            char::from(best.delimiter),
            char::from(rival.delimiter)
        )));
    }
    let Candidate {
        delimiter, rows, ..
    } = best;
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
    if options.header_line.is_none()
        && let Some(row) = find_skipped_data(&rows, header_index, table)
    {
        return Err(EngineError::invalid(format!(
            "line {} looks like data, but the column names are on line {}: {}; move the names to the top, or set the option `header_line` to {1} to skip the lines above them",
            row.line,
            header.line,
            shorten(&row.cells.join(", "))
        )));
    }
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
    if table.is_none_or(|table| find_column(table, INDEX_COLUMN_NAME).is_some())
        && !column_names
            .iter()
            .any(|name| table.is_some() && name == INDEX_COLUMN_NAME)
        && column_names[0].is_empty()
        && rows[header_index..]
            .iter()
            .any(|row| !row.cells[0].is_empty())
    {
        column_names[0] = INDEX_COLUMN_NAME.to_owned();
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

#[derive(Clone, Copy, PartialEq)]
enum CellKind {
    Number,
    /// A date, a time or a boolean.
    OtherTyped,
    Text,
}

fn classify_cell(cell: &str) -> Option<CellKind> {
    let is_number = |separator| parse_number(cell.trim(), separator).is_some();
    match cell.trim() {
        cell if is_null_marker(cell) => None,
        _ if is_number(DecimalSeparator::Point) || is_number(DecimalSeparator::Comma) => {
            Some(CellKind::Number)
        }
        cell if is_typed_value(cell) => Some(CellKind::OtherTyped),
        _ => Some(CellKind::Text),
    }
}

/// The lowercase first word of `row` if it is a title word, and whether the cell is only a label.
fn find_title_word(row: &Row) -> Option<(String, bool)> {
    let cell = row.cells.first()?.to_ascii_lowercase();
    let mut words = cell.split_whitespace();
    let first_word = words.next().filter(|word| TITLE_WORDS.contains(word))?;
    let is_label = words.all(|word| TITLE_WORDS.contains(&word) || LABEL_WORDS.contains(&word));
    Some((first_word.to_owned(), is_label))
}

/// A row above the header that could stand below it, and so need not be a title.
fn find_skipped_data<'a>(
    rows: &'a [Row],
    header_index: usize,
    table: Option<&TableDefinition>,
) -> Option<&'a Row> {
    let (skipped_rows, header) = (&rows[..header_index], &rows[header_index]);
    if skipped_rows.is_empty() {
        return None;
    }
    let data_rows = Vec::from_iter(
        rows[header_index + 1..]
            .iter()
            .filter(|row| row.count_filled_cells() > 0),
    );
    // The kind of value that a column must have, or `Text` for any.
    let get_column_kind = |index: usize| {
        let column =
            table.and_then(|table| find_column(table, &clean_name(header.cells.get(index)?)));
        let mut kinds = data_rows
            .iter()
            .filter_map(|row| classify_cell(row.cells.get(index)?));
        match column.map(|column| Category::from_type(&column.duckdb_type)) {
            Some(category) if category.is_number() => CellKind::Number,
            Some(Category::Date | Category::Timestamp { .. } | Category::Time { .. }) => {
                CellKind::OtherTyped
            }
            Some(_) => CellKind::Text,
            None => (kinds
                .next()
                .filter(|first| kinds.all(|kind| kind == *first)))
            .unwrap_or(CellKind::Text),
        }
    };
    let column_kinds = Vec::from_iter((0..header.cells.len()).map(get_column_kind));
    let mut filled_counts = Vec::from_iter(data_rows.iter().map(|row| row.count_filled_cells()));
    filled_counts.sort_unstable();
    let median_filled_count = (filled_counts.get(filled_counts.len() / 2).copied()).unwrap_or(0);
    // One cell of text is a title, unless the file has only one column.
    let min_filled_count = median_filled_count.max(header.count_filled_cells().min(2));
    // An empty row below a row marks it as a title.
    let is_separated = |index: usize| {
        (index..header_index).any(|index| {
            rows[index + 1].count_filled_cells() == 0 || rows[index + 1].line > rows[index].line + 1
        })
    };
    let data_words = Vec::from_iter(data_rows.iter().filter_map(|row| find_title_word(row)));
    let is_title = |index: usize, row: &Row| match find_title_word(row) {
        Some((word, _)) if is_separated(index) => data_words.iter().all(|other| other.0 != word),
        // Nothing tells a title that is as full as the rows from one of them.
        _ if !data_rows.is_empty() && row.count_filled_cells() >= median_filled_count => false,
        // One word beside a number, as in `Export,5`, is an ordinary row.
        _ if !row.cells[0].trim().contains(' ')
            && (row.cells.iter()).any(|cell| classify_cell(cell) == Some(CellKind::Number)) =>
        {
            false
        }
        // `created` may be a status if `printed` is one.
        Some((word, true)) => !(data_words.iter())
            .any(|(other, is_label)| *is_label && other.ends_with("ed") == word.ends_with("ed")),
        _ => false,
    };
    let is_data = |(index, row): &(usize, &Row)| {
        let kinds = row
            .cells
            .iter()
            .zip(&column_kinds)
            .filter_map(|(cell, expected)| Some((classify_cell(cell)?, *expected)));
        let filled_count = row.count_filled_cells();
        let has_typed_value = kinds.clone().any(|(kind, expected)| {
            kind != CellKind::Text && (kind == expected || data_rows.is_empty())
        });
        let is_label = row.cells[0].trim_end().ends_with(':')
            || row.cells[0].starts_with('#')
            || is_title(*index, row);
        row.cells.len() >= header.count_filled_cells()
            && filled_count > 0
            && !is_label
            && kinds.clone().all(|(kind, expected)| {
                expected == CellKind::Text
                    || kind == expected
                    || (kind != CellKind::Text && filled_count > 1)
            })
            && match is_separated(*index) {
                true => has_typed_value && filled_count >= min_filled_count.max(2),
                false => has_typed_value || filled_count >= min_filled_count,
            }
    };
    skipped_rows
        .iter()
        .enumerate()
        .find(is_data)
        .map(|(_, row)| row)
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
