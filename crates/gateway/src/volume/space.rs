//! Estimates whether the storage nodes' disks are nearly full.
//!
//! Only a seal frees the pages of a failed write, and a seal needs space. Large writes therefore
//! stop while a reserve is left. The estimate is the nodes' last reports, less the database bytes
//! that the engine has written since, so it does not lag behind a fast statement.

use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use pagelayer_rpc::protocol::metadata::{GetReport, StorageReport};
use tokio::sync::watch;

use super::Volume;

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The reserve is a quarter of what a node can use, within these limits.
const MIN_RESERVE_BYTES: u64 = 96 << 20;
const MAX_RESERVE_BYTES: u64 = 2 << 30;
/// A transaction is large once the engine has written this much since it began.
pub const LARGE_WRITE_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy, Default)]
struct SpaceState {
    /// The bytes that the engine has written to the database file in this term.
    written_bytes: u64,
    /// The `written_bytes` at which the reserve begins. `None` while that is unknown.
    limit_bytes: Option<u64>,
}

impl SpaceState {
    fn is_low(&self) -> bool {
        (self.limit_bytes).is_some_and(|limit_bytes| self.written_bytes >= limit_bytes)
    }
}

#[derive(Default)]
pub struct StorageSpace(watch::Sender<SpaceState>);

impl StorageSpace {
    pub(super) fn record_write(&self, size_bytes: usize) {
        self.0.send_if_modified(|state| {
            state.written_bytes += size_bytes as u64;
            state.is_low()
        });
    }

    pub fn get_written_bytes(&self) -> u64 {
        self.0.borrow().written_bytes
    }

    /// The bytes that fit until the reserve begins, or `u64::MAX` while that is unknown.
    pub fn get_usable_bytes(&self) -> u64 {
        let state = self.0.borrow();
        (state.limit_bytes).map_or(u64::MAX, |limit_bytes| {
            limit_bytes.saturating_sub(state.written_bytes)
        })
    }

    pub fn is_low(&self) -> bool {
        self.0.borrow().is_low()
    }

    /// Returns once space is low, and a transaction that began at `start_bytes` may be large.
    pub async fn wait_for_large_write(&self, start_bytes: u64) {
        let is_exceeded = |state: &SpaceState| {
            state.is_low() && state.written_bytes >= start_bytes + LARGE_WRITE_BYTES
        };
        // `self` holds the sender.
        drop(self.0.subscribe().wait_for(is_exceeded).await);
    }
}

/// The bytes that a node can store before its reserve begins.
fn compute_usable_bytes(report: &StorageReport) -> u64 {
    let capacity_bytes = report.used_bytes + report.available_bytes;
    let reserve_bytes = (capacity_bytes / 4).clamp(MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
    report.available_bytes.saturating_sub(reserve_bytes)
}

impl Volume {
    pub(super) async fn poll_storage_space(self) -> Result<(), Infallible> {
        loop {
            let stored_bytes =
                (self.0.space.get_written_bytes()).saturating_sub(self.get_dirty_bytes());
            if let Some(usable_bytes) = self.fetch_usable_bytes().await {
                let limit_bytes = Some(stored_bytes.saturating_add(usable_bytes));
                (self.0.space.0).send_modify(|state| state.limit_bytes = limit_bytes);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// The database bytes that fit until a page may have fewer than two nodes outside their reserve.
    async fn fetch_usable_bytes(&self) -> Option<u64> {
        let (cluster, view) = (&self.0.cluster, &self.0.cluster.view());
        let fetch_node_bytes = async |node_id| {
            let groups = view.placement.iter();
            let group_count = groups.filter(|nodes| nodes.contains(&node_id)).count();
            let copy_fraction = group_count as f64 / view.placement.len() as f64;
            if group_count == 0 {
                return None;
            }
            let reply = cluster.call_node(node_id, &GetReport, POLL_INTERVAL).await;
            Some(
                (reply.ok())
                    .map(|(_, report)| compute_usable_bytes(&report) as f64 / copy_fraction),
            )
        };
        let replies = join_all(view.storage_nodes.keys().copied().map(fetch_node_bytes)).await;
        let mut byte_counts = Vec::from_iter(
            replies
                .iter()
                .flatten()
                .flatten()
                .map(|bytes| *bytes as u64),
        );
        byte_counts.sort_unstable();
        // A page does without one of its nodes: one that does not answer, or else the fullest.
        let has_silent_node = replies.contains(&Some(None));
        byte_counts.get(usize::from(!has_silent_node)).copied()
    }
}
