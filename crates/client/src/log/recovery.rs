//! Takes over the log of an earlier epoch.
//!
//! Invariants:
//! - The recovered log is a prefix of the old writer's records, and holds every acknowledged one.
//! - Every recovered record is on two nodes before Raft records the segment's end (I5).
//! - Nothing is exposed before that Raft entry. A recovery that crashes earlier has only fenced
//!   replicas and copied the old writer's records, so the next one may choose another end.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream, FuturesUnordered};
use pagelayer_core::{CommitSequence, DatabaseId, Epoch, NodeId};
use pagelayer_rpc::protocol::metadata::{CloseLogSegment, GatewayGrant, LogSegment};
use pagelayer_rpc::protocol::storage::{FenceLog, RepairLog, ReplicaState, StorageError};
use tokio::time::{Instant, sleep};

use super::machine::LogMachine;
use super::reader::SegmentReader;
use super::{LogTail, LogWriter, SegmentEnd, decide_segment_end, get_transfer_time};
use crate::cluster::race_nodes;
use crate::{ClientError, Cluster, Result};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(50);
const WARNING_INTERVAL: Duration = Duration::from_secs(5);
/// How long copying the tail waits for one node before it also tries the next.
const COPY_HEDGE_DELAY: Duration = Duration::from_millis(300);

pub struct RecoveredLog {
    /// Its first position is [`Self::end_position`].
    pub writer: LogWriter,
    reader: SegmentReader,
    segments: Vec<LogSegment>,
    end_position: CommitSequence,
}

impl RecoveredLog {
    /// The end (exclusive) of the earlier epochs' records.
    pub fn end_position(&self) -> CommitSequence {
        self.end_position
    }

    /// Streams the earlier epochs' records from `position` on, in bounded memory.
    pub fn stream_records(
        &self,
        position: CommitSequence,
    ) -> BoxStream<'static, Result<(CommitSequence, Bytes)>> {
        let range = position..self.end_position;
        self.reader
            .clone()
            .stream_records(self.segments.clone(), range)
    }

    /// Like [`Self::stream_records`], but reads only the records that `tail` lacks.
    pub fn stream_records_with_tail(
        &self,
        position: CommitSequence,
        tail: LogTail,
    ) -> BoxStream<'static, Result<(CommitSequence, Bytes)>> {
        let records = tail.into_records(&self.segments, position..self.end_position);
        let record_count = records.len() as u64;
        metrics::counter!("pagelayer_log_recovered_records_total", "source" => "standby")
            .increment(record_count);
        let next_position = CommitSequence(position.0 + record_count);
        metrics::counter!("pagelayer_log_recovered_records_total", "source" => "storage")
            .increment(self.end_position.0.saturating_sub(next_position.0));
        let remainder = self.stream_records(next_position);
        stream::iter(records).map(Ok).chain(remainder).boxed()
    }
}

/// Fences the open segment, re-replicates its tail, ends it, and starts the segment of `grant.epoch`.
/// Waits for as long as too few storage nodes answer.
pub async fn recover_log(
    cluster: &Cluster,
    database_id: DatabaseId,
    grant: &GatewayGrant,
) -> Result<RecoveredLog> {
    cluster.refresh_view().await?;
    let last_segment = grant.segments.last();
    let file_position = grant.recovery_point.file_position;
    let end_position = match last_segment {
        None => file_position,
        Some(segment) => match segment.end_position {
            Some(end_position) => end_position,
            None => recover_segment(cluster, segment, grant.epoch).await?,
        },
    };
    if end_position < file_position {
        return Err(ClientError::Corrupt(format!(
            "the log ends at position {end_position}, below the recovery point at {file_position}: more than one replica has lost data"
        )));
    }
    let machine = LogMachine::new(
        database_id,
        grant.epoch,
        last_segment.map(|segment| segment.header.segment_id),
        end_position,
        cluster.context().environment.random_u64(),
        Instant::now(),
    );
    Ok(RecoveredLog {
        writer: LogWriter::start(cluster, grant.epoch, machine).await?,
        reader: SegmentReader::new(cluster, Vec::new()),
        segments: grant.segments.clone(),
        end_position,
    })
}

/// Like [`recover_log`], but starts no segment.
pub async fn close_log(
    cluster: &Cluster,
    database_id: DatabaseId,
    grant: &GatewayGrant,
) -> Result<()> {
    let Some(segment) = (grant.segments.last()).filter(|last| last.end_position.is_none()) else {
        return Ok(());
    };
    let request = CloseLogSegment {
        database_id,
        epoch: grant.epoch,
        segment_id: segment.header.segment_id,
        end_position: recover_segment(cluster, segment, grant.epoch).await?,
    };
    cluster.call(request).await
}

/// Returns the segment's end once two or more nodes hold all of it.
async fn recover_segment(
    cluster: &Cluster,
    segment: &LogSegment,
    epoch: Epoch,
) -> Result<CommitSequence> {
    let environment = &cluster.context().environment;
    loop {
        environment.crash_point("log.before_fence").await;
        let (end_position, replies) = fence_segment(cluster, segment, epoch).await?;
        environment.crash_point("log.after_fence").await;
        match replicate_tail(cluster, segment, end_position, &replies).await {
            Ok(()) => {
                environment.crash_point("log.after_tail_copy").await;
                return Ok(end_position);
            }
            // The only holder of the tail may have failed, and the others may prove another end.
            Err(error) => tracing::warn!(%error, "cannot replicate the tail of the log"),
        }
        sleep(4 * RETRY_DELAY).await;
    }
}

async fn fence_segment(
    cluster: &Cluster,
    segment: &LogSegment,
    epoch: Epoch,
) -> Result<(CommitSequence, BTreeMap<NodeId, ReplicaState>)> {
    let request = &FenceLog {
        segment: segment.header,
        fencing_epoch: epoch,
    };
    let fence_replica = |node_id, is_retry| async move {
        if is_retry {
            sleep(RETRY_DELAY).await;
        }
        let reply = cluster.call_node(node_id, request, REQUEST_TIMEOUT).await;
        (node_id, reply)
    };
    let mut attempts = FuturesUnordered::new();
    for (node_id, _) in &segment.replicas {
        attempts.push(fence_replica(*node_id, false));
    }
    let mut replies = BTreeMap::new();
    let mut warn_at = Instant::now() + WARNING_INTERVAL / 5;
    loop {
        let needed_nodes = match decide_segment_end(&segment.replicas, &replies) {
            SegmentEnd::At(end_position) => return Ok((end_position, replies)),
            SegmentEnd::NeedsNodes(needed_nodes) => needed_nodes,
        };
        if Instant::now() >= warn_at {
            warn_at = Instant::now() + WARNING_INTERVAL;
            let view = cluster.view();
            let nodes = needed_nodes.iter().map(|id| view.storage_nodes.get(id));
            let names: Vec<_> = nodes.flatten().map(|node| &node.name).collect();
            let segment_id = segment.header.segment_id;
            tracing::warn!(%segment_id, "log recovery waits for the storage nodes {names:?}");
        }
        let (node_id, reply) = attempts.next().await.expect("a needed node is retried");
        match reply {
            // Only a later epoch's seal drops the segment.
            Ok(Err(StorageError::Trimmed(_))) => return Err(ClientError::Fenced(epoch)),
            Ok(Ok(state)) => drop(replies.insert(node_id, state)),
            failure => tracing::debug!(%node_id, ?failure, "fencing a log replica failed"),
        }
        if replies.get(&node_id).is_none_or(|state| state.is_damaged) {
            attempts.push(fence_replica(node_id, true));
        }
    }
}

/// Copies the segment up to `end_position` to a second node if only one holds it.
async fn replicate_tail(
    cluster: &Cluster,
    segment: &LogSegment,
    end_position: CommitSequence,
    replies: &BTreeMap<NodeId, ReplicaState>,
) -> Result<()> {
    let first_position = segment.header.first_position;
    let get_end = |node_id: &NodeId| replies.get(node_id).map(|state| state.end_position);
    let view = cluster.view();
    let (holders, mut targets): (Vec<_>, Vec<_>) =
        (view.storage_nodes.keys()).partition(|node_id| get_end(node_id) == Some(end_position));
    if holders.len() >= 2 || end_position == first_position {
        return Ok(());
    }
    // The replica that lacks the least comes first. A node outside the segment needs all of it.
    targets.sort_by_key(|node_id| {
        let is_replica = segment.replicas.iter().any(|(id, _)| id == node_id);
        let is_up = view.storage_nodes[node_id].is_up;
        (std::cmp::Reverse(get_end(node_id)), !is_up, is_replica)
    });
    let copy_to = |node_id| {
        let reader = SegmentReader::new(cluster, holders.clone());
        let position = get_end(&node_id).unwrap_or(first_position);
        copy_records(cluster, reader, segment, node_id, position..end_position)
    };
    targets.truncate(3);
    race_nodes(targets, COPY_HEDGE_DELAY, copy_to)
        .await
        .map_err(|failures| ClientError::Unavailable(format!("{failures:?}")))?;
    Ok(())
}

async fn copy_records(
    cluster: &Cluster,
    reader: SegmentReader,
    segment: &LogSegment,
    node_id: NodeId,
    mut range: std::ops::Range<CommitSequence>,
) -> Result<()> {
    let mut may_rewind = true;
    while !range.is_empty() {
        let records = reader.read_batch(segment, range.clone()).await?;
        let batch_bytes = records.iter().map(|record| record.len() as u64).sum();
        let request = RepairLog {
            segment: segment.header,
            position: range.start,
            records,
        };
        let timeout = REQUEST_TIMEOUT + 4 * get_transfer_time(batch_bytes);
        range.start = match cluster.call_node(node_id, &request, timeout).await? {
            Ok(durable_position) => durable_position,
            Err(StorageError::Gap { expected_position }) if may_rewind => {
                may_rewind = false;
                expected_position
            }
            Err(error) => {
                let reason = format!("storage node {node_id}: {error}");
                return Err(ClientError::Unavailable(reason));
            }
        };
    }
    Ok(())
}
