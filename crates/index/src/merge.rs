//! A streaming merge of adjacent layers, and the rule for the versions that it keeps (I3).

use std::collections::VecDeque;
use std::ops::Range;

use pagelayer_core::{LayerRef, PageKey, PageRef, SnapshotId};

use crate::IndexEntry;

#[derive(Debug, PartialEq, Eq)]
pub enum MergeStep<'a> {
    /// Call [`Merge::supply`] for the layer at this index.
    NeedLeaf(usize),
    /// Every version of the next key, newest first.
    Versions(&'a mut Vec<IndexEntry>),
    Finished,
}

struct Input {
    ceiling: Option<SnapshotId>,
    entries: VecDeque<IndexEntry>,
    is_exhausted: bool,
}

/// Groups the entries of a chain of layers by key, and applies the layers' ceilings.
pub struct Merge {
    inputs: Vec<Input>,
    versions: Vec<IndexEntry>,
}

impl Merge {
    /// `layers` is ordered newest first.
    pub fn new(layers: &[LayerRef]) -> Self {
        let inputs = layers.iter().map(|layer| Input {
            ceiling: layer.ceiling,
            entries: VecDeque::new(),
            is_exhausted: false,
        });
        Self {
            inputs: inputs.collect(),
            versions: Vec::new(),
        }
    }

    /// Adds the next leaf of a layer, or `None` after its last one.
    pub fn supply(&mut self, layer_index: usize, leaf: Option<&[IndexEntry]>) {
        let input = &mut self.inputs[layer_index];
        input.is_exhausted = leaf.is_none();
        let ceiling = input.ceiling.unwrap_or(SnapshotId(u64::MAX));
        let entries = leaf.unwrap_or_default().iter();
        input
            .entries
            .extend(entries.filter(|entry| entry.snapshot_id <= ceiling));
    }

    pub fn advance(&mut self) -> MergeStep<'_> {
        let mut lowest_key: Option<PageKey> = None;
        for (layer_index, input) in self.inputs.iter().enumerate() {
            let key = input.entries.front().map(|entry| entry.key);
            // The versions of the last buffered key may continue in the next leaf.
            if !input.is_exhausted && key == input.entries.back().map(|entry| entry.key) {
                return MergeStep::NeedLeaf(layer_index);
            }
            if key.is_some() && (lowest_key.is_none() || key < lowest_key) {
                lowest_key = key;
            }
        }
        let Some(key) = lowest_key else {
            return MergeStep::Finished;
        };
        self.versions.clear();
        for input in &mut self.inputs {
            while let Some(entry) = input.entries.pop_front_if(|entry| entry.key == key) {
                self.versions.push(entry);
            }
        }
        MergeStep::Versions(&mut self.versions)
    }
}

/// Keeps the newest of `versions`, which future snapshots see, and those that a snapshot in
/// `retained_snapshot_ids` (ascending) sees. With `includes_oldest_layer`, it also drops tombstones
/// that hide nothing.
pub fn retain_visible_versions(
    versions: &mut Vec<IndexEntry>,
    retained_snapshot_ids: &[SnapshotId],
    includes_oldest_layer: bool,
) {
    let mut replaced_at: Option<SnapshotId> = None;
    versions.retain(|entry| {
        replaced_at
            .replace(entry.snapshot_id)
            .is_none_or(|replaced_at| {
                let index = retained_snapshot_ids.partition_point(|id| *id < entry.snapshot_id);
                retained_snapshot_ids
                    .get(index)
                    .is_some_and(|id| *id < replaced_at)
            })
    });
    while includes_oldest_layer && versions.pop_if(|entry| entry.page.is_none()).is_some() {}
}

/// Lists the pages among `versions` (newest first) that some of `snapshot_ids` (ascending) see, each
/// with the indexes of those snapshots.
pub fn list_visible_pages(
    versions: &[IndexEntry],
    snapshot_ids: &[SnapshotId],
) -> impl Iterator<Item = (PageRef, Range<usize>)> {
    let mut end = snapshot_ids.len();
    versions.iter().filter_map(move |entry| {
        let start = snapshot_ids[..end].partition_point(|id| *id < entry.snapshot_id);
        let indexes = start..std::mem::replace(&mut end, start);
        Some((entry.page?, indexes)).filter(|(_, indexes)| !indexes.is_empty())
    })
}

/// The first and last snapshot id of the merge of `layers`.
pub fn get_merged_range(layers: &[LayerRef]) -> (SnapshotId, SnapshotId) {
    let first = layers.iter().map(|layer| layer.first_snapshot_id).min();
    let last = layers.iter().map(|layer| {
        layer
            .last_snapshot_id
            .min(layer.ceiling.unwrap_or(layer.last_snapshot_id))
    });
    (first.unwrap_or_default(), last.max().unwrap_or_default())
}
