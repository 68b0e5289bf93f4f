//! Collects the results of a task's parts.

use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::Int64Type;
use arrow::error::ArrowError;

use super::parts::Part;
use super::task::ScanError;

/// For one output.
pub const MAX_OUTPUT_BYTES: usize = 64 << 20;

pub fn convert_arrow_error(error: ArrowError) -> ScanError {
    tracing::debug!(%error, "a scan has returned unexpected columns");
    ScanError::Failed
}

/// The result of one output so far.
pub struct OutputRows {
    /// One for each finished part. The first error ends the output.
    batches: Result<Vec<RecordBatch>, ScanError>,
    pub free_row_count: usize,
    size_bytes: usize,
}

impl OutputRows {
    pub fn new(max_row_count: usize) -> Self {
        Self {
            batches: Ok(Vec::new()),
            free_row_count: max_row_count,
            size_bytes: 0,
        }
    }

    pub fn has_failed(&self) -> bool {
        self.batches.is_err()
    }

    pub fn set_error(&mut self, error: ScanError) {
        if !self.has_failed() {
            self.batches = Err(error);
        }
    }

    /// The first column of `batch` has indexes into the row groups of `part`.
    pub fn add_rows(&mut self, part: &Part, batch: RecordBatch) {
        let Ok(batches) = &mut self.batches else {
            return;
        };
        let add_batch = || {
            let free_row_count = self.free_row_count.checked_sub(batch.num_rows());
            self.free_row_count = free_row_count.ok_or(ScanError::TooManyRows)?;
            // The columns of a decoded batch share one allocation.
            let columns = batch.columns().iter().map(|column| column.to_data());
            let sizes = columns.map(|data| data.get_slice_memory_size().unwrap_or_default());
            self.size_bytes += sizes.sum::<usize>();
            if self.size_bytes > MAX_OUTPUT_BYTES {
                return Err(ScanError::TooManyRows);
            }
            batches.push(shift_indexes(batch, part.indexes.start).map_err(convert_arrow_error)?);
            Ok(())
        };
        if let Err(error) = add_batch() {
            self.batches = Err(error);
        }
    }

    /// It ignores later rows.
    pub fn finish(&mut self, part_count: usize) -> Result<RecordBatch, ScanError> {
        let batches = std::mem::replace(&mut self.batches, Err(ScanError::Failed))?;
        assert_eq!(batches.len(), part_count, "I30: each part counts once");
        concat_batches(batches[0].schema_ref(), &batches).map_err(convert_arrow_error)
    }
}

fn shift_indexes(batch: RecordBatch, offset: usize) -> Result<RecordBatch, ArrowError> {
    if offset == 0 {
        return Ok(batch);
    }
    let (schema, mut columns, _) = batch.into_parts();
    let indexes = columns[0].as_primitive::<Int64Type>();
    columns[0] = Arc::new(indexes.unary::<_, Int64Type>(|index| index + offset as i64));
    RecordBatch::try_new(schema, columns)
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};

    use super::*;

    fn create_batch(indexes: Vec<i64>) -> RecordBatch {
        RecordBatch::try_from_iter([("", Arc::new(Int64Array::from(indexes)) as ArrayRef)]).unwrap()
    }

    #[test]
    fn row_limit_and_indexes_are_those_of_the_task() {
        for (max_row_count, expected) in [
            (4, Ok(create_batch(vec![2, 3, 0, 1]))),
            (3, Err(ScanError::TooManyRows)),
        ] {
            let mut rows = OutputRows::new(max_row_count);
            for indexes in [2..4, 0..2] {
                let row_ids = Vec::new();
                rows.add_rows(&Part { indexes, row_ids }, create_batch(vec![0, 1]));
            }
            assert_eq!(rows.finish(2), expected);
        }
    }
}
