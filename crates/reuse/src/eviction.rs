//! Frees the partial results that save the fewest scanned rows for each byte.
//!
//! A template's roots are evicted together, because each of its requests needs all of them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use pagelayer_duckdb_format::Fingerprint;

use crate::cache::{CellCache, Entries, Entry};

/// An entry that was used within this time belongs to the edge of a current window.
const EDGE_DURATION: Duration = Duration::from_secs(30);
/// Only a later edge or an update needs any other entry that is not a root.
const SPARE_WEIGHT: f32 = 0.001;
/// Keeps the values of idle templates apart.
const MIN_RATE: f32 = 1e-9;

/// A template's cells, and its rate of requests.
pub(crate) type Candidate<'a> = (&'a CellCache, f32);

/// `None` for a root.
fn estimate_value(entry: &Entry, rate: f32, now: Instant) -> Option<f32> {
    let is_edge = now - entry.used_at < EDGE_DURATION;
    let weight = if is_edge { 1.0 } else { SPARE_WEIGHT };
    let value =
        weight * rate.max(MIN_RATE) * entry.row_count as f32 / entry.partial.size_bytes as f32;
    (!entry.is_root).then_some(value)
}

/// Returns the value and the bytes of the roots and the interiors. All other entries go before them.
fn estimate_root_value(entries: &Entries, rate: f32) -> (f32, u64) {
    let roots = entries.nodes.values().filter(|entry| entry.is_root);
    let row_count: u64 = roots.clone().map(|entry| entry.row_count).sum();
    let root_bytes: u64 = roots.map(|entry| entry.partial.size_bytes).sum();
    let size_bytes =
        root_bytes + entries.get_size_bytes() - entries.node_bytes - entries.edge_bytes;
    (
        rate.max(MIN_RATE) * row_count as f32 / size_bytes.max(1) as f32,
        size_bytes,
    )
}

/// Frees about `excess_bytes`. Returns the indexes of the candidates that have lost everything.
pub(crate) fn evict_entries(
    candidates: &[Candidate],
    excess_bytes: u64,
    now: Instant,
) -> Vec<usize> {
    let mut values = Vec::new();
    let mut root_values = Vec::new();
    for &candidate in candidates {
        let entries = candidate.0.entries.lock();
        let (root_value, root_bytes) = estimate_root_value(&entries, candidate.1);
        let edges = (entries.edges.iter())
            .flat_map(|(leaf, edges)| edges.iter().map(move |edge| (leaf, edge)));
        for (leaf, entry) in entries.nodes.iter().chain(edges) {
            let value = estimate_value(entry, candidate.1, now)
                .filter(|_| !entries.pinned_leaves.contains(leaf));
            values.extend(
                value.map(|value| (value.min(root_value.next_down()), entry.partial.size_bytes)),
            );
        }
        values.push((root_value, root_bytes));
        root_values.push((root_value, root_bytes));
    }
    values.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
    let (mut max_value, mut freed_bytes) = (f32::NEG_INFINITY, 0);
    while freed_bytes < excess_bytes
        && let Some((value, size_bytes)) = values.pop()
    {
        (max_value, freed_bytes) = (value, freed_bytes + size_bytes);
    }
    let mut evicted_indexes = Vec::new();
    for (index, (&candidate, (root_value, root_bytes))) in
        candidates.iter().zip(root_values).enumerate()
    {
        let mut entries = candidate.0.entries.lock();
        if root_value <= max_value && root_bytes > 0 {
            entries.retain_nodes(|_, _| false);
            entries.retain_edges(|_, _| false);
            entries.interiors.clear();
            evicted_indexes.push(index);
            continue;
        }
        let pinned_leaves = entries.pinned_leaves.clone();
        let is_kept = |leaf: &Fingerprint, entry: &Entry| {
            pinned_leaves.contains(leaf)
                || estimate_value(entry, candidate.1, now)
                    .is_none_or(|value| value.min(root_value.next_down()) > max_value)
        };
        entries.retain_edges(is_kept);
        entries.retain_nodes(|leaf, entry| {
            is_kept(leaf, entry)
                || (entry.partial.keep_late_cells())
                    .map(|late| entry.partial = Arc::new(late))
                    .is_some()
        });
    }
    evicted_indexes
}
