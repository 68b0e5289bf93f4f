//! Chooses the width of the buckets, and merges the partial results of a node's children.

use std::sync::Arc;
use std::time::Instant;

use pagelayer_analysis::{Result, TimeRange};

use crate::cache::CellCache;
use crate::partial::{Partial, get_bucket};
use crate::tree::{Node, Tree};

/// I23: a node with more input rows stays without a partial result.
const MAX_MERGE_ROW_COUNT: usize = 500_000;
/// A parent's bucket is this much wider than its duration, so that it mostly has one large cell.
const PARENT_BUCKET_FACTOR: u64 = 4;
/// A leaf's bucket is 1 to 4 times the time between two row groups. Even shifts keep neighbors equal.
const BUCKET_SHIFT_STEP: u32 = 2;
/// The ends of a bucket must be valid times.
pub(crate) const MAX_BUCKET_SHIFT: u32 = 56;
/// The size of a full row group is the largest among this many earlier ones.
const NEIGHBOR_COUNT: usize = 16;

fn get_bucket_shift(duration: u64) -> u32 {
    let bit_count = u64::BITS - duration.leading_zeros();
    bit_count
        .next_multiple_of(BUCKET_SHIFT_STEP)
        .min(MAX_BUCKET_SHIFT)
}

/// Estimates how long a full row group takes to arrive. Late rows make the minimum times useless.
fn estimate_duration(tree: &Tree, index: usize, full_row_count: u64) -> u64 {
    let leaf = tree.get_leaf(index);
    let previous = index.checked_sub(1).map(|index| tree.get_leaf(index).times);
    let steps = previous.map(|times| {
        [
            leaf.times.max.abs_diff(times.max),
            leaf.times.min.abs_diff(times.min),
        ]
    });
    let duration = (steps.into_iter().flatten().find(|&step| step > 0))
        .unwrap_or(leaf.times.max.abs_diff(leaf.times.min));
    duration.saturating_mul((full_row_count / leaf.row_count.max(1)).max(1))
}

/// A bucket shift for each of the row groups `indexes`. Similar neighbors get the same one, so that
/// one statement can scan them.
pub(crate) fn choose_bucket_shifts(tree: &Tree, indexes: &[usize]) -> Vec<u32> {
    let first_index = indexes.iter().copied().min().unwrap_or(0);
    let neighbors =
        (first_index.saturating_sub(NEIGHBOR_COUNT)..first_index).chain(indexes.iter().copied());
    let get_row_count = |index| tree.get_leaf(index).row_count;
    let full_row_count = neighbors.map(get_row_count).max().unwrap_or(0);
    let estimate = |&index: &usize| {
        let duration = estimate_duration(tree, index, full_row_count);
        (get_bucket_shift(duration), get_row_count(index))
    };
    let (estimates, mut shifts) = (Vec::from_iter(indexes.iter().map(estimate)), Vec::new());
    while shifts.len() < estimates.len() {
        let (mut min_shift, mut max_shift) = (u32::MAX, 0);
        let is_similar = |(shift, _): &(u32, u64)| {
            (min_shift, max_shift) = (min_shift.min(*shift), max_shift.max(*shift));
            max_shift - min_shift <= 2 * BUCKET_SHIFT_STEP
        };
        let mut run = Vec::from_iter(
            estimates[shifts.len()..]
                .iter()
                .copied()
                .take_while(is_similar),
        );
        let (length, row_count) = (run.len(), run.iter().map(|(_, count)| count).sum::<u64>());
        // The estimate for a small row group is unreliable, so the median of the others decides.
        run.retain(|(_, count)| 2 * count * length as u64 >= row_count);
        run.sort_unstable();
        shifts.resize(shifts.len() + length, run[run.len() / 2].0);
    }
    shifts
}

impl CellCache {
    /// Merges each missing node above the ascending `row_groups` whose children are all cached.
    pub(crate) fn merge_parents(
        &self,
        tree: &Tree,
        row_groups: &[usize],
        now: Instant,
    ) -> Result<()> {
        let mut row_groups = row_groups;
        (tree.list_roots())
            .try_for_each(|root| self.merge_subtree(root, &mut row_groups, false, now))
    }

    /// Removes the row groups of `node` from the end of `row_groups`.
    fn merge_subtree(
        &self,
        (start, node): (usize, &Node),
        row_groups: &mut &[usize],
        has_cached_ancestor: bool,
        now: Instant,
    ) -> Result<()> {
        let mut own_row_groups;
        (*row_groups, own_row_groups) =
            row_groups.split_at(row_groups.partition_point(|&index| index < start));
        if own_row_groups.is_empty() {
            return Ok(());
        }
        let is_cached = self.entries.lock().has_node(node);
        for child in node.list_children(start) {
            self.merge_subtree(
                child,
                &mut own_row_groups,
                has_cached_ancestor || is_cached,
                now,
            )?;
        }
        if !is_cached {
            self.merge_children(node, now)?;
        }
        if has_cached_ancestor {
            // It was scanned again, for the edge of a window.
            let mut entries = self.entries.lock();
            entries.pin_leaf(node);
            (entries.nodes.entry(node.fingerprint)).and_modify(|entry| entry.is_root = false);
        }
        Ok(())
    }

    /// Merges each missing node in `times` whose children are all cached, as after a copy or a delete.
    pub fn merge_tiers(&self, tree: &Tree, times: TimeRange, now: Instant) -> Result<()> {
        let (entries, mut nodes) = (self.entries.lock(), Vec::new());
        tree.visit_nodes(times, |_, node| {
            let is_missing = !node.is_leaf() && !entries.has_node(node);
            nodes.extend(is_missing.then_some(node));
            is_missing
        });
        drop(entries);
        nodes
            .into_iter()
            .rev()
            .try_for_each(|node| self.merge_children(node, now))
    }

    fn merge_children(&self, node: &Node, now: Instant) -> Result<()> {
        let children = (node.get_children().iter()).filter(|child| !child.times.is_empty());
        let entries = self.entries.lock();
        let partials = children
            .clone()
            .map(|child| entries.get_complete(child).cloned());
        let partials = Option::<Vec<Arc<Partial>>>::from_iter(partials).unwrap_or_default();
        drop(entries);
        let row_count: usize = partials.iter().map(|partial| partial.rows.row_count).sum();
        let Some(first) = partials
            .first()
            .filter(|_| row_count <= MAX_MERGE_ROW_COUNT)
        else {
            return Ok(());
        };
        // Each bucket of a child must lie in one bucket of its parent.
        let first_time = children.clone().next().map_or(0, |child| child.times.max);
        let duration = node
            .times
            .max
            .abs_diff(first_time)
            .saturating_mul(PARENT_BUCKET_FACTOR);
        let bucket_shift = (partials
            .iter()
            .filter_map(|partial| partial.bucket_shift)
            .max())
        .map(|shift| shift.max(get_bucket_shift(duration)));
        let get_start = |times: TimeRange| get_bucket(times.min, bucket_shift).min;
        let mut cells = Vec::from_iter(
            partials
                .iter()
                .flat_map(|partial| partial.list_cell_slices()),
        );
        cells.sort_by_key(|cell| get_start(cell.0));
        let groups = (cells.chunk_by(|left, right| get_start(left.0) == get_start(right.0)))
            .map(|group| group.iter().cloned());
        let partial =
            Partial::from_groups(&first.rows.schema, &self.functions, TimeRange::ALL, groups)?;
        let mut entries = self.entries.lock();
        entries.insert_node(
            node,
            Partial {
                bucket_shift,
                ..partial
            },
            now,
        );
        for child in children {
            (entries.nodes.entry(child.fingerprint)).and_modify(|entry| entry.is_root = false);
        }
        Ok(())
    }
}
