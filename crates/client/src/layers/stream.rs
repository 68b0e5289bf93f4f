//! Sequential reads of layers, with read-ahead and in bounded memory. They bypass the chunk cache.

use std::sync::Arc;

use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt, TryStreamExt};
use pagelayer_core::{LayerRef, Manifest, PageKey, PageRef, SnapshotId};
use pagelayer_index::{Chunk, IndexEntry, Merge, MergeStep};
use pagelayer_rpc::protocol::storage::ReadPriority;
use tokio_util::task::AbortOnDropHandle;

use super::chunk_cache::flatten_task_result;
use crate::{Cluster, Result, VersionScan};

const READ_AHEAD_CHUNK_COUNT: usize = 16;

/// The pages of a snapshot in ascending key order.
pub type PageTableStream = BoxStream<'static, Result<(PageKey, PageRef)>>;
type ChunkStream = BoxStream<'static, Result<(PageRef, Arc<Chunk>)>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LayerItem {
    /// A page that holds a part of the layer itself.
    Chunk(PageRef),
    Entry(IndexEntry),
}

impl Cluster {
    /// Streams every chunk and every entry of `layer`, also the entries above its ceiling.
    pub fn walk_layer(&self, layer: LayerRef) -> BoxStream<'static, Result<LayerItem>> {
        stream_chunks(self.clone(), vec![layer.root], None)
            .map_ok(|(page, chunk)| {
                let mut items = vec![Ok(LayerItem::Chunk(page))];
                if let Chunk::Leaf(entries) = &*chunk {
                    items.extend(entries.iter().map(|entry| Ok(LayerItem::Entry(*entry))));
                }
                stream::iter(items)
            })
            .try_flatten()
            .boxed()
    }

    /// Streams the entries of `layer` up to its ceiling, in order.
    pub fn stream_layer(&self, layer: LayerRef) -> BoxStream<'static, Result<IndexEntry>> {
        let ceiling = layer.ceiling.unwrap_or(SnapshotId(u64::MAX));
        self.walk_layer(layer)
            .try_filter_map(move |item| {
                std::future::ready(Ok(match item {
                    LayerItem::Entry(entry) if entry.snapshot_id <= ceiling => Some(entry),
                    _ => None,
                }))
            })
            .boxed()
    }

    /// Streams the page table of a snapshot from one manifest. Compaction can make it fail;
    /// [`crate::SnapshotReader::stream_pages`] resumes instead.
    pub fn stream_page_table(
        &self,
        manifest: Manifest,
        snapshot_id: SnapshotId,
    ) -> PageTableStream {
        VersionScan::new(self, Arc::new(manifest), snapshot_id, None).into_page_table(snapshot_id)
    }
}

/// Streams the trees under `roots` depth first, except the subtrees that end at or before `after_key`.
fn stream_chunks(cluster: Cluster, roots: Vec<PageRef>, after_key: Option<PageKey>) -> ChunkStream {
    let fetching_cluster = cluster.clone();
    stream::iter(roots)
        .map(move |page| {
            // A task makes progress while the consumer is busy with another layer.
            let cluster = fetching_cluster.clone();
            AbortOnDropHandle::new(tokio::spawn(async move {
                let chunk = cluster.fetch_chunk(page, ReadPriority::Prefetch).await?;
                Ok((page, chunk))
            }))
            .map(flatten_task_result)
        })
        .buffered(READ_AHEAD_CHUNK_COUNT)
        .map_ok(move |(page, chunk)| {
            let mut subtrees = Vec::new();
            if let Chunk::Branch(children) = &*chunk {
                let children = children.iter();
                let unread = children.filter(|child| Some(child.last_key) > after_key);
                subtrees.extend(unread.map(|child| child.chunk));
            }
            let descendants = stream_chunks(cluster.clone(), subtrees, after_key);
            stream::iter([Ok((page, chunk))]).chain(descendants)
        })
        .try_flatten()
        .boxed()
}

/// Iterates over the keys of a chain of layers.
pub(crate) struct VersionCursor {
    merge: Merge,
    layers: Vec<ChunkStream>,
    versions: Vec<IndexEntry>,
}

impl VersionCursor {
    /// The versions of keys up to `after_key` may be incomplete or absent.
    pub fn new(cluster: &Cluster, layers: &[LayerRef], after_key: Option<PageKey>) -> Self {
        let open_layer =
            |layer: &LayerRef| stream_chunks(cluster.clone(), vec![layer.root], after_key);
        Self {
            merge: Merge::new(layers),
            layers: layers.iter().map(open_layer).collect(),
            versions: Vec::new(),
        }
    }

    /// Returns every version of the next key, newest first.
    pub async fn next_versions(&mut self) -> Result<Option<&mut Vec<IndexEntry>>> {
        loop {
            match self.merge.advance() {
                MergeStep::Finished => return Ok(None),
                MergeStep::Versions(versions) => {
                    std::mem::swap(versions, &mut self.versions);
                    return Ok(Some(&mut self.versions));
                }
                MergeStep::NeedLeaf(index) => match self.layers[index].try_next().await? {
                    None => self.merge.supply(index, None),
                    Some((_, chunk)) => {
                        if let Chunk::Leaf(entries) = &*chunk {
                            self.merge.supply(index, Some(entries));
                        }
                    }
                },
            }
        }
    }
}
