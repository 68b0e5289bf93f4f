//! Decides where a fenced segment ends (I8).
//!
//! An acknowledged record was fsynced on two replicas. A replica that has neither restarted nor
//! found damage still has it, and all but one of the replicas include one of any two. Otherwise all
//! replicas together include a holder, because at most one disk is rolled back. In both cases fewer
//! than two replicas still accept the old writer's appends.

use std::collections::BTreeMap;

use pagelayer_core::{BootId, CommitSequence, NodeId};
use pagelayer_rpc::protocol::storage::ReplicaState;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum SegmentEnd {
    /// No record from this position on was acknowledged, or ever will be.
    At(CommitSequence),
    /// These replicas have not answered, or have reported damage.
    NeedsNodes(Vec<NodeId>),
}

/// `replicas` is the segment's Raft record, and `replies` holds their replies to the fence.
pub fn decide_segment_end(
    replicas: &[(NodeId, BootId)],
    replies: &BTreeMap<NodeId, ReplicaState>,
) -> SegmentEnd {
    let (mut reply_count, mut intact_count, mut damaged_count) = (0, 0, 0);
    let mut end_position = CommitSequence::default();
    let mut needed_nodes = Vec::new();
    for (node_id, boot_id) in replicas {
        let reply = replies.get(node_id);
        if reply.is_none_or(|state| state.is_damaged) {
            needed_nodes.push(*node_id);
        }
        if let Some(state) = reply {
            reply_count += 1;
            intact_count += usize::from(state.boot_id == *boot_id && !state.is_damaged);
            damaged_count += usize::from(state.is_damaged);
            end_position = end_position.max(state.end_position);
        }
    }
    if intact_count + 1 >= replicas.len() || (reply_count == replicas.len() && damaged_count <= 1) {
        SegmentEnd::At(end_position)
    } else {
        SegmentEnd::NeedsNodes(needed_nodes)
    }
}
