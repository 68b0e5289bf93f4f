//! The pages that each recent seal changed.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt};
use pagelayer_client::{Cluster, IndexEntry, Result};
use pagelayer_core::{FileId, LayerRef, PageKey, SnapshotId};
use parking_lot::Mutex;

const MAX_SNAPSHOT_COUNT: usize = 32;
/// 8 GiB of default-size blocks. A larger layer is not recorded.
const MAX_LAYER_ENTRY_COUNT: usize = 1 << 15;

#[derive(Default)]
pub struct ChangeHistory(Mutex<BTreeMap<SnapshotId, Vec<PageKey>>>);

impl ChangeHistory {
    /// Reads the layer that the seal of `snapshot_id` wrote. Returns its first entries, ascending.
    pub async fn load(
        &self,
        cluster: &Cluster,
        snapshot_id: SnapshotId,
        layer: LayerRef,
    ) -> Result<Vec<IndexEntry>> {
        let entries = cluster.stream_layer(layer).take(MAX_LAYER_ENTRY_COUNT + 1);
        let entries: Vec<_> = entries.try_collect().await?;
        if entries.len() <= MAX_LAYER_ENTRY_COUNT {
            let mut history = self.0.lock();
            history.insert(snapshot_id, entries.iter().map(|entry| entry.key).collect());
            if history.len() > MAX_SNAPSHOT_COUNT {
                history.pop_first();
            }
        }
        Ok(entries)
    }

    /// Returns the ascending numbers of the database file's pages that changed after `old_id`, up
    /// to and including `new_id`, or `None` unless every seal in between is recorded.
    pub fn list_changed_pages(&self, old_id: SnapshotId, new_id: SnapshotId) -> Option<Vec<u64>> {
        let history = self.0.lock();
        let mut page_numbers = Vec::new();
        for id in old_id.0 + 1..=new_id.0 {
            let keys = history.get(&SnapshotId(id))?.iter();
            let keys = keys.filter(|key| key.file == FileId::Database);
            page_numbers.extend(keys.map(|key| key.page_number));
        }
        page_numbers.sort_unstable();
        page_numbers.dedup();
        Some(page_numbers)
    }
}
