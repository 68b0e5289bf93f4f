//! Resolves a page against one manifest. A layer is never skipped: a missing chunk is an error (I3).

use futures::StreamExt;
use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use pagelayer_core::{Manifest, PageKey, PageRef, SnapshotId};
use pagelayer_index::{Chunk, LayerLookup, get_visible_limit, search_layer};

use crate::{Cluster, Result};

/// About 1 MB: the whole index of 32,000 page versions, or the branches of 16 million.
const MAX_PRELOADED_CHUNK_COUNT: usize = 64;

impl Cluster {
    /// Caches the upper levels of each layer, so that the first lookups take fewer round trips.
    pub async fn preload_layers(&self, manifest: &Manifest) -> Result<()> {
        let mut level: Vec<_> = manifest.layers.iter().map(|layer| layer.root).collect();
        let mut chunk_count = level.len();
        while !level.is_empty() {
            let loads = level.drain(..).map(|page| self.load_chunk(page));
            for chunk in try_join_all(loads).await? {
                if let Chunk::Branch(children) = &*chunk
                    && chunk_count + children.len() <= MAX_PRELOADED_CHUNK_COUNT
                {
                    chunk_count += children.len();
                    level.extend(children.iter().map(|child| child.chunk));
                }
            }
        }
        Ok(())
    }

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
