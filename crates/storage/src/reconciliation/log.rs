//! Deletes trimmed log segments, completes the replicas of closed ones, and replaces damaged frames.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagelayer_core::CommitSequence;
use pagelayer_rpc::protocol::metadata::{LiveRoots, LogSegment};
use pagelayer_rpc::protocol::storage::{ReadLog, RepairLog};

use super::peers::Peers;
use super::{RootsReceiver, wait_for_roots};
use crate::rate_limiter::RateLimiter;
use crate::service::Service;

const REPAIR_BATCH_BYTES: u32 = 1024 * 1024;

fn list_segments(roots: &LiveRoots) -> impl Iterator<Item = &LogSegment> {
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

pub async fn run_repair(
    service: Arc<Service>,
    peers: Arc<Peers>,
    limiter: Arc<RateLimiter>,
    mut receiver: RootsReceiver,
) {
    let mut previously_closed_ids = BTreeSet::new();
    while let Some(roots) = wait_for_roots(&mut receiver).await {
        let local_segments = service.log.list_segments();
        for segment in list_segments(&roots) {
            let segment_id = segment.header.segment_id;
            let extent = local_segments.get(&segment_id);
            let is_replica = segment
                .replicas
                .iter()
                .any(|(node_id, _)| *node_id == peers.local_id);
            // The writer's last appends may still be in flight when its segment closes.
            let end_position = match segment.end_position {
                Some(end_position) if is_replica && previously_closed_ids.contains(&segment_id) => {
                    end_position
                }
                _ => extent.map(|extent| extent.written_end).unwrap_or_default(),
            };
            let position =
                extent.map_or(segment.header.first_position, |extent| extent.durable_end);
            if position < end_position {
                repair_segment(&service, &peers, &limiter, segment, position..end_position).await;
            }
        }
        let closed_segments =
            list_segments(&roots).filter(|segment| segment.end_position.is_some());
        previously_closed_ids = closed_segments
            .map(|segment| segment.header.segment_id)
            .collect();
    }
}

async fn repair_segment(
    service: &Service,
    peers: &Peers,
    limiter: &RateLimiter,
    segment: &LogSegment,
    mut positions: std::ops::Range<CommitSequence>,
) {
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
                    return tracing::debug!(%segment_id, %error, "cannot repair the log segment");
                }
            }
            metrics::counter!("pagelayer_storage_repaired_log_bytes_total")
                .increment(byte_count as u64);
            limiter.consume_bytes(byte_count).await;
        }
    }
}
