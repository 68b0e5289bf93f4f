//! Keeps slices of one table each attached, so that later statements find their blocks in DuckDB's cache.
//!
//! Invariant: a slice serves only the snapshot and the worker process that it was opened for (I29).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_analysis::Result;
use pagelayer_core::SnapshotId;
use pagelayer_engine_protocol::types::TableName;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{AttachedSlice, SliceTable, Slices};
use crate::engines::Instance;
use crate::snapshot::Snapshot;

const MAX_SLICE_COUNT: usize = 512;
/// Lookups in a large table open a slice each. They must not displace those of other tables.
const MAX_SLICE_COUNT_PER_TABLE: usize = 16;
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// For a snapshot before the latest, which its slices keep from being collected.
const OLD_IDLE_TIMEOUT: Duration = Duration::from_secs(1);

struct Entry {
    selection: SliceTable,
    slice: AttachedSlice,
    used_at: Instant,
}

#[derive(Default)]
struct TableSlices {
    entries: Vec<Entry>,
    /// Held while a slice is opened, so that concurrent requests share it.
    open_lock: Arc<tokio::sync::Mutex<()>>,
}

#[derive(Default)]
pub struct SliceCache(Mutex<BTreeMap<(SnapshotId, TableName), TableSlices>>);

impl SliceTable {
    /// Whether it has all that `other`, of the same table, selects.
    fn contains(&self, other: &Self) -> bool {
        (self.keeps_index || !other.keeps_index)
            && other.columns.iter().all(|name| self.columns.contains(name))
            && (other.row_groups.iter()).all(|index| self.row_groups.binary_search(index).is_ok())
    }
}

impl SliceCache {
    /// The slice can have more columns and row groups than `selection`.
    pub async fn get_or_open(
        &self,
        slices: &Slices,
        snapshot: &Arc<Snapshot>,
        selection: SliceTable,
        worker: &Arc<Instance>,
    ) -> Result<AttachedSlice> {
        let key = (snapshot.id, selection.table.clone());
        let find_slice = || {
            let mut tables = self.0.lock();
            let TableSlices { entries, open_lock } = tables.entry(key.clone()).or_default();
            entries.retain(|entry| entry.slice.is_usable(worker));
            let candidates = entries
                .iter_mut()
                .filter(|entry| entry.selection.contains(&selection));
            let entry = (candidates.min_by_key(|entry| entry.selection.row_groups.len()))
                .ok_or_else(|| open_lock.clone())?;
            entry.used_at = Instant::now();
            Ok::<_, Arc<tokio::sync::Mutex<()>>>(entry.slice.clone())
        };
        let _guard = match find_slice() {
            Ok(slice) => return Ok(slice),
            Err(open_lock) => open_lock.lock_owned().await,
        };
        if let Ok(slice) = find_slice() {
            return Ok(slice);
        }
        let slice = slices
            .open_slice(snapshot, vec![selection.clone()], worker)
            .await?;
        let mut tables = self.0.lock();
        let entries = &mut tables.entry(key).or_default().entries;
        if entries.len() >= MAX_SLICE_COUNT_PER_TABLE {
            entries.sort_by_key(|entry| entry.used_at);
            entries.remove(0);
        }
        entries.push(Entry {
            selection,
            slice: slice.clone(),
            used_at: Instant::now(),
        });
        Ok(slice)
    }

    /// For the slices of a statement that has failed.
    pub fn remove_slices(&self, slices: &[AttachedSlice]) {
        for table in self.0.lock().values_mut() {
            (table.entries).retain(|entry| {
                !slices
                    .iter()
                    .any(|slice| Arc::ptr_eq(&slice.0, &entry.slice.0))
            });
        }
    }

    /// Call it regularly.
    pub fn remove_idle_slices(&self, latest_id: Option<SnapshotId>) {
        let (mut tables, now) = (self.0.lock(), Instant::now());
        let mut times = Vec::from_iter(
            tables
                .values()
                .flat_map(|table| &table.entries)
                .map(|entry| entry.used_at),
        );
        let excess_count = times.len().saturating_sub(MAX_SLICE_COUNT);
        let min_used_at = (excess_count > 0).then(|| *times.select_nth_unstable(excess_count).1);
        tables.retain(|(snapshot_id, _), table| {
            let timeout = if Some(*snapshot_id) < latest_id {
                OLD_IDLE_TIMEOUT
            } else {
                IDLE_TIMEOUT
            };
            (table.entries).retain(|entry| {
                now - entry.used_at < timeout
                    && Some(entry.used_at) >= min_used_at
                    && entry.slice.has_lease()
            });
            !table.entries.is_empty() || Arc::strong_count(&table.open_lock) > 1
        });
    }
}
