//! Deletes trimmed log segments, completes the replicas of the others, and replaces damaged frames.
//!
//! A segment has one writer, so any node's copy of a record is the right one, and repair needs
//! neither a gateway nor a fence.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagelayer_client::{Cluster, SegmentEnd, decide_segment_end};
use pagelayer_core::CommitSequence;
use pagelayer_rpc::protocol::metadata::{LiveRoots, LogSegment};
use pagelayer_rpc::protocol::storage::{InspectLog, ReadLog, RepairLog};
use tokio::time::Instant;

use super::peers::Peers;
use super::{RootsReceiver, fetch_roots, wait_for_roots};
use crate::rate_limiter::RateLimiter;
use crate::service::Service;

const REPAIR_BATCH_BYTES: u32 = 1024 * 1024;
/// How often a replica of an open segment asks the others for records that it lacks.
const COMPARISON_INTERVAL: Duration = Duration::from_secs(5);

pub(super) fn list_segments(roots: &LiveRoots) -> impl Iterator<Item = &LogSegment> {
    roots
        .databases
        .iter()
        .flat_map(|database| &database.segments)
}

pub async fn run_trimming(service: Arc<Service>, mut receiver: RootsReceiver) {
    while let Some(roots) = wait_for_roots(&mut receiver).await {
        let listed_ids = list_segments(&roots)
            .map(|segment| segment.header.segment_id)
            .collect();
        if let Err(error) = service.log.trim(listed_ids, roots.next_segment_id).await {
            tracing::warn!(%error, "cannot delete a trimmed log segment");
        }
    }
}

/// Marks the segments of which an earlier disk of this node may have acknowledged records. The
/// node has not registered yet, so no segment names its current boot id.
pub async fn inherit_open_segments(service: &Service, cluster: &Cluster) -> io::Result<()> {
    let roots = fetch_roots(cluster).await;
    let open_segments = list_segments(&roots).filter(|segment| segment.end_position.is_none());
    let open_ids = open_segments.map(|segment| segment.header.segment_id);
    service.log.finish_joining(open_ids.collect()).await
}

pub async fn run_repair(
    service: Arc<Service>,
    peers: Arc<Peers>,
    limiter: Arc<RateLimiter>,
    mut receiver: RootsReceiver,
) {
    let mut previously_closed_ids = BTreeSet::new();
    let mut next_comparison_at = Instant::now();
    while let Some(roots) = wait_for_roots(&mut receiver).await {
        let local_segments = service.log.list_segments();
        let inherited_ids = service.log.list_inherited();
        let is_comparison_due = Instant::now() >= next_comparison_at;
        if is_comparison_due {
            next_comparison_at = Instant::now() + COMPARISON_INTERVAL;
        }
        let mut missing_ids = BTreeSet::new();
        for segment in list_segments(&roots) {
            let segment_id = segment.header.segment_id;
            let extent = local_segments.get(&segment_id);
            let replica = (segment.replicas.iter()).find(|(id, _)| *id == peers.local_id);
            let has_restarted = replica.is_some_and(|(_, boot_id)| *boot_id != service.boot_id);
            let is_inherited = has_restarted && inherited_ids.contains(&segment_id);
            let written_end = extent.map(|extent| extent.written_end).unwrap_or_default();
            let (end_position, is_end_proven) = match segment.end_position {
                // The writer's last appends may still be in flight when its segment closes.
                Some(end_position)
                    if has_restarted
                        || (replica.is_some() && previously_closed_ids.contains(&segment_id)) =>
                {
                    (end_position, true)
                }
                None if is_inherited || (replica.is_some() && is_comparison_due) => {
                    find_open_end(&service, &peers, segment).await
                }
                _ => (written_end, false),
            };
            let position =
                extent.map_or(segment.header.first_position, |extent| extent.durable_end);
            let end_position =
                end_position.max(written_end.min(segment.end_position.unwrap_or(written_end)));
            let positions = position..end_position;
            let is_copied = repair_segment(&service, &peers, &limiter, segment, positions).await;
            if (has_restarted && !is_copied) || (is_inherited && !is_end_proven) {
                missing_ids.insert(segment_id);
            }
        }
        for segment_id in inherited_ids.difference(&missing_ids) {
            if let Err(error) = service.log.clear_inherited(*segment_id).await {
                tracing::warn!(%segment_id, %error, "cannot record the repair of a log segment");
            }
        }
        service.status.lock().missing_segment_count = Some(missing_ids.len() as u64);
        metrics::gauge!("pagelayer_storage_missing_log_segments").set(missing_ids.len() as f64);
        let closed_segments =
            list_segments(&roots).filter(|segment| segment.end_position.is_some());
        previously_closed_ids = closed_segments
            .map(|segment| segment.header.segment_id)
            .collect();
    }
}

/// Returns the highest end among the replicas, and whether it covers every acknowledged record.
pub(super) async fn find_open_end(
    service: &Service,
    peers: &Peers,
    segment: &LogSegment,
) -> (CommitSequence, bool) {
    let request = &InspectLog {
        segment: segment.header,
    };
    let calls = segment.replicas.iter().map(|(node_id, _)| async move {
        let reply = match *node_id == peers.local_id {
            true => service.log.inspect(request.clone()),
            false => peers.call(*node_id, request).await?,
        };
        Some((*node_id, reply.ok()?))
    });
    let replies: BTreeMap<_, _> = join_all(calls).await.into_iter().flatten().collect();
    let end_position = replies.values().map(|state| state.end_position).max();
    let segment_end = decide_segment_end(&segment.replicas, &replies);
    (
        end_position.unwrap_or_default(),
        matches!(segment_end, SegmentEnd::At(_)),
    )
}

/// Returns whether the node now holds all of `positions`.
pub(super) async fn repair_segment(
    service: &Service,
    peers: &Peers,
    limiter: &RateLimiter,
    segment: &LogSegment,
    mut positions: std::ops::Range<CommitSequence>,
) -> bool {
    if positions.is_empty() {
        return true;
    }
    let segment_id = segment.header.segment_id;
    // Recovery may have copied the segment to a node that its Raft record does not name.
    let mut source_ids = peers.list_others(&peers.cluster.view());
    source_ids.sort_by_key(|id| !segment.replicas.iter().any(|(node_id, _)| node_id == id));
    for source_id in source_ids {
        while positions.start < positions.end {
            let position = positions.start;
            let request = ReadLog {
                segment_id,
                position,
                max_bytes: REPAIR_BATCH_BYTES,
                max_count: u64::MAX,
            };
            let Some(Ok(mut records)) = peers.call(source_id, &request).await else {
                break;
            };
            records.truncate((positions.end.0 - position.0) as usize);
            if records.is_empty() {
                break;
            }
            let byte_count: usize = records.iter().map(|record| record.len()).sum();
            match service
                .log
                .repair(RepairLog {
                    segment: segment.header,
                    position,
                    records,
                })
                .await
            {
                Ok(end_position) => positions.start = end_position,
                Err(error) => {
                    tracing::debug!(%segment_id, %error, "cannot repair the log segment");
                    return false;
                }
            }
            metrics::counter!("pagelayer_storage_repaired_log_bytes_total")
                .increment(byte_count as u64);
            limiter.consume_bytes(byte_count).await;
        }
    }
    positions.is_empty()
}
