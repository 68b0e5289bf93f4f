//! Reads the records of fenced and closed segments. A segment has one writer, so any node's copy of
//! a record below the segment's end is the right one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pagelayer_core::{CommitSequence, NodeId, SegmentId};
use pagelayer_rpc::protocol::metadata::LogSegment;
use pagelayer_rpc::protocol::storage::ReadLog;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::cluster::race_nodes;
use crate::{ClientError, Cluster, Result};

const BATCH_BYTES: u32 = 4 * 1024 * 1024;
/// A stream splits its range into parts of about this size, and reads them from all replicas.
const PART_BYTES: u64 = 2 * 1024 * 1024;
const CONCURRENT_PART_COUNT: usize = 6;
/// The length of a part until the size of the records is known.
const INITIAL_PART_RECORD_COUNT: u64 = 16;
const HEDGE_DELAY: Duration = Duration::from_millis(200);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct SegmentReader {
    cluster: Cluster,
    preferred_nodes: Vec<NodeId>,
    state: Arc<Mutex<ReadState>>,
}

/// Affects only which node is asked first, and for how many records.
#[derive(Default)]
struct ReadState {
    request_count: usize,
    /// The nodes whose last request another node answered.
    slow_nodes: BTreeSet<NodeId>,
    part_record_count: Option<u64>,
}

impl SegmentReader {
    pub fn new(cluster: &Cluster, preferred_nodes: Vec<NodeId>) -> Self {
        Self {
            cluster: cluster.clone(),
            preferred_nodes,
            state: Arc::default(),
        }
    }

    /// Asks each node once for records from the start of `range`, and returns at least one.
    pub async fn read_batch(
        &self,
        segment: &LogSegment,
        range: Range<CommitSequence>,
    ) -> Result<Vec<Bytes>> {
        self.request_records(segment, range, false).await
    }

    /// Returns records from `position` on that one replica of an open segment holds, if any. They
    /// may lie above the end that the segment gets.
    pub async fn poll_batch(
        &self,
        segment: &LogSegment,
        position: CommitSequence,
    ) -> Result<Vec<Bytes>> {
        let range = position..CommitSequence(u64::MAX);
        self.request_records(segment, range, true).await
    }

    async fn request_records(
        &self,
        segment: &LogSegment,
        range: Range<CommitSequence>,
        is_polling: bool,
    ) -> Result<Vec<Bytes>> {
        let segment_id = segment.header.segment_id;
        let request = ReadLog {
            segment_id,
            position: range.start,
            max_bytes: BATCH_BYTES,
            // A replica can hold records above the segment's end.
            max_count: range.end.0 - range.start.0,
        };
        let (cluster, request) = (&self.cluster, &request);
        let attempt = |node_id| async move {
            match cluster.call_node(node_id, request, ATTEMPT_TIMEOUT).await {
                Ok(Ok(records)) if is_polling || !records.is_empty() => Ok(records),
                Ok(Ok(_)) => Err(format!("storage node {node_id} lacks it")),
                Ok(Err(error)) => Err(format!("storage node {node_id}: {error}")),
                Err(error) => Err(error.to_string()),
            }
        };
        let mut nodes = self.list_nodes(segment);
        if is_polling {
            nodes.truncate(segment.replicas.len());
        }
        let (node_id, records) = race_nodes(nodes.clone(), HEDGE_DELAY, attempt)
            .await
            .map_err(|failures| describe_failures(segment_id, range.start, &failures))?;
        let size_bytes: u64 = records.iter().map(|record| record.len() as u64).sum();
        let mut state = self.state.lock();
        state.part_record_count =
            Some((PART_BYTES * records.len() as u64).div_ceil(size_bytes + 1));
        state
            .slow_nodes
            .extend(nodes.iter().take_while(|id| **id != node_id));
        state.slow_nodes.remove(&node_id);
        Ok(records)
    }

    /// The replicas in rotation, and then the other nodes, to which recovery or repair may have
    /// copied the segment.
    fn list_nodes(&self, segment: &LogSegment) -> Vec<NodeId> {
        let view = self.cluster.view();
        let mut state = self.state.lock();
        state.request_count += 1;
        let mut nodes: Vec<NodeId> = view.storage_nodes.keys().copied().collect();
        nodes.sort_by_key(|node_id| {
            let index = segment.replicas.iter().position(|(id, _)| id == node_id);
            (
                !self.preferred_nodes.contains(node_id),
                index.is_none(),
                state.slow_nodes.contains(node_id) || !view.storage_nodes[node_id].is_up,
                index.map(|index| (index + state.request_count) % segment.replicas.len()),
            )
        });
        nodes
    }

    /// Streams the records in `range`, which the contiguous `segments` must cover.
    pub fn stream_records(
        self,
        segments: Vec<LogSegment>,
        range: Range<CommitSequence>,
    ) -> BoxStream<'static, Result<(CommitSequence, Bytes)>> {
        let segments: Arc<[LogSegment]> = segments.into();
        let (state, mut position) = (self.state.clone(), range.start);
        let parts = std::iter::from_fn(move || {
            let record_count = state.lock().part_record_count;
            let end = position.0 + record_count.unwrap_or(INITIAL_PART_RECORD_COUNT);
            let part = position..CommitSequence(end).min(range.end);
            position = part.end;
            (!part.is_empty()).then_some(part)
        });
        // Only the first batch of a part is read ahead, so memory is bounded for any record sizes.
        stream::iter(parts)
            .map(move |part| {
                self.clone()
                    .stream_batches(segments.clone(), part)
                    .into_future()
            })
            .buffered(CONCURRENT_PART_COUNT)
            .flat_map(|(first_batch, later_batches)| stream::iter(first_batch).chain(later_batches))
            .map_ok(|batch| stream::iter(batch).map(Ok))
            .try_flatten()
            .boxed()
    }

    fn stream_batches(
        self,
        segments: Arc<[LogSegment]>,
        range: Range<CommitSequence>,
    ) -> BoxStream<'static, Result<Vec<(CommitSequence, Bytes)>>> {
        let read_next = async |(reader, segments, mut range): (Self, Arc<[_]>, Range<_>)| {
            if range.is_empty() {
                return Ok::<_, ClientError>(None);
            }
            let records = reader.read_with_retries(&segments, range.clone()).await?;
            let positions = (range.start.0..).map(CommitSequence);
            range.start.0 += records.len() as u64;
            Ok(Some((
                positions.zip(records).collect(),
                (reader, segments, range),
            )))
        };
        stream::try_unfold((self, segments, range), read_next).boxed()
    }

    async fn read_with_retries(
        &self,
        segments: &[LogSegment],
        mut range: Range<CommitSequence>,
    ) -> Result<Vec<Bytes>> {
        let position = range.start;
        let segment = find_segment(segments, position).ok_or_else(|| {
            ClientError::Rejected(format!("log position {position} has been trimmed"))
        })?;
        range.end = range.end.min(segment.end_position.unwrap_or(range.end));
        let deadline = Instant::now() + READ_TIMEOUT;
        loop {
            match self.read_batch(segment, range.clone()).await {
                Err(_) if Instant::now() < deadline => sleep(RETRY_DELAY).await,
                result => return result,
            }
        }
    }
}

/// Streams the records in `range`, which the contiguous `segments` must cover.
pub fn stream_log_records(
    cluster: &Cluster,
    segments: Vec<LogSegment>,
    range: Range<CommitSequence>,
) -> BoxStream<'static, Result<(CommitSequence, Bytes)>> {
    SegmentReader::new(cluster, Vec::new()).stream_records(segments, range)
}

/// Returns the one of the contiguous `segments` that holds `position`, or else will.
pub(super) fn find_segment(
    segments: &[LogSegment],
    position: CommitSequence,
) -> Option<&LogSegment> {
    let index = segments.partition_point(|segment| segment.header.first_position <= position);
    segments[..index].last()
}

fn describe_failures(
    segment_id: SegmentId,
    position: CommitSequence,
    failures: &[String],
) -> ClientError {
    ClientError::Unavailable(format!(
        "cannot read position {position} of log segment {segment_id}: {}",
        failures.join("; ")
    ))
}
