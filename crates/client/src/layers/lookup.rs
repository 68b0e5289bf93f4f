//! Resolves a page against one manifest. A layer is never skipped: a missing chunk is an error (I3).

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use pagelayer_core::{Manifest, PageKey, PageRef, SnapshotId};
use pagelayer_index::{LayerLookup, get_visible_limit, search_layer};

use crate::{Cluster, Result};

impl Cluster {
    /// Like [`Self::lookup_page`], from cached chunks alone. Returns `None` if one is missing.
    pub fn try_lookup_page(
        &self,
        manifest: &Manifest,
        snapshot_id: SnapshotId,
        key: PageKey,
    ) -> Option<Option<PageRef>> {
        let chunks = self.chunk_cache().read();
        for layer in &manifest.layers {
            let Some(limit) = get_visible_limit(layer, snapshot_id) else {
                continue;
            };
            let get_chunk = |page: &PageRef| chunks.get(page.id).map(|chunk| &**chunk);
            match search_layer(layer.root, key, limit, get_chunk) {
                LayerLookup::Found(page) => return Some(page),
                LayerLookup::Absent => {}
                LayerLookup::MissingChunk(_) => return None,
            }
        }
        Some(None)
    }

    /// Returns the version of `key` in a snapshot, or `None` for a page of zeros.
    ///
    /// All layers are searched concurrently, so a cold lookup takes as many round trips as the
    /// tallest tree has levels, whatever the depth of the chain.
    pub async fn lookup_page(
        &self,
        manifest: &Manifest,
        snapshot_id: SnapshotId,
        key: PageKey,
    ) -> Result<Option<PageRef>> {
        if let Some(page) = self.try_lookup_page(manifest, snapshot_id, key) {
            return Ok(page);
        }
        let mut searches = FuturesOrdered::new();
        for layer in &manifest.layers {
            if let Some(limit) = get_visible_limit(layer, snapshot_id) {
                searches.push_back(self.search_subtree(layer.root, key, limit));
            }
        }
        while let Some(result) = searches.next().await {
            if let LayerLookup::Found(page) = result? {
                return Ok(page);
            }
        }
        Ok(None)
    }

    /// Returns `Found` or `Absent`.
    async fn search_subtree(
        &self,
        mut subtree: PageRef,
        key: PageKey,
        limit: SnapshotId,
    ) -> Result<LayerLookup> {
        loop {
            let chunk = self.load_chunk(subtree).await?;
            let get_chunk = |page: &PageRef| (*page == subtree).then_some(&*chunk);
            match search_layer(subtree, key, limit, get_chunk) {
                LayerLookup::MissingChunk(child) => subtree = child,
                result => return Ok(result),
            }
        }
    }
}
