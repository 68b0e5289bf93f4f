//! Detects that one of the last rows of a CSV file holds the sums of the rows above it.

use std::collections::BTreeMap;

use arrow::array::{AsArray, RecordBatch};
use pagelayer_engine_protocol::files::DecimalSeparator;
use pagelayer_engine_protocol::types::EngineResult;

use super::Batches;
use super::numbers::parse_number;
use super::profile::is_null_marker;

const LABELS: [&str; 14] = [
    "total",
    "totals",
    "subtotal",
    "sum",
    "summe",
    "gesamt",
    "gesamtsumme",
    "gesamtergebnis",
    "insgesamt",
    "totaal",
    "totale",
    "totalt",
    "suma",
    "somme",
];
/// The sum of fewer rows is too often a coincidence: with a label, and without one.
const MIN_LABELED_ROW_COUNT: usize = 2;
const MIN_UNLABELED_ROW_COUNT: usize = 3;
/// The most that the rounding of the summands may change a total, relative to it.
const MAX_ROUNDING_ERROR: f64 = 0.01;
/// The values, and three levels of subtotals.
const MAX_LEVEL_COUNT: usize = 4;

/// A batch of one row, and the number of that row.
pub type NumberedRow = (RecordBatch, usize);
/// A column's index in the batches, and its separator.
type NumberColumn = (usize, DecimalSeparator);

/// The numbers of a column, with the possible total.
#[derive(Clone, Default)]
struct Summary {
    sum: f64,
    nonzero_count: usize,
    /// The most decimal places.
    scale: usize,
    last_number: Option<f64>,
    /// Whether a number is not the previous one plus 1, as it is in a column of row numbers.
    has_gap: bool,
    /// The sum and the count of the numbers since the last subtotal.
    group: (f64, usize),
    /// The sum of the numbers that are the sum of their group, if there is one.
    subtotal_sum: Option<f64>,
    /// The first number other than zero.
    first_number: Option<f64>,
    /// Whether the first numbers may be a group with a subtotal, above or below them.
    may_start_with_group: bool,
}

fn is_label(text: &str) -> bool {
    let max_word_count = if text.split_whitespace().count() <= 2 {
        usize::MAX
    } else {
        1
    };
    let words = text.split(|character: char| !character.is_alphabetic());
    (words.take(max_word_count))
        .any(|word| LABELS.iter().any(|label| word.eq_ignore_ascii_case(label)))
}

/// Also true of a subtotal's label, such as `North America Total` or `Zwischensumme`.
fn has_label_word(text: &str) -> bool {
    let text = text.to_lowercase();
    (text.split(|character: char| !character.is_alphabetic())).any(|word| {
        word == "sum"
            || LABELS
                .iter()
                .any(|label| *label != "sum" && word.ends_with(label))
    })
}

/// Returns the number, and its count of decimal places.
fn parse_float(text: &str, separator: DecimalSeparator) -> Option<(f64, usize)> {
    let (number, mut output) = (parse_number(text.trim(), separator)?, String::new());
    number.write_to(&mut output);
    Some((output.parse().ok()?, number.fraction.map_or(0, str::len)))
}

impl Summary {
    fn add_number(&mut self, number: f64, scale: usize) {
        if number != 0.0 {
            let is_near =
                |sum: f64, total: f64| (sum - total).abs() <= total.abs() * MAX_ROUNDING_ERROR;
            let first = *self.first_number.get_or_insert(number);
            self.may_start_with_group |= is_near(self.sum, number)
                || (1..MAX_LEVEL_COUNT)
                    .any(|factor| is_near(self.sum + number - first, factor as f64 * first));
        }
        self.sum += number;
        self.nonzero_count += usize::from(number != 0.0);
        self.scale = self.scale.max(scale);
        let (group_sum, group_count) = self.group;
        let is_subtotal = group_count >= MIN_LABELED_ROW_COUNT
            && number != 0.0
            && (group_sum - number).abs() <= number.abs() * 1e-6;
        self.group = match is_subtotal {
            true => (0.0, 0),
            false => (group_sum + number, group_count + 1),
        };
        if is_subtotal {
            *self.subtotal_sum.get_or_insert(0.0) += number;
        }
        let previous = self.last_number.replace(number);
        self.has_gap |= previous.is_some_and(|previous| previous + 1.0 != number);
    }
}

/// A row that has the form of a total.
struct Candidate {
    /// Each number, after the index of its column in `number_columns`.
    totals: Vec<(usize, f64)>,
    label_index: Option<usize>,
}

impl Candidate {
    /// Only the last row with numbers may lack a label.
    fn from_row(
        (row, _): &NumberedRow,
        number_columns: &[NumberColumn],
        is_last: bool,
    ) -> Option<Self> {
        let cells =
            (row.columns().iter()).map(|array| array.as_string::<i32>().iter().next().flatten());
        let cells = Vec::from_iter(cells.map(|cell| cell.unwrap_or_default().trim()));
        let totals = (number_columns.iter().enumerate()).filter_map(
            |(number_index, &(index, separator))| {
                Some((number_index, parse_float(cells[index], separator)?.0))
            },
        );
        let totals = Vec::from_iter(totals);
        let label_index = cells.iter().position(|cell| is_label(cell));
        let has_only_numbers = cells[0].is_empty()
            && cells.iter().filter(|cell| !cell.is_empty()).count() == totals.len();
        (!totals.is_empty() && (label_index.is_some() || (is_last && has_only_numbers))).then_some(
            Self {
                totals,
                label_index,
            },
        )
    }
}

/// What the rows up to a candidate hold, including its own.
struct Sums<'a> {
    number_columns: &'a [NumberColumn],
    /// By the index in `number_columns`.
    summaries: BTreeMap<usize, Summary>,
    /// By column index, the number of cells that are empty or have the word of a total.
    label_counts: BTreeMap<usize, usize>,
    /// In the first column.
    empty_label_count: usize,
}

impl Sums<'_> {
    fn add_rows(&mut self, batch: &RecordBatch) {
        for (index, label_count) in &mut self.label_counts {
            let labels = batch.column(*index).as_string::<i32>().iter();
            *label_count += labels
                .filter(|label| {
                    label.is_none_or(|label| label.trim().is_empty() || has_label_word(label))
                })
                .count();
        }
        let labels = batch.column(0).as_string::<i32>().iter();
        self.empty_label_count += labels
            .filter(|label| label.is_none_or(|label| label.trim().is_empty()))
            .count();
        for (number_index, summary) in &mut self.summaries {
            let (index, separator) = self.number_columns[*number_index];
            let texts = batch.column(index).as_string::<i32>().iter().flatten();
            for (number, scale) in texts.filter_map(|text| parse_float(text, separator)) {
                summary.add_number(number, scale);
            }
        }
    }

    fn is_total(&self, candidate: &Candidate, (number_index, total): (usize, f64)) -> bool {
        let (summary, has_label) = (
            &self.summaries[&number_index],
            candidate.label_index.is_some(),
        );
        let is_row_number = !summary.has_gap
            && (candidate.totals.len() > 1
                || Some(self.number_columns[number_index].0) < candidate.label_index);
        let min_row_count = match has_label {
            true => MIN_LABELED_ROW_COUNT,
            false => MIN_UNLABELED_ROW_COUNT,
        };
        if summary.nonzero_count <= min_row_count || total == 0.0 || is_row_number {
            return false;
        }
        // A spreadsheet sums the values before it rounds each to the last decimal place.
        let rounding_error = match has_label && summary.scale > 0 {
            true => summary.nonzero_count as f64 * 0.5 * 0.1_f64.powi(summary.scale as i32),
            false => 0.0,
        };
        let tolerance =
            (rounding_error.min(total.abs() * MAX_ROUNDING_ERROR)).max(total.abs() * 1e-6);
        let is_multiple =
            |sum: f64, factor: usize| (sum - factor as f64 * total).abs() <= tolerance;
        let Some(label_index) = candidate.label_index else {
            return is_multiple(summary.sum - total, 1);
        };
        // The values and each level of subtotals sum to the total, and need two rows each.
        let has_subtotals = self.label_counts[&label_index] > 1
            || self.empty_label_count > 1
            || summary.subtotal_sum.is_some();
        let max_level_count = match has_subtotals || summary.may_start_with_group {
            true => MAX_LEVEL_COUNT,
            false => 1,
        };
        let level_count = ((summary.nonzero_count - 1) / MIN_LABELED_ROW_COUNT)
            .clamp(1 + usize::from(has_subtotals), max_level_count);
        (1..=level_count).any(|factor| is_multiple(summary.sum - total, factor))
            // Only some groups may have a subtotal.
            || (summary.subtotal_sum).is_some_and(|sum| is_multiple(summary.sum - sum - total, 1))
    }

    /// Returns the index in `number_columns` of a total in `candidate`.
    fn find_total(&self, candidate: &Candidate) -> Option<usize> {
        let mut totals = candidate.totals.iter().copied();
        let is_total = |total| self.is_total(candidate, total);
        if candidate.label_index.is_none()
            && !(self.empty_label_count == 1 && totals.clone().all(is_total))
        {
            return None;
        }
        Some(totals.find(|total| is_total(*total))?.0)
    }
}

/// Returns the last of `last_rows` that has a total, and that column's index in `number_columns`.
pub fn find_total<'a>(
    last_rows: &'a [NumberedRow],
    number_columns: &[NumberColumn],
    read_batches: impl FnOnce() -> EngineResult<Batches>,
) -> EngineResult<Option<(&'a NumberedRow, usize)>> {
    let has_number = |(row, _): &NumberedRow| {
        number_columns.iter().any(|(index, _)| {
            let mut texts = row.column(*index).as_string::<i32>().iter().flatten();
            texts.any(|text| !is_null_marker(text.trim()))
        })
    };
    let last_index = last_rows.iter().rposition(has_number);
    let candidates = Vec::from_iter(last_rows.iter().enumerate().filter_map(|(index, row)| {
        let candidate = Candidate::from_row(row, number_columns, Some(index) == last_index)?;
        // A label that a later row repeats is a category, such as the total of each day.
        let is_repeated = candidate.label_index.is_some_and(|column_index| {
            (last_rows[index + 1..].iter()).any(|later_row| {
                has_number(later_row)
                    && later_row.0.column(column_index) == row.0.column(column_index)
            })
        });
        (!is_repeated).then_some((row, candidate))
    }));
    if candidates.is_empty() {
        return Ok(None);
    }
    let mut sums = Sums {
        number_columns,
        summaries: (candidates.iter())
            .flat_map(|(_, candidate)| &candidate.totals)
            .map(|(number_index, _)| (*number_index, Summary::default()))
            .collect(),
        label_counts: (candidates.iter())
            .filter_map(|(_, candidate)| Some((candidate.label_index?, 0)))
            .collect(),
        empty_label_count: 0,
    };
    let (mut candidates, mut row_count) = (candidates.into_iter().peekable(), 0);
    let mut total = None;
    for batch in read_batches()? {
        let mut batch = batch?;
        while let Some((row, candidate)) =
            candidates.next_if(|((_, row_number), _)| *row_number <= row_count + batch.num_rows())
        {
            let length = row.1 - row_count;
            sums.add_rows(&batch.slice(0, length));
            (batch, row_count) = (batch.slice(length, batch.num_rows() - length), row.1);
            total = (sums.find_total(&candidate).map(|index| (row, index))).or(total);
        }
        sums.add_rows(&batch);
        row_count += batch.num_rows();
    }
    Ok(total)
}
