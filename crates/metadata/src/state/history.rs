//! The retained snapshots of one database, and the retention policy.
//!
//! Invariants:
//! - Snapshot ids are consecutive, so a missing id inside the range was deleted (I9).
//! - A lookup by time gives the answer that it would give without deletions, or `SnapshotGone`.
//!   This also holds if `sealed_at` goes backward.

use std::collections::BTreeMap;
use std::time::Duration;

use pagelayer_core::config::Settings;
use pagelayer_core::{SnapshotId, SnapshotRecord, Timestamp};
use pagelayer_rpc::protocol::metadata::{MetadataError, MetadataResult};
use serde::{Deserialize, Serialize};

const HOUR_MICROSECONDS: i64 = 3_600_000_000;
const DAY_MICROSECONDS: i64 = 24 * HOUR_MICROSECONDS;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct RetainedSnapshot {
    record: SnapshotRecord,
    /// The earliest `sealed_at` of the deleted snapshots between this one and the previous
    /// retained one.
    earliest_deleted_predecessor: Option<Timestamp>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    snapshots: BTreeMap<SnapshotId, RetainedSnapshot>,
    /// Above 1 in a clone. In a dropped database without snapshots, the lowest unused id.
    first_id: SnapshotId,
}

impl History {
    pub fn add_snapshot(&mut self, record: SnapshotRecord) {
        assert!(
            record.id >= self.get_next_id(),
            "I9: snapshot id {} was used before",
            record.id
        );
        if self.snapshots.is_empty() {
            self.first_id = record.id;
        }
        let snapshot = RetainedSnapshot {
            record,
            earliest_deleted_predecessor: None,
        };
        self.snapshots.insert(record.id, snapshot);
    }

    /// Deletes a snapshot, unless it is the newest.
    pub fn delete_snapshot(&mut self, id: SnapshotId) {
        let mut snapshots = self.snapshots.range_mut(id..);
        let (Some((_, deleted)), Some((_, successor))) = (snapshots.next(), snapshots.next())
        else {
            return;
        };
        if deleted.record.id == id {
            successor.earliest_deleted_predecessor = [
                deleted.earliest_deleted_predecessor,
                Some(deleted.record.sealed_at),
                successor.earliest_deleted_predecessor,
            ]
            .into_iter()
            .flatten()
            .min();
            self.snapshots.remove(&id);
        }
    }

    pub fn delete_all_snapshots(&mut self) {
        self.first_id = self.get_next_id();
        self.snapshots.clear();
    }

    /// Returns an id above that of every snapshot that this history has held.
    pub fn get_next_id(&self) -> SnapshotId {
        (self.get_newest()).map_or(self.first_id, |record| record.id.next())
    }

    /// The retained snapshots, oldest first.
    pub fn list_records(&self) -> impl ExactSizeIterator<Item = &SnapshotRecord> {
        self.snapshots.values().map(|snapshot| &snapshot.record)
    }

    pub fn get_newest(&self) -> Option<&SnapshotRecord> {
        let snapshot = self.snapshots.values().next_back()?;
        Some(&snapshot.record)
    }

    /// Treats the snapshots above `last_visible_id` as if they did not exist.
    pub fn find_by_id(
        &self,
        id: SnapshotId,
        last_visible_id: Option<SnapshotId>,
    ) -> MetadataResult<&SnapshotRecord> {
        if id < self.first_id || Some(id) > last_visible_id {
            return Err(MetadataError::NotFound(format!("snapshot {id}")));
        }
        let record = self.snapshots.get(&id).map(|snapshot| &snapshot.record);
        record.ok_or_else(|| MetadataError::SnapshotGone(id.to_string()))
    }

    pub fn find_by_time(
        &self,
        time: Timestamp,
        last_visible_id: Option<SnapshotId>,
    ) -> MetadataResult<&SnapshotRecord> {
        let visible = self.snapshots.range(..=last_visible_id.unwrap_or_default());
        for (_, snapshot) in visible.rev() {
            if snapshot.record.sealed_at <= time {
                return Ok(&snapshot.record);
            }
            if (snapshot.earliest_deleted_predecessor).is_some_and(|sealed_at| sealed_at <= time) {
                return Err(MetadataError::SnapshotGone(format!("at {time}")));
            }
        }
        Err(MetadataError::NotFound(format!(
            "a snapshot sealed at or before {time}"
        )))
    }

    /// The snapshots that the retention policy does not keep at `now`. Never the newest. A snapshot
    /// counts as the latest until `publication_delay` after its successor's cut.
    pub fn list_outside_policy<'a>(
        &'a self,
        settings: &'a Settings,
        now: Timestamp,
        publication_delay: Duration,
    ) -> impl Iterator<Item = SnapshotId> + 'a {
        let pairs = self.snapshots.values().zip(self.snapshots.values().skip(1));
        pairs.filter_map(move |(snapshot, successor)| {
            let sealed_at = snapshot.record.sealed_at;
            let superseded_at =
                (successor.earliest_deleted_predecessor).unwrap_or(successor.record.sealed_at);
            let is_last_of =
                |period| sealed_at.0.div_euclid(period) != superseded_at.0.div_euclid(period);
            let age = now.duration_since(sealed_at);
            // A lookup of any time inside the period succeeds, also after the database was idle.
            let is_kept = now.duration_since(superseded_at.max(sealed_at))
                < settings.retention.saturating_add(publication_delay)
                || (age < settings.hourly_retention && is_last_of(HOUR_MICROSECONDS))
                || (age < settings.daily_retention && is_last_of(DAY_MICROSECONDS));
            (!is_kept).then_some(snapshot.record.id)
        })
    }
}
