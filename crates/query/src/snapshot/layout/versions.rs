//! A bounded cache of what the parser has read, with the snapshots for which each value holds.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::sync::Arc;

use pagelayer_core::SnapshotId;
use pagelayer_duckdb_format::{FormatError, Result};
use parking_lot::RwLock;
use quick_cache::Weighter;
use quick_cache::unsync::Cache;

/// The unpublished snapshot, the latest, the one before, and one that a transaction holds.
const MAX_VERSION_COUNT: usize = 4;
/// How many snapshots an unchanged value is remembered for.
const MAX_SNAPSHOT_COUNT: usize = 16;
const VERSION_OVERHEAD_BYTES: u64 = 256;

pub struct Version<T> {
    /// Not a range: a restore can bring back the value after a snapshot that had another.
    snapshot_ids: BTreeSet<SnapshotId>,
    value: Result<Arc<T>>,
    /// Omits what it shares with the version before it.
    memory_bytes: u64,
}

struct VersionWeighter;

impl<K, T> Weighter<K, Vec<Version<T>>> for VersionWeighter {
    fn weight(&self, _: &K, versions: &Vec<Version<T>>) -> u64 {
        versions.iter().map(|version| version.memory_bytes).sum()
    }
}

pub struct VersionCache<K, T> {
    /// The versions of a key are in the order of their insertion.
    entries: RwLock<Cache<K, Vec<Version<T>>, VersionWeighter>>,
    max_entry_bytes: u64,
    get_memory_bytes: fn(&T, Option<&T>) -> usize,
}

impl<K: Eq + Hash, T> VersionCache<K, T> {
    pub fn new(capacity_bytes: u64, get_memory_bytes: fn(&T, Option<&T>) -> usize) -> Self {
        Self {
            entries: RwLock::new(Cache::with_weighter(capacity_bytes, VersionWeighter)),
            max_entry_bytes: capacity_bytes / 4 * 3,
            get_memory_bytes,
        }
    }

    pub fn get(&self, key: &K, snapshot_id: SnapshotId) -> Option<Result<Arc<T>>> {
        let entries = self.entries.read();
        let version = (entries.get(key)?.iter())
            .rfind(|version| version.snapshot_ids.contains(&snapshot_id))?;
        Some(version.value.clone())
    }

    /// Returns the value of the newest snapshot up to `snapshot_id` that has one, and that snapshot.
    pub fn find_predecessor(
        &self,
        key: &K,
        snapshot_id: SnapshotId,
    ) -> Option<(Arc<T>, SnapshotId)> {
        let entries = self.entries.read();
        let candidates = entries.get(key)?.iter().filter_map(|version| {
            let last_id = version.snapshot_ids.range(..=snapshot_id).next_back()?;
            Some((version.value.clone().ok()?, *last_id))
        });
        candidates.max_by_key(|(_, last_id)| *last_id)
    }

    pub fn measure_value(&self, value: &T) -> u64 {
        (self.get_memory_bytes)(value, None) as u64 + VERSION_OVERHEAD_BYTES
    }

    /// Updates the size of each version, and returns their sum.
    fn measure_versions(&self, versions: &mut [Version<T>]) -> u64 {
        let (mut previous, mut total_bytes) = (None, 0);
        for Version {
            value,
            memory_bytes,
            ..
        } in versions
        {
            if let Ok(value) = value {
                let value_bytes = (self.get_memory_bytes)(value, previous.replace(&**value));
                *memory_bytes = value_bytes as u64 + VERSION_OVERHEAD_BYTES;
            }
            total_bytes += *memory_bytes;
        }
        total_bytes
    }

    /// Stores and returns `value`, or an error if it is too large.
    pub fn insert(&self, key: K, snapshot_id: SnapshotId, value: Result<Arc<T>>) -> Result<Arc<T>> {
        let memory_bytes = match &value {
            Ok(value) => self.measure_value(value),
            Err(FormatError::Unsupported(_)) => VERSION_OVERHEAD_BYTES,
            Err(_) => return value,
        };
        if value.is_ok() && memory_bytes > self.max_entry_bytes {
            let message = format!(
                "the table's layout takes {memory_bytes} bytes, and --memory-limit allows {}: partition the table",
                self.max_entry_bytes
            );
            return self.insert(key, snapshot_id, Err(FormatError::Unsupported(message)));
        }
        let mut entries = self.entries.write();
        let mut versions = entries
            .get_mut(&key)
            .map(|mut versions| std::mem::take(&mut *versions))
            .unwrap_or_default();
        let is_same = |version: &mut Version<T>| matches!((&version.value, &value), (Ok(old), Ok(new)) if Arc::ptr_eq(old, new));
        let same_version = versions.extract_if(.., is_same).next();
        let mut snapshot_ids =
            same_version.map_or_else(BTreeSet::new, |version| version.snapshot_ids);
        if snapshot_ids.len() == MAX_SNAPSHOT_COUNT {
            snapshot_ids.pop_first();
        }
        snapshot_ids.insert(snapshot_id);
        versions.push(Version {
            snapshot_ids,
            value: value.clone(),
            memory_bytes,
        });
        while self.measure_versions(&mut versions) > self.max_entry_bytes && versions.len() > 1
            || versions.len() > MAX_VERSION_COUNT
        {
            // The next seal starts from the newest snapshot's version, so that one stays longest.
            let is_newest = (versions.iter())
                .all(|other| other.snapshot_ids.last() <= versions[0].snapshot_ids.last());
            versions.remove(usize::from(is_newest && versions.len() > 2));
        }
        entries.insert(key, versions);
        value
    }

    pub fn get_used_bytes(&self) -> u64 {
        self.entries.read().weight()
    }
}
