//! Detects a last row of a CSV file that holds the sums of the rows above it.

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

fn is_label(text: &str) -> bool {
    let mut words = text.split(|character: char| !character.is_alphabetic());
    words.any(|word| LABELS.iter().any(|label| word.eq_ignore_ascii_case(label)))
        && text.split_whitespace().count() <= 2
}

fn parse_float(text: &str, separator: DecimalSeparator) -> Option<f64> {
    let mut output = String::new();
    parse_number(text.trim(), separator)?.write_to(&mut output);
    output.parse().ok()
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
                Some((number_index, parse_float(cells[index], separator)?))
            });
    let totals = Vec::from_iter(totals);
    let has_label = cells.iter().any(|cell| is_label(cell));
    let has_only_numbers =
        cells[0].is_empty() && cells.iter().filter(|cell| !cell.is_empty()).count() == totals.len();
    if totals.is_empty() || !(has_label || has_only_numbers) {
        return Ok(None);
    }
    // For each total, the sum and the count of its column's numbers other than 0, itself included.
    let (mut sums, mut empty_label_count) = (vec![(0.0, 0); totals.len()], 0);
    for batch in read_batches()? {
        let batch = batch?;
        let labels = batch.column(0).as_string::<i32>().iter();
        empty_label_count += labels
            .filter(|label| label.is_none_or(|label| label.trim().is_empty()))
            .count();
        for ((number_index, _), (sum, count)) in totals.iter().zip(&mut sums) {
            let (index, separator) = number_columns[*number_index];
            let texts = batch.column(index).as_string::<i32>().iter().flatten();
            for number in texts.filter_map(|text| parse_float(text, separator)) {
                *sum += number;
                *count += usize::from(number != 0.0);
            }
        }
    }
    let min_row_count = if has_label {
        MIN_LABELED_ROW_COUNT
    } else {
        MIN_UNLABELED_ROW_COUNT
    };
    let is_total = |((_, total), (sum, count)): &(&(usize, f64), &(f64, usize))| {
        // Subtotals add the values once more.
        let factors: &[f64] = if has_label { &[2.0, 3.0] } else { &[2.0] };
        *count > min_row_count
            && *total != 0.0
            && factors
                .iter()
                .any(|factor| (sum - factor * total).abs() <= total.abs() * 1e-6)
    };
    let mut candidates = totals.iter().zip(&sums);
    let is_unlabeled_total =
        empty_label_count == 1 && candidates.clone().all(|candidate| is_total(&candidate));
    let total = candidates
        .find(is_total)
        .filter(|_| has_label || is_unlabeled_total);
    Ok(total.map(|((number_index, _), _)| *number_index))
}
