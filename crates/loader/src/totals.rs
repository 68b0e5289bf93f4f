//! Detects that the last row with numbers in a CSV file holds the sums of the rows above it.

use arrow::array::{AsArray, RecordBatch};
use pagelayer_engine_protocol::files::DecimalSeparator;
use pagelayer_engine_protocol::types::EngineResult;

use super::Batches;
use super::numbers::parse_number;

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
    /// Whether a number is the sum of its group.
    has_subtotal: bool,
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

/// Returns the index in `number_columns` of a column whose value in `last_row` is a total.
/// `number_columns` are the indexes in the batches, with their separators.
pub fn find_total(
    last_row: &RecordBatch,
    number_columns: &[(usize, DecimalSeparator)],
    read_batches: impl FnOnce() -> EngineResult<Batches>,
) -> EngineResult<Option<usize>> {
    let cells =
        (last_row.columns().iter()).map(|array| array.as_string::<i32>().iter().next().flatten());
    let cells = Vec::from_iter(cells.map(|cell| cell.unwrap_or_default().trim()));
    let totals =
        number_columns
            .iter()
            .enumerate()
            .filter_map(|(number_index, &(index, separator))| {
                Some((number_index, parse_float(cells[index], separator)?.0))
            });
    let totals = Vec::from_iter(totals);
    let label_index = cells.iter().position(|cell| is_label(cell));
    let has_label = label_index.is_some();
    let has_only_numbers =
        cells[0].is_empty() && cells.iter().filter(|cell| !cell.is_empty()).count() == totals.len();
    if totals.is_empty() || !(has_label || has_only_numbers) {
        return Ok(None);
    }
    let (mut sums, mut empty_label_count) = (vec![Summary::default(); totals.len()], 0);
    let mut label_count = 0;
    for batch in read_batches()? {
        let batch = batch?;
        if let Some(index) = label_index {
            let labels = batch.column(index).as_string::<i32>().iter();
            label_count += labels
                .filter(|label| {
                    label.is_none_or(|label| label.trim().is_empty() || has_label_word(label))
                })
                .count();
        }
        let labels = batch.column(0).as_string::<i32>().iter();
        empty_label_count += labels
            .filter(|label| label.is_none_or(|label| label.trim().is_empty()))
            .count();
        for ((number_index, _), summary) in totals.iter().zip(&mut sums) {
            let (index, separator) = number_columns[*number_index];
            let texts = batch.column(index).as_string::<i32>().iter().flatten();
            for (number, scale) in texts.filter_map(|text| parse_float(text, separator)) {
                summary.sum += number;
                summary.nonzero_count += usize::from(number != 0.0);
                summary.scale = summary.scale.max(scale);
                let (group_sum, group_count) = summary.group;
                let is_subtotal = group_count >= MIN_LABELED_ROW_COUNT
                    && number != 0.0
                    && (group_sum - number).abs() <= number.abs() * 1e-6;
                summary.has_subtotal |= is_subtotal;
                summary.group = match is_subtotal {
                    true => (0.0, 0),
                    false => (group_sum + number, group_count + 1),
                };
                let previous = summary.last_number.replace(number);
                summary.has_gap |= previous.is_some_and(|previous| previous + 1.0 != number);
            }
        }
    }
    let min_row_count = if has_label {
        MIN_LABELED_ROW_COUNT
    } else {
        MIN_UNLABELED_ROW_COUNT
    };
    let is_total = |((number_index, total), summary): &(&(usize, f64), &Summary)| {
        // Subtotals add the values once more.
        let factors: &[f64] =
            if label_count > 1 || (has_label && (empty_label_count > 1 || summary.has_subtotal)) {
                &[2.0, 3.0]
            } else {
                &[2.0]
            };
        let is_row_number = !summary.has_gap
            && (totals.len() > 1 || Some(number_columns[*number_index].0) < label_index);
        // A spreadsheet sums the values before it rounds each to the last decimal place.
        let rounding_error = match has_label && summary.scale > 0 {
            true => summary.nonzero_count as f64 * 0.5 * 0.1_f64.powi(summary.scale as i32),
            false => 0.0,
        };
        let tolerance =
            (rounding_error.min(total.abs() * MAX_ROUNDING_ERROR)).max(total.abs() * 1e-6);
        summary.nonzero_count > min_row_count
            && *total != 0.0
            && !is_row_number
            && (factors.iter()).any(|factor| (summary.sum - factor * total).abs() <= tolerance)
    };
    let mut candidates = totals.iter().zip(&sums);
    let is_unlabeled_total =
        empty_label_count == 1 && candidates.clone().all(|candidate| is_total(&candidate));
    let total = candidates
        .find(is_total)
        .filter(|_| has_label || is_unlabeled_total);
    Ok(total.map(|((number_index, _), _)| *number_index))
}
