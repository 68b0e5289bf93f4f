//! The space that old snapshots hold: the page versions that the latest snapshot no longer sees.

use std::collections::BTreeMap;

use pagelayer_core::{Manifest, SnapshotId};
use pagelayer_index::{IndexEntry, list_visible_pages};

use super::VersionCursor;
use crate::{Result, SnapshotReader};

/// Plain bytes of one copy, before compression.
#[derive(Debug, Default)]
pub struct SupersededPages {
    /// By the first and the last of the measured snapshots that see them.
    bytes_by_range: BTreeMap<(SnapshotId, SnapshotId), u64>,
}

impl SupersededPages {
    /// Measures the pages that `snapshot_ids` (ascending, retained) see and `latest` does not.
    /// It scans only the layers with changes after the oldest of them.
    pub async fn measure(latest: &SnapshotReader, snapshot_ids: &[SnapshotId]) -> Result<Self> {
        let older_count = snapshot_ids.partition_point(|id| *id < latest.record().id);
        let snapshot_ids = [&snapshot_ids[..older_count], &[latest.record().id]].concat();
        loop {
            let manifest = latest.manifest();
            match Self::scan_layers(latest, &manifest, &snapshot_ids).await {
                Err(error) => latest.recover_from(error, &manifest).await?,
                result => return result,
            }
        }
    }

    async fn scan_layers(
        latest: &SnapshotReader,
        manifest: &Manifest,
        snapshot_ids: &[SnapshotId],
    ) -> Result<Self> {
        let mut pages = Self::default();
        let [oldest_id, .., latest_id] = *snapshot_ids else {
            return Ok(pages);
        };
        let mut layers = manifest.layers.clone();
        let newer_count = layers.partition_point(|layer| layer.last_snapshot_id > oldest_id);
        let older_manifest = Manifest {
            layers: layers.split_off(newer_count),
        };
        let cluster = latest.cluster();
        let mut cursor = VersionCursor::new(cluster, &layers, None);
        while let Some(versions) = cursor.next_versions().await? {
            let IndexEntry {
                key, snapshot_id, ..
            } = versions[versions.len() - 1];
            if snapshot_id > oldest_id {
                versions.push(IndexEntry {
                    key,
                    snapshot_id: oldest_id,
                    page: cluster.lookup_page(&older_manifest, oldest_id, key).await?,
                });
            }
            for (page, indexes) in list_visible_pages(versions, snapshot_ids) {
                let range = (snapshot_ids[indexes.start], snapshot_ids[indexes.end - 1]);
                if range.1 != latest_id {
                    *pages.bytes_by_range.entry(range).or_default() += u64::from(page.length);
                }
            }
        }
        Ok(pages)
    }

    /// The bytes that any of `snapshot_ids` (ascending, among those measured) sees.
    pub fn sum_bytes(&self, snapshot_ids: &[SnapshotId]) -> u64 {
        let ranges = self.bytes_by_range.iter();
        let visible = ranges.filter(|((first_id, last_id), _)| {
            let index = snapshot_ids.partition_point(|id| id < first_id);
            snapshot_ids.get(index).is_some_and(|id| id <= last_id)
        });
        visible.map(|(_, byte_count)| byte_count).sum()
    }
}
