//! Builds a layer from sorted entries, holding one partial chunk for each tree level.

use bytes::Bytes;
use pagelayer_core::{LayerRef, PageRef, SnapshotId};

use crate::chunk::SortKey;
use crate::{ChildRef, Chunk, IndexEntry};

/// A full chunk has about 17 KB, and three levels hold 134 million entries.
pub const MAX_CHUNK_ITEMS: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("invalid layer: {0}")]
pub struct InvalidLayer(String);

/// The `store` callbacks take a finished chunk and return the reference under which it is stored.
pub struct LayerBuilder {
    max_chunk_items: usize,
    entries: Vec<IndexEntry>,
    /// The partial branch of each level, lowest first.
    branches: Vec<Vec<ChildRef>>,
    last_sort_key: Option<SortKey>,
    snapshot_range: Option<(SnapshotId, SnapshotId)>,
    entry_count: u64,
}

impl Default for LayerBuilder {
    fn default() -> Self {
        Self::with_chunk_size(MAX_CHUNK_ITEMS)
    }
}

impl LayerBuilder {
    pub fn with_chunk_size(max_chunk_items: usize) -> Self {
        assert!(max_chunk_items >= 2, "max_chunk_items must be at least 2");
        Self {
            max_chunk_items,
            entries: Vec::new(),
            branches: Vec::new(),
            last_sort_key: None,
            snapshot_range: None,
            entry_count: 0,
        }
    }

    pub fn push(
        &mut self,
        entry: IndexEntry,
        store: &mut impl FnMut(Bytes) -> PageRef,
    ) -> Result<(), InvalidLayer> {
        if self.last_sort_key >= Some(entry.sort_key()) {
            return Err(InvalidLayer(format!("{entry:?} is out of order")));
        }
        if self.entries.len() == self.max_chunk_items {
            self.flush_leaf(store);
        }
        let id = entry.snapshot_id;
        let (lowest, highest) = self.snapshot_range.unwrap_or((id, id));
        self.snapshot_range = Some((lowest.min(id), highest.max(id)));
        self.last_sort_key = Some(entry.sort_key());
        self.entry_count += 1;
        self.entries.push(entry);
        Ok(())
    }

    pub fn finish(
        mut self,
        first_snapshot_id: SnapshotId,
        last_snapshot_id: SnapshotId,
        store: &mut impl FnMut(Bytes) -> PageRef,
    ) -> Result<LayerRef, InvalidLayer> {
        if let Some((lowest, highest)) = self.snapshot_range
            && (lowest < first_snapshot_id || highest > last_snapshot_id)
        {
            return Err(InvalidLayer(format!(
                "entries of snapshots {lowest} to {highest} are outside the range {first_snapshot_id} to {last_snapshot_id}"
            )));
        }
        let root = if self.branches.is_empty() {
            Chunk::Leaf(self.entries)
        } else {
            self.flush_leaf(store);
            let mut level = 0;
            while level + 1 < self.branches.len() {
                self.flush_branch(level, store);
                level += 1;
            }
            Chunk::Branch(self.branches.swap_remove(level))
        };
        Ok(LayerRef {
            root: store(root.encode()),
            first_snapshot_id,
            last_snapshot_id,
            entry_count: self.entry_count,
            ceiling: None,
        })
    }

    fn flush_leaf(&mut self, store: &mut impl FnMut(Bytes) -> PageRef) {
        let entries = std::mem::take(&mut self.entries);
        let (first, last) = (entries[0], entries[entries.len() - 1]);
        let child = ChildRef {
            first_key: first.key,
            last_key: last.key,
            last_snapshot_id: last.snapshot_id,
            chunk: store(Chunk::Leaf(entries).encode()),
        };
        self.push_child(0, child, store);
    }

    fn flush_branch(&mut self, level: usize, store: &mut impl FnMut(Bytes) -> PageRef) {
        let children = std::mem::take(&mut self.branches[level]);
        let (first, last) = (children[0], children[children.len() - 1]);
        let child = ChildRef {
            first_key: first.first_key,
            chunk: store(Chunk::Branch(children).encode()),
            ..last
        };
        self.push_child(level + 1, child, store);
    }

    fn push_child(
        &mut self,
        level: usize,
        child: ChildRef,
        store: &mut impl FnMut(Bytes) -> PageRef,
    ) {
        if level == self.branches.len() {
            self.branches.push(Vec::new());
        }
        if self.branches[level].len() == self.max_chunk_items {
            self.flush_branch(level, store);
        }
        self.branches[level].push(child);
    }
}
