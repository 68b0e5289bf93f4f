//! Detects the rows of a CSV file that two stray quotes have merged into one value.

use arrow::array::AsArray;

use super::NumberedBatch;
use super::profile::{is_null_marker, is_typed_value};

/// Prose with more lines hardly has the delimiters of a row in each.
const MAX_PROSE_LINE_COUNT: usize = 3;

/// The first value that is the text between two stray quotes in one column, and its row number.
pub fn find_merged_rows(
    (batch, preceding_row_count): &NumberedBatch,
    column_index: usize,
    delimiter: u8,
) -> Option<(&str, usize)> {
    let (column_count, values) = (
        batch.num_columns(),
        batch.column(column_index).as_string::<i32>(),
    );
    if !b"\r\n"
        .iter()
        .any(|byte| values.value_data().contains(byte))
    {
        return None;
    }
    let is_merged = |text: &str, row_index: usize| {
        if column_count == 1 {
            return text.trim().contains(['\r', '\n']);
        }
        let delimiter_count = text.bytes().filter(|byte| *byte == delimiter).count();
        if delimiter_count == 0
            || !delimiter_count.is_multiple_of(column_count - 1)
            || !text.contains(['\r', '\n'])
        {
            return false;
        }
        if !b",;".contains(&delimiter) {
            return true;
        }
        // Prose has these delimiters too, so each line must be a whole row with the same types.
        let delimiter = char::from(delimiter);
        let fields =
            (batch.columns().iter()).map(|column| column.as_string::<i32>().value(row_index));
        let row =
            Vec::from_iter(
                fields
                    .enumerate()
                    .map(|(index, field)| match index == column_index {
                        true => field.to_owned(),
                        false => field.replace(delimiter, ""),
                    }),
            )
            .join(&delimiter.to_string());
        let lines = row.split(['\r', '\n']).filter(|line| !line.is_empty());
        let lines =
            Vec::from_iter(lines.map(|line| Vec::from_iter(line.split(delimiter).map(str::trim))));
        if lines.iter().any(|line| line.len() != column_count) {
            return false;
        }
        // For each other column, the numbers of its typed cells and of all its cells.
        let mut counts = (0..column_count)
            .filter(|index| *index != column_index)
            .map(|index| {
                let cells = lines
                    .iter()
                    .map(|line| line[index])
                    .filter(|cell| !is_null_marker(cell));
                (
                    cells.clone().filter(|cell| is_typed_value(cell)).count(),
                    cells.count(),
                )
            });
        // A column may mix types, as postal codes do, so other evidence suffices too.
        let has_typed_keys = column_index > 0 && lines.iter().all(|line| is_typed_value(line[0]));
        lines.len() > MAX_PROSE_LINE_COUNT
            || has_typed_keys
            || (lines.len() > 2 && counts.clone().any(|(typed_count, _)| typed_count > 1))
            || counts.all(|(typed_count, count)| typed_count == 0 || typed_count == count)
    };
    (values.iter().enumerate()).find_map(|(index, text)| {
        Some((
            text.filter(|text| is_merged(text, index))?,
            preceding_row_count + index + 1,
        ))
    })
}
