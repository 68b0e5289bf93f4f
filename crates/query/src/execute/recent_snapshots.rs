//! Keeps the snapshots in use open between requests, with their layouts and cached results.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::SnapshotId;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::snapshot::Snapshot;

/// A snapshot before the latest is closed after this long without a request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_OLD_SNAPSHOT_COUNT: usize = 64;

#[derive(Default)]
pub struct RecentSnapshots(Mutex<BTreeMap<SnapshotId, (Arc<Snapshot>, Instant)>>);

impl RecentSnapshots {
    pub fn record_use(&self, snapshot: &Arc<Snapshot>) {
        let replaced = (self.0.lock()).insert(snapshot.id, (snapshot.clone(), Instant::now()));
        drop(replaced);
    }

    /// Call it several times a second.
    pub fn close_unused(&self, latest_id: Option<SnapshotId>) {
        let mut snapshots = self.0.lock();
        let excess_count = snapshots.len().saturating_sub(MAX_OLD_SNAPSHOT_COUNT);
        let mut index = 0..;
        let closed = Vec::from_iter(snapshots.extract_if(.., |id, (snapshot, last_use)| {
            let is_unused = index.next() < Some(excess_count) || last_use.elapsed() > IDLE_TIMEOUT;
            (is_unused && Some(*id) < latest_id) || snapshot.get_lease_error().is_some()
        }));
        drop(snapshots);
        drop(closed);
    }
}
