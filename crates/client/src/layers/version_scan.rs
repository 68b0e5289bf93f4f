//! A scan over all keys of a manifest that can continue on a newer one.

use std::sync::Arc;

use futures::{StreamExt, stream};
use pagelayer_core::{Manifest, PageKey, SnapshotId};
use pagelayer_index::{IndexEntry, get_visible_limit};

use super::VersionCursor;
use crate::{Cluster, PageTableStream, Result, SnapshotReader};

pub struct VersionScan {
    manifest: Arc<Manifest>,
    cursor: VersionCursor,
    /// Supplies a newer manifest after compaction has freed a chunk.
    reader: Option<SnapshotReader>,
    last_key: Option<PageKey>,
    versions: Vec<IndexEntry>,
}

impl VersionScan {
    pub(super) fn new(
        cluster: &Cluster,
        manifest: Arc<Manifest>,
        snapshot_id: SnapshotId,
        reader: Option<SnapshotReader>,
    ) -> Self {
        Self {
            cursor: open_cursor(cluster, &manifest, snapshot_id, None),
            manifest,
            reader,
            last_key: None,
            versions: Vec::new(),
        }
    }

    /// Returns the versions of the next key, newest first. There is at least one.
    pub async fn next_versions(&mut self) -> Result<Option<&[IndexEntry]>> {
        loop {
            match self.cursor.next_versions().await {
                Ok(None) => return Ok(None),
                Ok(Some(versions)) if Some(versions[0].key) <= self.last_key => {}
                Ok(Some(versions)) => {
                    self.last_key = Some(versions[0].key);
                    std::mem::swap(versions, &mut self.versions);
                    return Ok(Some(&self.versions));
                }
                Err(error) => {
                    let Some(reader) = &self.reader else {
                        return Err(error);
                    };
                    reader.recover_from(error, &self.manifest).await?;
                    self.manifest = reader.manifest();
                    let (cluster, id) = (reader.cluster(), reader.record().id);
                    self.cursor = open_cursor(cluster, &self.manifest, id, self.last_key);
                }
            }
        }
    }

    pub(super) fn into_page_table(self, snapshot_id: SnapshotId) -> PageTableStream {
        stream::try_unfold(Box::new(self), move |mut scan| async move {
            while let Some(versions) = scan.next_versions().await? {
                let mut versions = versions.iter().copied();
                if let Some(entry) = versions.find(|entry| entry.snapshot_id <= snapshot_id)
                    && let Some(page) = entry.page
                {
                    return Ok(Some(((entry.key, page), scan)));
                }
            }
            Ok(None)
        })
        .boxed()
    }
}

fn open_cursor(
    cluster: &Cluster,
    manifest: &Manifest,
    snapshot_id: SnapshotId,
    after_key: Option<PageKey>,
) -> VersionCursor {
    let mut layers = manifest.layers.clone();
    layers.retain(|layer| get_visible_limit(layer, snapshot_id).is_some());
    VersionCursor::new(cluster, &layers, after_key)
}
