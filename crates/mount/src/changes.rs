//! The pages that each recent seal changed.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt};
use pagelayer_client::{Cluster, Result};
use pagelayer_core::{FileId, LayerRef, PageKey, SnapshotId};
use parking_lot::Mutex;

const MAX_SNAPSHOT_COUNT: usize = 32;
/// 8 GiB of default-size blocks. A larger layer is not recorded.
const MAX_LAYER_ENTRY_COUNT: usize = 1 << 15;

#[derive(Default)]
pub struct ChangeHistory(Mutex<BTreeMap<SnapshotId, Arc<[PageKey]>>>);

impl ChangeHistory {
    /// Reads the layer that the seal of `snapshot_id` wrote. Returns its first keys, ascending.
    pub async fn load(
        &self,
        cluster: &Cluster,
        snapshot_id: SnapshotId,
        layer: LayerRef,
    ) -> Result<Arc<[PageKey]>> {
        let entries = cluster.stream_layer(layer).take(MAX_LAYER_ENTRY_COUNT + 1);
        let keys: Vec<_> = entries.map_ok(|entry| entry.key).try_collect().await?;
        let keys = Arc::<[PageKey]>::from(keys);
        if keys.len() <= MAX_LAYER_ENTRY_COUNT {
            let mut history = self.0.lock();
            history.insert(snapshot_id, keys.clone());
            if history.len() > MAX_SNAPSHOT_COUNT {
                history.pop_first();
            }
        }
        Ok(keys)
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
