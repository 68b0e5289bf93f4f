//! Asks the storage nodes what they hold of a log, without fencing it.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use pagelayer_core::{CommitSequence, NodeId};
use pagelayer_rpc::protocol::metadata::LogSegment;
use pagelayer_rpc::protocol::storage::{InspectLog, ReplicaState};

use super::{SegmentEnd, decide_segment_end};
use crate::Cluster;

#[derive(Clone, Debug)]
pub struct SegmentHealth {
    pub segment: LogSegment,
    /// The end (exclusive) of the records that some node holds.
    pub readable_end: CommitSequence,
    /// The replicas that are down, or that have lost records and not yet regained them.
    pub incomplete_nodes: Vec<NodeId>,
    /// The replicas that count as up and did not answer.
    pub unchecked_nodes: Vec<NodeId>,
    /// Every node has answered, and acknowledged records may be on none of them.
    pub is_lost: bool,
}

/// Returns one element for each segment. A node has `timeout` to answer.
pub async fn inspect_log(
    cluster: &Cluster,
    segments: &[LogSegment],
    timeout: Duration,
) -> Vec<SegmentHealth> {
    join_all((segments.iter()).map(|segment| inspect_segment(cluster, segment, timeout))).await
}

async fn inspect_segment(
    cluster: &Cluster,
    segment: &LogSegment,
    timeout: Duration,
) -> SegmentHealth {
    let view = cluster.view();
    let is_up = |node_id: &NodeId| (view.storage_nodes.get(node_id)).is_some_and(|node| node.is_up);
    let request = &InspectLog {
        segment: segment.header,
    };
    let ask_nodes = |node_ids: Vec<NodeId>| {
        join_all(
            node_ids
                .into_iter()
                .filter(is_up)
                .map(|node_id| async move {
                    let reply = cluster.call_node(node_id, request, timeout).await;
                    Some((node_id, reply.ok()?.ok()?))
                }),
        )
    };
    let get_end = |replies: &BTreeMap<NodeId, ReplicaState>| {
        let ends = replies.values().map(|state| state.end_position);
        let end = ends.max().unwrap_or(segment.header.first_position);
        end.min(segment.end_position.unwrap_or(end))
    };
    let mut asked_ids: Vec<_> = segment.replicas.iter().map(|(id, _)| *id).collect();
    let replies = ask_nodes(asked_ids.clone()).await;
    let mut replies: BTreeMap<_, _> = replies.into_iter().flatten().collect();
    if Some(get_end(&replies)) < segment.end_position {
        // Recovery may have copied the segment to a node that its Raft record does not name.
        asked_ids = view.storage_nodes.keys().copied().collect();
        replies.extend(ask_nodes(asked_ids.clone()).await.into_iter().flatten());
    }
    let readable_end = get_end(&replies);
    let is_whole = match segment.end_position {
        Some(end_position) => readable_end == end_position,
        None => matches!(
            decide_segment_end(&segment.replicas, &replies),
            SegmentEnd::At(_)
        ),
    };
    let expected_end = segment.end_position.unwrap_or(readable_end);
    let (mut incomplete_nodes, mut unchecked_nodes) = (Vec::new(), Vec::new());
    for (node_id, boot_id) in &segment.replicas {
        match replies.get(node_id) {
            None if is_up(node_id) => unchecked_nodes.push(*node_id),
            // A replica that has not restarted may still be receiving the writer's last appends.
            Some(state)
                if !state.is_damaged
                    && (state.boot_id == *boot_id || state.end_position >= expected_end) => {}
            _ => incomplete_nodes.push(*node_id),
        }
    }
    SegmentHealth {
        segment: segment.clone(),
        readable_end,
        incomplete_nodes,
        unchecked_nodes,
        is_lost: !is_whole && asked_ids.iter().all(|id| replies.contains_key(id)),
    }
}
