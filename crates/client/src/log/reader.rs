//! Reads the records of fenced and closed segments. A segment has one writer, so any node's copy of
//! a record below the segment's end is the right one.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pagelayer_core::{CommitSequence, NodeId, SegmentId};
use pagelayer_rpc::protocol::metadata::LogSegment;
use pagelayer_rpc::protocol::storage::ReadLog;
use tokio::time::{Instant, sleep};

use crate::cluster::race_nodes;
use crate::{ClientError, Cluster, Result};

const BATCH_BYTES: u32 = 4 * 1024 * 1024;
const HEDGE_DELAY: Duration = Duration::from_millis(200);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone)]
pub(super) struct SegmentReader {
    cluster: Cluster,
    /// The node that answered last comes first.
    preferred_nodes: Vec<NodeId>,
}

impl SegmentReader {
    pub fn new(cluster: &Cluster, preferred_nodes: Vec<NodeId>) -> Self {
        Self {
            cluster: cluster.clone(),
            preferred_nodes,
        }
    }

    /// Asks each node once for records from the start of `range`, and returns at least one.
    pub async fn read_batch(
        &mut self,
        segment: &LogSegment,
        range: Range<CommitSequence>,
    ) -> Result<Vec<Bytes>> {
        let segment_id = segment.header.segment_id;
        let request = ReadLog {
            segment_id,
            position: range.start,
            max_bytes: BATCH_BYTES,
        };
        let (cluster, request) = (&self.cluster, &request);
        let attempt = |node_id| async move {
            match cluster.call_node(node_id, request, ATTEMPT_TIMEOUT).await {
                Ok(Ok(records)) if !records.is_empty() => Ok(records),
                Ok(Ok(_)) => Err(format!("storage node {node_id} lacks it")),
                Ok(Err(error)) => Err(format!("storage node {node_id}: {error}")),
                Err(error) => Err(error.to_string()),
            }
        };
        let (node_id, mut records) = race_nodes(self.list_nodes(segment), HEDGE_DELAY, attempt)
            .await
            .map_err(|failures| describe_failures(segment_id, range.start, &failures))?;
        self.preferred_nodes.retain(|other_id| *other_id != node_id);
        self.preferred_nodes.insert(0, node_id);
        // A replica can hold records above the segment's end.
        records.truncate((range.end.0 - range.start.0) as usize);
        Ok(records)
    }

    /// The replicas, and then the other nodes, to which recovery or repair may have copied the segment.
    fn list_nodes(&self, segment: &LogSegment) -> Vec<NodeId> {
        let view = self.cluster.view();
        let mut nodes: Vec<NodeId> = view.storage_nodes.keys().copied().collect();
        nodes.sort_by_key(|node_id| {
            let is_replica = segment.replicas.iter().any(|(id, _)| id == node_id);
            let rank = self.preferred_nodes.iter().position(|id| id == node_id);
            let is_up = view.storage_nodes[node_id].is_up;
            (!is_replica, rank.unwrap_or(usize::MAX), !is_up)
        });
        nodes
    }

    /// Streams the records in `range`, which the contiguous `segments` must cover.
    pub fn stream_records(
        self,
        segments: Vec<LogSegment>,
        range: Range<CommitSequence>,
    ) -> BoxStream<'static, Result<(CommitSequence, Bytes)>> {
        let read_next = async |(mut reader, segments, mut range): (Self, Vec<_>, Range<_>)| {
            if range.is_empty() {
                return Ok::<_, ClientError>(None);
            }
            let records = reader.read_with_retries(&segments, range.clone()).await?;
            let positions = (range.start.0..).map(CommitSequence);
            range.start.0 += records.len() as u64;
            let batch = stream::iter(positions.zip(records).map(Ok));
            Ok(Some((batch, (reader, segments, range))))
        };
        stream::try_unfold((self, segments, range), read_next)
            .try_flatten()
            .boxed()
    }

    async fn read_with_retries(
        &mut self,
        segments: &[LogSegment],
        mut range: Range<CommitSequence>,
    ) -> Result<Vec<Bytes>> {
        let position = range.start;
        let index = segments.partition_point(|segment| segment.header.first_position <= position);
        let segment = segments[..index].last().ok_or_else(|| {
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
