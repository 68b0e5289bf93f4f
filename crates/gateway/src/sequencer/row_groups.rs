//! Sends rows to the engine in calls that end at row group boundaries. The engine compresses the
//! row groups of one call in parallel, and starts a new row group after such a call.

use std::collections::VecDeque;

use arrow::array::RecordBatch;
use futures::TryStreamExt;
use futures::stream::BoxStream;
use tokio::sync::Semaphore;

use super::record::get_batch_bytes;
use super::{Result, SequencerError};
use crate::engine::{EngineConnection, EngineErrorKind, TableName};

/// DuckDB compresses a transaction of at least this many rows at once, outside the checkpoint,
/// and writes it to blocks instead of the WAL.
pub const ROW_GROUP_ROWS: u64 = 122_880;
const CALL_BYTES: usize = 32 << 20;
const LARGE_CALL_BYTES: usize = 160 << 20;
/// The most writers that use `LARGE_CALL_BYTES` at once.
const MAX_LARGE_WRITERS: usize = 4;

pub struct RowGroupWriter {
    large_writer_permits: Semaphore,
}

impl Default for RowGroupWriter {
    fn default() -> Self {
        Self {
            large_writer_permits: Semaphore::new(MAX_LARGE_WRITERS),
        }
    }
}

impl RowGroupWriter {
    /// The transaction has inserted `inserted_row_count` rows into `table` already.
    pub async fn append(
        &self,
        connection: &mut dyn EngineConnection,
        table: &TableName,
        mut inserted_row_count: u64,
        mut chunks: BoxStream<'_, Result<Vec<RecordBatch>>>,
    ) -> Result<()> {
        let mut buffer = RowBuffer::default();
        let (mut permit, mut has_ended) = (None, false);
        loop {
            while !has_ended {
                if buffer.size_bytes >= CALL_BYTES {
                    permit = permit.or_else(|| self.large_writer_permits.try_acquire().ok());
                    if permit.is_none() || buffer.size_bytes >= LARGE_CALL_BYTES {
                        break;
                    }
                }
                match chunks.try_next().await? {
                    Some(batches) => batches.into_iter().for_each(|batch| buffer.push(batch)),
                    None => has_ended = true,
                }
            }
            if buffer.batches.is_empty() {
                return Ok(());
            }
            let row_count = match inserted_row_count % ROW_GROUP_ROWS {
                0 if has_ended || buffer.row_count < ROW_GROUP_ROWS => buffer.row_count,
                0 => buffer.row_count - buffer.row_count % ROW_GROUP_ROWS,
                filled_count => buffer.row_count.min(ROW_GROUP_ROWS - filled_count),
            };
            let result = connection.append(table, buffer.take(row_count)).await;
            result.map_err(|error| match error.kind {
                EngineErrorKind::NotFound => SequencerError::Conflict(error.message),
                _ => error.into(),
            })?;
            inserted_row_count += row_count;
        }
    }
}

#[derive(Default)]
struct RowBuffer {
    /// With the size of each.
    batches: VecDeque<(RecordBatch, usize)>,
    row_count: u64,
    size_bytes: usize,
}

impl RowBuffer {
    fn push(&mut self, batch: RecordBatch) {
        let size_bytes = get_batch_bytes(&batch);
        self.row_count += batch.num_rows() as u64;
        self.size_bytes += size_bytes;
        self.batches.push_back((batch, size_bytes));
    }

    /// Removes the first `row_count` rows, and the empty batches that follow them.
    fn take(&mut self, row_count: u64) -> Vec<RecordBatch> {
        self.row_count -= row_count;
        let (mut taken, mut missing_count) = (Vec::new(), row_count as usize);
        while let Some((batch, _)) = self.batches.front_mut() {
            if batch.num_rows() > missing_count {
                taken.extend((missing_count > 0).then(|| batch.slice(0, missing_count)));
                *batch = batch.slice(missing_count, batch.num_rows() - missing_count);
                break;
            }
            let (batch, size_bytes) = self.batches.pop_front().expect("it has a front");
            missing_count -= batch.num_rows();
            self.size_bytes -= size_bytes;
            taken.push(batch);
        }
        taken
    }
}
