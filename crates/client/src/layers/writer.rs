//! Uploads a layer.

use bytes::Bytes;
use pagelayer_core::{Checksum, LayerRef, PageRef, SnapshotId};
use pagelayer_index::{IndexEntry, LayerBuilder};
use tokio::sync::OwnedSemaphorePermit;

use crate::{PageWriter, Result};

/// An upper bound on the encoded size of a leaf.
const RESERVED_BYTES: usize = 32 * 1024;

/// Writes entries, in ascending key and then descending snapshot order, in bounded memory.
pub struct LayerWriter {
    pages: PageWriter,
    builder: LayerBuilder,
    /// Buffer space for the next chunk.
    permit: Option<OwnedSemaphorePermit>,
}

impl LayerWriter {
    pub fn new(pages: &PageWriter) -> Self {
        Self {
            pages: pages.clone(),
            builder: LayerBuilder::default(),
            permit: None,
        }
    }

    pub async fn push(&mut self, entry: IndexEntry) -> Result<()> {
        if self.permit.is_none() {
            self.permit = Some(self.pages.reserve(RESERVED_BYTES).await);
        }
        let mut store = |chunk| store_chunk(&self.pages, chunk, &mut self.permit);
        Ok(self.builder.push(entry, &mut store)?)
    }

    /// Returns once the layer, and every earlier page of its [`PageWriter`], is durable.
    pub async fn finish(
        mut self,
        first_snapshot_id: SnapshotId,
        last_snapshot_id: SnapshotId,
    ) -> Result<LayerRef> {
        let mut store = |chunk| store_chunk(&self.pages, chunk, &mut self.permit);
        let builder = self.builder;
        let layer = builder.finish(first_snapshot_id, last_snapshot_id, &mut store)?;
        self.pages.wait_durable(layer.root.id.sequence + 1).await?;
        Ok(layer)
    }
}

fn store_chunk(
    pages: &PageWriter,
    chunk: Bytes,
    permit: &mut Option<OwnedSemaphorePermit>,
) -> PageRef {
    let checksum = Checksum::compute(&chunk);
    pages.start_upload(chunk, checksum, permit.take())
}

/// Writes sorted `entries` as one layer, and returns once it is durable.
pub async fn write_layer(
    pages: &PageWriter,
    first_snapshot_id: SnapshotId,
    last_snapshot_id: SnapshotId,
    entries: impl IntoIterator<Item = IndexEntry>,
) -> Result<LayerRef> {
    let mut writer = LayerWriter::new(pages);
    for entry in entries {
        writer.push(entry).await?;
    }
    writer.finish(first_snapshot_id, last_snapshot_id).await
}
