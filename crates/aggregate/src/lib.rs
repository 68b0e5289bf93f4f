//! Groups rows and merges aggregate states, for the shared scan and for the merge of cells.
//!
//! - I27: it only codes, counts, adds and compares values that DuckDB has computed. An overflow or
//!   an unknown type is an error, after which the caller runs SQL.
//! - Keys are equal as in DuckDB's GROUP BY, and states are ordered as in its `min` and `max`.

mod arrays;
mod ascending;
mod attributes;
mod cubes;
mod dictionary;
mod error;
mod groups;
mod packing;
mod states;
mod times;

use arrow::array::{RecordBatch, RecordBatchOptions};

pub use arrays::{ColumnBuilder, measure_values, take_rows};
pub use attributes::{Attribute, Codes};
pub use cubes::{Aggregation, Measure, Outcome, ScannedRows, State, check_scan_size};
pub use dictionary::{Dictionary, Equality};
pub use error::{AggregateError, Result};
pub use groups::{Groups, KeyBuilder, group_rows};
pub use states::{MergeFunction, TextOrder, convert_states, merge_states};
pub use times::{
    GRANULAR_TIMES, MINUTE_SECONDS, Span, SpanDictionary, get_granule, unite_granules,
};

/// Returns one row for each distinct key, in the order of first occurrence. The last columns of
/// `rows` are the states of `functions`, and all others are keys.
pub fn merge_rows(rows: &RecordBatch, functions: &[MergeFunction]) -> Result<RecordBatch> {
    let (keys, states) = (rows.columns()).split_at(rows.num_columns() - functions.len());
    let groups = group_rows(keys, rows.num_rows())?;
    let group_count = groups.first_rows.len();
    if group_count == rows.num_rows() {
        return Ok(rows.clone());
    }
    let keys = keys.iter().map(|key| take_rows(key, &groups.first_rows));
    let states = states.iter().zip(functions).map(|(column, function)| {
        let merged = merge_states(function, column, &groups.ids, group_count)?;
        convert_states(&merged, column.data_type())
    });
    let columns = Result::from_iter(keys.chain(states))?;
    let options = RecordBatchOptions::new().with_row_count(Some(group_count));
    Ok(RecordBatch::try_new_with_options(
        rows.schema(),
        columns,
        &options,
    )?)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use arrow::array::{ArrayRef, Int32Array, Int64Array, StringArray};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    type Row = ((Option<i64>, Option<String>), [Option<i32>; 2]);

    fn create_batch(rows: &[Row]) -> RecordBatch {
        let get_states = |index: usize| Int32Array::from_iter(rows.iter().map(|row| row.1[index]));
        let columns: [ArrayRef; 4] = [
            Arc::new(Int64Array::from_iter(rows.iter().map(|row| row.0.0))),
            Arc::new(StringArray::from_iter(
                rows.iter().map(|row| row.0.1.clone()),
            )),
            Arc::new(get_states(0)),
            Arc::new(get_states(1)),
        ];
        RecordBatch::try_from_iter_with_nullable(columns.map(|column| ("", column, true))).unwrap()
    }

    fn generate_rows() -> impl Strategy<Value = Vec<Row>> {
        use prop::option::of;
        let number = prop_oneof![-2..2i64, Just(i64::MIN), Just(1 << 40)];
        let text = "(|\0|0123456789abcde)(|\0|f)";
        let states = [of(-9..9i32), of(-9..9i32)];
        prop::collection::vec(((of(number), of(text)), states), 0..200)
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]
        #[test]
        fn merged_rows_match_a_map(rows in generate_rows()) {
            let (mut expected, mut indexes) = (Vec::<Row>::new(), BTreeMap::new());
            for (key, [addend, candidate]) in &rows {
                let index = *indexes.entry(key).or_insert_with(|| {
                    expected.push((key.clone(), [None; 2]));
                    expected.len() - 1
                });
                let [sum, min] = &mut expected[index].1;
                *sum = sum.iter().chain(addend).copied().reduce(|left, right| left + right);
                *min = min.iter().chain(candidate).copied().min();
            }
            let functions = [MergeFunction::Sum, MergeFunction::Min(TextOrder::Bytes)];
            let actual = merge_rows(&create_batch(&rows), &functions).unwrap();
            prop_assert_eq!(actual, create_batch(&expected));
        }
    }
}
