//! Finds the version of a page in one layer.

use std::cmp::Reverse;

use pagelayer_core::{LayerRef, PageKey, PageRef, SnapshotId};

use crate::Chunk;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LayerLookup {
    /// The layer decides the lookup; `None` is a tombstone.
    Found(Option<PageRef>),
    /// Continue with the next older layer.
    Absent,
    /// Load this chunk and search again. The layer must not be skipped (I3).
    MissingChunk(PageRef),
}

/// The highest snapshot id among the entries of `layer` that `snapshot_id` can see, or `None` if it
/// can see none of them.
pub fn get_visible_limit(layer: &LayerRef, snapshot_id: SnapshotId) -> Option<SnapshotId> {
    let limit = snapshot_id.min(layer.ceiling.unwrap_or(snapshot_id));
    (layer.entry_count > 0 && layer.first_snapshot_id <= limit).then_some(limit)
}

/// Descends from `subtree` to the newest entry for `key` with a snapshot id of at most `limit`.
pub fn search_layer<'a>(
    mut subtree: PageRef,
    key: PageKey,
    limit: SnapshotId,
    get_chunk: impl Fn(&PageRef) -> Option<&'a Chunk>,
) -> LayerLookup {
    let target = (key, Reverse(limit));
    loop {
        match get_chunk(&subtree) {
            None => return LayerLookup::MissingChunk(subtree),
            Some(Chunk::Leaf(entries)) => {
                let index = entries.partition_point(|entry| entry.sort_key() < target);
                return match entries.get(index) {
                    Some(entry) if entry.key == key => LayerLookup::Found(entry.page),
                    _ => LayerLookup::Absent,
                };
            }
            Some(Chunk::Branch(children)) => {
                let index = children.partition_point(|child| child.last_sort_key() < target);
                match children.get(index) {
                    Some(child) if child.first_key <= key => subtree = child.chunk,
                    _ => return LayerLookup::Absent,
                }
            }
        }
    }
}
