//! Delivers results at their clients' pace, within a memory budget and a disk budget (I23).
//!
//! - A query that is open in its engine holds an execution slot, or is charged `OPEN_QUERY_BYTES`.
//! - Each batch is charged until the client asks for the next. That includes a cached one, which
//!   may be evicted, or be a copy from another service.
//! - A stream ends without an error only after the result's last row.

pub(super) mod budget;
mod spool;

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::{StreamExt, stream};
use pagelayer_engine_client::get_batch_bytes;
use pagelayer_frontend::{BatchStream, RequestError, Result, Rows};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use self::budget::{Budget, Charge};
use self::spool::{Spool, SpoolDirectory, SpooledBatch};
use super::statement::Statement;
use crate::execute::{Execution, Output};
use crate::options::Options;
use crate::registry::{Activity, ActivityState};

/// A complete result up to this size is no larger than its connection's buffers, and is not charged.
const MAX_UNCHARGED_BYTES: usize = 128 << 10;
/// What DuckDB holds outside its memory limit for a query whose rows are not being fetched.
const OPEN_QUERY_BYTES: u64 = 32 << 20;
/// How far a result is fetched ahead of its client without spooling.
const READ_AHEAD_BYTES: usize = 4 << 20;
/// Most clients read or close a result within this time, so it is not worth spooling earlier.
const SPOOL_DELAY: Duration = Duration::from_secs(5);
/// How long a result that fits in neither budget may wait for its client to read a batch.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// Beyond this share of the memory, a token's results are spooled at once.
const BUFFER_SHARE: f64 = 0.25;
/// Beyond this share, its further results are refused.
const MAX_MEMORY_SHARE: f64 = 0.75;
const MAX_DEFAULT_SPOOL_BYTES: u64 = 16 << 30;

pub struct ResultBuffers {
    memory: Arc<Budget>,
    directory: Arc<SpoolDirectory>,
}

enum Message {
    Buffered(RecordBatch, Charge, OwnedSemaphorePermit),
    Spooled(SpooledBatch),
    End(Result<()>),
}

impl ResultBuffers {
    pub fn new(options: &Options) -> Self {
        let free_bytes =
            rustix::fs::statvfs(&options.data_dir).map_or(0, |disk| disk.f_bavail * disk.f_frsize);
        let default_bytes = (free_bytes / 4).min(MAX_DEFAULT_SPOOL_BYTES);
        let spool_bytes = options
            .spool_limit
            .map_or(default_bytes, |limit| limit.as_u64());
        Self {
            memory: Budget::new(
                options.get_result_bytes(),
                metrics::gauge!("pagelayer_query_result_memory_bytes"),
            ),
            directory: SpoolDirectory::new(
                Budget::new(spool_bytes, metrics::gauge!("pagelayer_query_spool_bytes")),
                options.data_dir.clone(),
            ),
        }
    }

    pub fn stream_output(&self, statement: Statement, output: Output) -> Result<Option<Rows>> {
        let Some(rows) = output.rows else {
            return Ok(None);
        };
        let is_small =
            || rows.batches.iter().map(get_batch_bytes).sum::<usize>() <= MAX_UNCHARGED_BYTES;
        let token_name = &statement.activity.token_name;
        let batches = if output.remainder.is_none() && is_small() {
            stream::iter(rows.batches).map(Ok).boxed()
        } else if self.memory.is_within_share(token_name, MAX_MEMORY_SHARE) {
            self.start_delivery(statement, rows.batches, output.remainder)
        } else {
            metrics::counter!("pagelayer_query_refusals_total").increment(1);
            return Err(RequestError::ResourceExhausted(format!(
                "the unread results of token {token_name:?} fill its share of --memory-limit: read or close its cursors"
            )));
        };
        Ok(Some(Rows {
            schema: rows.schema,
            batches,
        }))
    }

    /// A task fetches the rows, so that a client that stops reading loses them on time.
    fn start_delivery(
        &self,
        statement: Statement,
        batches: Vec<RecordBatch>,
        remainder: Option<Execution>,
    ) -> BatchStream {
        let (sender, receiver) = mpsc::unbounded_channel();
        let (receiver, token_name) = (
            Arc::new(Mutex::new(receiver)),
            statement.activity.token_name.clone(),
        );
        let read_count = Arc::new(AtomicU64::new(0));
        let producer = Producer {
            read_count: read_count.clone(),
            activity: statement.activity.clone(),
            memory: self.memory.clone(),
            spool: Spool::new(self.directory.clone(), token_name.clone()),
            read_ahead: Arc::new(Semaphore::new(READ_AHEAD_BYTES)),
            spool_at: Instant::now() + SPOOL_DELAY,
            batches: batches.into(),
            remainder,
            suspension_charge: None,
        };
        let unread_messages = receiver.clone();
        let task = AbortOnDropHandle::new(tokio::spawn(async move {
            // This task keeps the receiver, so no send fails.
            let send_message = |message| {
                if let Message::End(Err(error)) = &message {
                    statement.activity.record_error(error);
                }
                drop(sender.send(message));
            };
            let deliver = async {
                send_message(Message::End(producer.send_batches(send_message).await?));
                statement
                    .activity
                    .set_state(ActivityState::WaitingForClient);
                *statement.activity.snapshot_id.lock() = None;
                std::future::pending().await
            };
            let result = statement.run_cancellable(deliver).await;
            let mut messages = unread_messages.lock();
            while messages.try_recv().is_ok() {}
            send_message(Message::End(result));
        }));
        let state = (receiver, self.memory.clone(), token_name, read_count, task);
        let batches = stream::try_unfold((state, None), async |(state, previous_charge)| {
            drop(previous_charge);
            let (receiver, memory, token_name, read_count, _) = &state;
            read_count.fetch_add(1, Ordering::Relaxed);
            let (batch, charge) = match std::future::poll_fn(|context| {
                receiver.lock().poll_recv(context)
            })
            .await
            {
                Some(Message::Buffered(batch, charge, _permit)) => (batch, charge),
                Some(Message::Spooled(spooled)) => {
                    let batch = spooled.read_batch().await.map_err(|error| {
                        RequestError::Unavailable(format!("cannot read a spooled result: {error}"))
                    })?;
                    let charge = memory.force_charge(token_name, get_batch_bytes(&batch) as u64);
                    (batch, charge)
                }
                Some(Message::End(result)) => return result.map(|()| None),
                None => {
                    return Err(RequestError::Unavailable(
                        "the result ended early".to_owned(),
                    ));
                }
            };
            Ok(Some((batch, (state, Some(charge)))))
        });
        batches.boxed()
    }
}

struct Producer {
    activity: Arc<Activity>,
    memory: Arc<Budget>,
    spool: Spool,
    /// One permit for each byte.
    read_ahead: Arc<Semaphore>,
    /// The batches that the client has asked for.
    read_count: Arc<AtomicU64>,
    spool_at: Instant,
    /// Fetched, and not sent yet.
    batches: VecDeque<RecordBatch>,
    remainder: Option<Execution>,
    /// Replaces the execution slot until the next fetch.
    suspension_charge: Option<Charge>,
}

impl Producer {
    /// The inner error is the query's, and follows the rows before it. The outer one discards them.
    async fn send_batches(mut self, send_message: impl Fn(Message)) -> Result<Result<()>> {
        loop {
            if let Some(execution) = self
                .remainder
                .take_if(|execution| !execution.has_open_result())
            {
                execution.release();
            }
            while let Some(batch) = self.batches.pop_front() {
                send_message(self.store_batch(batch).await?);
            }
            let Some(execution) = &mut self.remainder else {
                return Ok(Ok(()));
            };
            match execution.fetch_batches().await {
                Ok(batches) => self.batches = batches.into(),
                Err(error) => return Ok(Err(error)),
            }
            self.suspension_charge = None;
        }
    }

    async fn store_batch(&mut self, batch: RecordBatch) -> Result<Message> {
        let (memory, token_name) = (self.memory.clone(), self.activity.token_name.clone());
        let (read_ahead, size_bytes) = (self.read_ahead.clone(), get_batch_bytes(&batch));
        let permit_count = size_bytes.min(READ_AHEAD_BYTES) as u32;
        let wait_for_client = async |duration| {
            timeout(
                duration,
                read_ahead.clone().acquire_many_owned(permit_count),
            )
            .await
            .ok()?
            .ok()
        };
        let permit = 'permit: {
            if memory.is_within_share(&token_name, BUFFER_SHARE)
                && let Ok(permit) = read_ahead.clone().try_acquire_many_owned(permit_count)
            {
                break 'permit permit;
            }
            if Instant::now() < self.spool_at
                && self.try_suspend_query(size_bytes)
                && let Some(permit) = wait_for_client(self.spool_at - Instant::now()).await
            {
                break 'permit permit;
            }
            let error = match self.spool.write_batch(batch.clone()).await {
                Ok(spooled) => return Ok(Message::Spooled(spooled)),
                Err(error) => error,
            };
            loop {
                let read_count = self.read_count.load(Ordering::Relaxed);
                let is_suspended = self.try_suspend_query(size_bytes);
                if let Some(permit) = wait_for_client(STALL_TIMEOUT).await {
                    break permit;
                }
                // The client reads the spooled batches first.
                if !is_suspended && self.read_count.load(Ordering::Relaxed) == read_count {
                    self.spool.record_discard();
                    metrics::counter!("pagelayer_query_discarded_results_total").increment(1);
                    return Err(RequestError::ResourceExhausted(format!(
                        "the result was discarded, because the unread results of token {token_name:?} fill its share of --memory-limit and cannot be spooled: {error}; read or close its cursors"
                    )));
                }
            }
        };
        Ok(Message::Buffered(
            batch,
            memory.force_charge(&token_name, size_bytes as u64),
            permit,
        ))
    }

    /// Exchanges the execution slot for a charge, if the token has the memory. `batch_bytes` is the
    /// size of the batch that is being stored.
    fn try_suspend_query(&mut self, batch_bytes: usize) -> bool {
        let fetched_bytes = batch_bytes + self.batches.iter().map(get_batch_bytes).sum::<usize>();
        let size_bytes =
            fetched_bytes as u64 + self.remainder.as_ref().map_or(0, |_| OPEN_QUERY_BYTES);
        let try_charge =
            || (self.memory).try_charge(&self.activity.token_name, size_bytes, BUFFER_SHARE);
        self.suspension_charge = self.suspension_charge.take().or_else(try_charge);
        if self.suspension_charge.is_some() {
            self.remainder.iter_mut().for_each(Execution::suspend_slot);
            self.activity.set_state(ActivityState::WaitingForClient);
        }
        self.suspension_charge.is_some()
    }
}
