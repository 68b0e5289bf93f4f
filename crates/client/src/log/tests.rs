//! The log writer on a model of one shared link, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_core::{BootId, CommitSequence, DatabaseId, Epoch, NodeId, SegmentId};
use pagelayer_rpc::protocol::metadata::{ClusterView, LogSegment, StorageNode, StorageNodeState};
use pagelayer_rpc::protocol::storage::SegmentHeader;
use tokio::time::Instant;

use super::machine::{Action, LogMachine};

const TICK: Duration = Duration::from_millis(10);
const RECORD_BYTES: usize = 200_000;
const PENDING_RECORD_COUNT: u64 = 120;

struct Transfer {
    request_id: u64,
    remaining_bytes: usize,
    end_position: CommitSequence,
}

fn create_view(node_count: u32) -> ClusterView {
    let create_node = |index| StorageNode {
        name: format!("storage-{index}"),
        address: String::new(),
        failure_domain: format!("host-{index}"),
        boot_id: BootId(1),
        state: StorageNodeState::Active,
        is_up: true,
    };
    let nodes = (0..node_count).map(|index| (NodeId(index), create_node(index)));
    ClusterView {
        storage_nodes: nodes.collect(),
        ..ClusterView::default()
    }
}

/// Returns the durable bytes as a fraction of the most that three copies allow. The connections
/// share the link equally, and send every request, also one of an ended segment.
fn measure_link_efficiency(link_bytes_per_second: f64, duration: Duration) -> f64 {
    let (database_id, epoch, started_at) = (DatabaseId(1), Epoch(1), Instant::now());
    let mut machine = LogMachine::new(database_id, epoch, None, CommitSequence(0), 1, started_at);
    machine.set_view(Arc::new(create_view(12)));
    let record = Bytes::from(vec![0; RECORD_BYTES]);
    let mut connections = BTreeMap::<NodeId, VecDeque<Transfer>>::new();
    for tick_index in 0..duration.div_duration_f64(TICK) as u32 {
        let now = started_at + TICK * tick_index;
        while machine.next_position().0 - machine.durable_position().0 < PENDING_RECORD_COUNT {
            machine.append(record.clone());
        }
        for action in machine.poll_actions(now) {
            match action {
                Action::ProbeMetadata => machine.handle_probe_result(now),
                Action::Append {
                    request_id,
                    node_id,
                    request,
                    ..
                } => connections.entry(node_id).or_default().push_back(Transfer {
                    request_id,
                    remaining_bytes: request.records.len() * RECORD_BYTES,
                    end_position: CommitSequence(request.position.0 + request.records.len() as u64),
                }),
                Action::Roll(request) => {
                    let segment = LogSegment {
                        header: SegmentHeader {
                            segment_id: SegmentId(tick_index.into()),
                            database_id,
                            epoch,
                            first_position: request.first_position,
                        },
                        replicas: request.replicas,
                        end_position: None,
                    };
                    machine.handle_roll_result(Some(segment), now);
                }
            }
        }
        let share_bytes = link_bytes_per_second * TICK.as_secs_f64() / connections.len() as f64;
        connections.retain(|_, transfers| {
            let transfer = &mut transfers[0];
            transfer.remaining_bytes = transfer
                .remaining_bytes
                .saturating_sub(share_bytes as usize);
            if transfer.remaining_bytes == 0 {
                let result = Ok(Ok(transfer.end_position));
                machine.handle_append_result(transfer.request_id, result, now);
                transfers.pop_front();
            }
            !transfers.is_empty()
        });
    }
    let durable_bytes = machine.durable_position().0 as f64 * RECORD_BYTES as f64;
    3.0 * durable_bytes / (link_bytes_per_second * duration.as_secs_f64())
}

#[test]
fn congested_link_carries_mostly_new_records() {
    for link_bytes_per_second in [5e6, 10e6, 20e6, 40e6] {
        let efficiency = measure_link_efficiency(link_bytes_per_second, Duration::from_secs(120));
        assert!(
            efficiency > 0.7,
            "{efficiency} at {link_bytes_per_second} bytes/s"
        );
    }
}
