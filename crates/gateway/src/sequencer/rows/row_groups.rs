//! Sends rows to the engine in calls that end at row group boundaries. The engine compresses the
//! row groups of one call in parallel, and starts a new row group after such a call.

use std::collections::VecDeque;

use arrow::array::RecordBatch;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::{Semaphore, SemaphorePermit};

use super::decoded_size::get_expanded_bytes;
use crate::engine::{EngineConnection, EngineErrorKind, TableName};
use crate::sequencer::error::{Result, SequencerError};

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

type Chunks<'a> = BoxStream<'a, Result<Vec<RecordBatch>>>;

impl RowGroupWriter {
    /// The transaction has inserted `inserted_row_count` rows into `table` already.
    pub async fn append(
        &self,
        connection: &mut dyn EngineConnection,
        table: &TableName,
        inserted_row_count: u64,
        chunks: Chunks<'_>,
    ) -> Result<()> {
        let mut read_result = Ok(());
        let splitter = self.split_into_calls(chunks, usize::MAX);
        let state = (splitter, inserted_row_count, &mut read_result);
        let calls = stream::unfold(state, |(mut splitter, row_count, read_result)| async move {
            let batches = splitter.take_rows(row_count).await;
            let batches = batches.map_err(|error| *read_result = Err(error)).ok()??;
            let call_row_count: usize = batches.iter().map(RecordBatch::num_rows).sum();
            let state = (splitter, row_count + call_row_count as u64, read_result);
            Some((batches, state))
        });
        let result = connection.append_each(table, calls.boxed()).await;
        result.map_err(|error| match error.kind {
            EngineErrorKind::NotFound => SequencerError::Conflict(error.message),
            _ => error.into(),
        })?;
        read_result
    }

    /// A call ends at the latest with the batch that exceeds `max_bytes`.
    pub fn split_into_calls<'a>(
        &'a self,
        chunks: Chunks<'a>,
        max_bytes: usize,
    ) -> CallSplitter<'a> {
        CallSplitter {
            large_writer_permits: &self.large_writer_permits,
            permit: None,
            batches: chunks
                .map_ok(|batches| stream::iter(batches).map(Ok))
                .try_flatten()
                .boxed(),
            max_bytes,
            max_row_count: u64::MAX,
            has_ended: false,
            buffer: RowBuffer::default(),
        }
    }
}

pub struct CallSplitter<'a> {
    large_writer_permits: &'a Semaphore,
    permit: Option<SemaphorePermit<'a>>,
    batches: BoxStream<'a, Result<RecordBatch>>,
    max_bytes: usize,
    /// Of one call. A multiple of `ROW_GROUP_ROWS`, or unlimited.
    pub max_row_count: u64,
    has_ended: bool,
    buffer: RowBuffer,
}

impl CallSplitter<'_> {
    /// The rows of the next call in a transaction that has inserted `inserted_row_count` rows.
    pub async fn take_rows(&mut self, inserted_row_count: u64) -> Result<Option<Vec<RecordBatch>>> {
        let buffer = &mut self.buffer;
        while !self.has_ended && buffer.size_bytes <= self.max_bytes {
            if buffer.size_bytes >= CALL_BYTES {
                if self.permit.is_none() {
                    self.permit = self.large_writer_permits.try_acquire().ok();
                }
                if self.permit.is_none() || buffer.size_bytes >= LARGE_CALL_BYTES {
                    break;
                }
            }
            match self.batches.try_next().await? {
                Some(batch) => buffer.push(batch),
                None => self.has_ended = true,
            }
        }
        if buffer.batches.is_empty() {
            return Ok(None);
        }
        let row_count = match inserted_row_count % ROW_GROUP_ROWS {
            0 if self.has_ended || buffer.row_count < ROW_GROUP_ROWS => buffer.row_count,
            0 => buffer.row_count - buffer.row_count % ROW_GROUP_ROWS,
            filled_count => buffer.row_count.min(ROW_GROUP_ROWS - filled_count),
        };
        Ok(Some(buffer.take(row_count.min(self.max_row_count))))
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
        let size_bytes = get_expanded_bytes(&batch);
        self.row_count += batch.num_rows() as u64;
        self.size_bytes += size_bytes;
        self.batches.push_back((batch, size_bytes));
    }

    /// Removes the first `row_count` rows, and the empty batches that follow them.
    fn take(&mut self, row_count: u64) -> Vec<RecordBatch> {
        self.row_count -= row_count;
        let (mut taken, mut missing_count) = (Vec::new(), row_count as usize);
        while let Some((batch, size_bytes)) = self.batches.front_mut() {
            if batch.num_rows() > missing_count {
                let taken_bytes = *size_bytes / batch.num_rows() * missing_count;
                *size_bytes -= taken_bytes;
                self.size_bytes -= taken_bytes;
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
