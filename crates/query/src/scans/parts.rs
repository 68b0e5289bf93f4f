//! Divides a task into the parts that one statement scans, and unites their results.
//!
//! I30: each of a task's row groups is in exactly one part.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{Field, Int64Type, Schema};
use arrow::error::ArrowError;
use pagelayer_duckdb_format::RowGroupLayout;

use super::task::ScanError;

/// Four full row groups. It bounds a statement's memory, and the wait of a more urgent one.
const MAX_PART_ROW_COUNT: u64 = 500_000;
const MAX_PART_ROW_GROUP_COUNT: usize = 64;

/// Adjacent row groups of a task.
#[derive(Debug, PartialEq, Eq)]
pub struct Part {
    /// Into the task's row groups.
    pub indexes: Range<usize>,
    /// One range for each row group.
    pub row_ids: Vec<Range<u64>>,
}

impl Part {
    pub fn count_rows(&self) -> u64 {
        self.row_ids.iter().map(|ids| ids.end - ids.start).sum()
    }
}

pub fn list_parts(layouts: &[RowGroupLayout], row_groups: &[usize]) -> Vec<Part> {
    let mut parts = Vec::<Part>::new();
    for (index, &row_group) in row_groups.iter().enumerate() {
        let layout = &layouts[row_group];
        let row_ids = layout.first_row_id..layout.first_row_id + layout.row_count;
        match parts.last_mut() {
            Some(part)
                if row_groups[index - 1] + 1 == row_group
                    && part.row_ids.len() < MAX_PART_ROW_GROUP_COUNT
                    && part.count_rows() + layout.row_count <= MAX_PART_ROW_COUNT =>
            {
                part.indexes.end += 1;
                part.row_ids.push(row_ids);
            }
            _ => parts.push(Part {
                indexes: index..index + 1,
                row_ids: vec![row_ids],
            }),
        }
    }
    parts
}

pub fn convert_arrow_error(error: ArrowError) -> ScanError {
    tracing::debug!(%error, "a scan has returned unexpected columns");
    ScanError::Failed
}

/// DuckDB names a column by its whole expression, so its schema is larger than most results.
pub fn create_batch<'a>(
    columns: impl IntoIterator<Item = (&'a Field, ArrayRef)>,
) -> Result<RecordBatch, ArrowError> {
    let (fields, columns): (Vec<_>, _) = (columns.into_iter())
        .map(|(field, column)| {
            let unnamed = Field::new("", column.data_type().clone(), true);
            (unnamed.with_metadata(field.metadata().clone()), column)
        })
        .unzip();
    RecordBatch::try_new(Arc::new(Schema::new(fields)), columns)
}

/// The first column of each batch has indexes into the row groups of its part.
pub fn concatenate_results(
    parts: &[Part],
    batches: Vec<RecordBatch>,
) -> Result<RecordBatch, ArrowError> {
    if let [batch] = &*batches {
        return Ok(batch.clone());
    }
    let shift_indexes = |(part, batch): (&Part, RecordBatch)| {
        let (schema, mut columns, _) = batch.into_parts();
        let indexes = columns[0].as_primitive::<Int64Type>();
        let offset = part.indexes.start as i64;
        columns[0] = Arc::new(indexes.unary::<_, Int64Type>(|index| index + offset));
        RecordBatch::try_new(schema, columns)
    };
    let batches: Vec<_> = Result::from_iter(parts.iter().zip(batches).map(shift_indexes))?;
    concat_batches(batches[0].schema_ref(), &batches)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn part_ends_at_a_gap_and_at_its_row_limit() {
        let layouts = Vec::from_iter((0..8).map(|index| RowGroupLayout {
            first_row_id: index * MAX_PART_ROW_COUNT,
            row_count: MAX_PART_ROW_COUNT / 2,
            fingerprint: Default::default(),
        }));
        let parts = list_parts(&layouts, &[0, 2, 3, 4, 5, 7]);
        let indexes = Vec::from_iter(parts.iter().map(|part| part.indexes.clone()));
        assert_eq!(indexes, [0..1, 1..3, 3..5, 5..6]);
        assert_eq!(parts[1].row_ids[1].start, layouts[3].first_row_id);
    }
}
