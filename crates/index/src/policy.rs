//! Size tiering, which keeps the chain depth logarithmic in the number of entries (I10).

use pagelayer_core::{LayerRef, Manifest};

use crate::MAX_CHUNK_ITEMS;

/// A layer stays unmerged while it has this many times the entries of all newer layers together.
const SIZE_RATIO: u64 = 4;
const MIN_MERGE_WIDTH: usize = 4;

/// Returns how many of the newest `layers` to merge, or `None` if the chain is shallow enough.
pub fn select_layers_to_merge(layers: &[LayerRef]) -> Option<usize> {
    // A seal is waiting. The smallest merge is quick, and leaves alone the older layers that a long
    // merge on another node may be about to replace.
    if layers.len() >= Manifest::MAX_DEPTH {
        return Some(MIN_MERGE_WIDTH);
    }
    let mut newer_entry_count = 0u64;
    let mut layer_count = 0;
    for (index, layer) in layers.iter().enumerate() {
        let entry_count = layer.entry_count.max(MAX_CHUNK_ITEMS as u64);
        if entry_count <= newer_entry_count.saturating_mul(SIZE_RATIO) {
            layer_count = index + 1;
        }
        newer_entry_count += entry_count;
    }
    (layer_count >= MIN_MERGE_WIDTH).then_some(layer_count)
}
