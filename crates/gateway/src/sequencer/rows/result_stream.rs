//! Passes a large result to its client while the query runs.
//!
//! An open query can block checkpoints, so a slow client is first served from a bounded buffer on
//! disk. Once that is full the query waits, and fails if the client fetches nothing for too long.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

use super::spool::{CHUNK_BYTES, Spool, SpoolSpace};
use crate::engine::EngineConnection;
use crate::sequencer::error::{Result, SequencerError};
use pagelayer_frontend::Rows;

/// With segments of `CHUNK_BYTES`, the buffer holds 1 GiB before compression.
const MAX_SEGMENT_COUNT: usize = 64;
/// A client that keeps up gets segments of this size, which stay in memory.
const SMALL_SEGMENT_BYTES: u64 = 4 << 20;
const MAX_SMALL_SEGMENT_COUNT: usize = 4;

#[derive(Clone)]
pub struct ResultSender {
    reply: Arc<Mutex<Option<oneshot::Sender<Rows>>>>,
    /// The reply is sent when this many segments are buffered.
    reply_segment_count: usize,
    fetch_timeout: Duration,
}

impl ResultSender {
    /// A client that drops a stream cancels its query, and so its transaction. The rows of a
    /// transaction are therefore streamed only once the buffer is full.
    pub fn new(
        is_in_transaction: bool,
        fetch_timeout: Duration,
    ) -> (Self, oneshot::Receiver<Rows>) {
        let (reply, receiver) = oneshot::channel();
        let reply_segment_count = match is_in_transaction {
            true => MAX_SEGMENT_COUNT,
            false => MAX_SMALL_SEGMENT_COUNT,
        };
        (
            Self {
                reply: Arc::new(Mutex::new(Some(reply))),
                reply_segment_count,
                fetch_timeout,
            },
            receiver,
        )
    }

    /// Fetches every row of the connection's query. Returns them, unless they were sent as the reply,
    /// which `before_reply` can prevent.
    pub async fn fetch_rows(
        &self,
        connection: &mut dyn EngineConnection,
        space: &Arc<SpoolSpace>,
        schema: SchemaRef,
        before_reply: impl Fn() -> Result<()>,
    ) -> Result<Option<Rows>> {
        let (sender, mut receiver) = mpsc::channel::<Spool>(MAX_SEGMENT_COUNT);
        let segments = stream::poll_fn(move |context| receiver.poll_recv(context));
        let mut rows = Some(Rows {
            schema: schema.clone(),
            batches: segments
                .flat_map(|segment| segment.into_rows().batches)
                .boxed(),
        });
        let count_segments = || MAX_SEGMENT_COUNT - sender.capacity();
        let fetch = async {
            let mut segment = Spool::new(space, schema.clone());
            while let Some(batch) = connection.fetch_batch().await? {
                segment.push(batch).await?;
                let max_bytes = match count_segments() < MAX_SMALL_SEGMENT_COUNT {
                    true => SMALL_SEGMENT_BYTES,
                    false => CHUNK_BYTES as u64,
                };
                if segment.size_bytes() <= max_bytes {
                    continue;
                }
                let full_segment =
                    std::mem::replace(&mut segment, Spool::new(space, schema.clone()));
                self.send_segment(&sender, full_segment).await?;
                if rows.is_none() || count_segments() < self.reply_segment_count {
                    continue;
                }
                before_reply()?;
                if let Some((rows, reply)) = rows.take().zip(self.reply.lock().take()) {
                    // The next segment finds out if the client has left.
                    let _ = reply.send(rows);
                }
            }
            self.send_segment(&sender, segment).await
        };
        match fetch.await {
            // A retry would repeat the rows that the client has.
            Err(SequencerError::Conflict(reason) | SequencerError::ResourceExhausted(reason))
                if rows.is_none() =>
            {
                Err(SequencerError::Invalid(reason))
            }
            result => result.map(|()| rows),
        }
    }

    async fn send_segment(&self, sender: &mpsc::Sender<Spool>, segment: Spool) -> Result<()> {
        match sender.send_timeout(segment, self.fetch_timeout).await {
            Ok(()) => Ok(()),
            Err(_) if sender.is_closed() => Err(SequencerError::Cancelled(
                "the client abandoned the result".to_owned(),
            )),
            Err(_) => Err(SequencerError::Invalid(format!(
                "the query was cancelled: its result exceeds the gateway's buffer, and the client fetched no rows for --transaction-idle-timeout ({:?}); read large results from a mount",
                self.fetch_timeout
            ))),
        }
    }
}
