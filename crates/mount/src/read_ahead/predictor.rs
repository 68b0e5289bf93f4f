//! Predicts the next blocks that one open file will read. No I/O.
//!
//! DuckDB scans row groups in order, and reads the same columns of each. A column that was read in
//! most of the recent row groups is therefore fetched for the next ones. Key lookups, and columns
//! that a filter mostly skips, never reach that share. A long run of consecutive blocks, as from
//! `cp`, is continued too.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::column_map::{Chunk, ColumnMap};

/// The number of row groups from which a column's share is computed.
const HISTORY_ROW_GROUP_COUNT: u32 = 16;
/// Bounds the state of one column.
const MAX_REMEMBERED_ROW_GROUP_COUNT: usize = 1024;
/// A read after this long belongs to another query.
const SCAN_IDLE_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than most chunks, whose blocks are consecutive too.
const MIN_SEQUENTIAL_RUN: u32 = 32;

#[derive(Default)]
pub struct Predictor {
    /// By table and column.
    scans: BTreeMap<(u32, u32), ColumnScan>,
    /// The consecutive blocks that were read last.
    run: std::ops::Range<u32>,
    run_predicted_until: u32,
}

/// Each column has its own position: a block can hold small chunks of distant row groups, so a
/// read of it says little about where the scan is.
#[derive(Default)]
struct ColumnScan {
    read_row_groups: BTreeSet<u32>,
    predicted_row_groups: BTreeSet<u32>,
    /// The size of the last chunk read, or 0 if the column is not being scanned.
    chunk_block_count: u32,
    /// Boot time.
    read_at: Duration,
}

impl Predictor {
    /// Must be called when the map changes, because table numbers do.
    pub fn clear_scans(&mut self) {
        self.scans.clear();
    }

    /// Returns the blocks that were not predicted before, nearest first, up to about
    /// `window_block_count` blocks ahead of the reader.
    pub fn record_read(
        &mut self,
        map: &ColumnMap,
        block_id: u32,
        window_block_count: u32,
        now: Duration,
    ) -> Vec<u32> {
        let mut block_ids = self.extend_run(block_id, window_block_count);
        // A chunk's last block is often shared with other columns; its first rarely is.
        let is_first_block = |chunk: &Chunk| map.get_blocks(*chunk).first() == Some(&block_id);
        self.scans
            .retain(|_, scan| now < scan.read_at + SCAN_IDLE_TIMEOUT);
        for chunk in map.find_chunks(block_id).filter(is_first_block) {
            let other_block_count: u32 = (self.scans.range((chunk.table, 0)..(chunk.table + 1, 0)))
                .filter(|((_, column), _)| *column != chunk.column)
                .map(|(_, scan)| scan.chunk_block_count)
                .sum();
            let scan = self.scans.entry((chunk.table, chunk.column)).or_default();
            let scan_length = scan.record_read(chunk.row_group);
            (scan.read_at, scan.chunk_block_count) = (now, 0);
            if let Some(scan_length) = scan_length {
                scan.chunk_block_count = map.get_blocks(chunk).len() as u32;
                let max_distance =
                    window_block_count.div_ceil(scan.chunk_block_count + other_block_count);
                // The distance grows with the scan, so a short one wastes little.
                let distance = max_distance.min((scan_length / 3).max(1));
                for row_group in chunk.row_group..=chunk.row_group + distance {
                    if scan.predicted_row_groups.insert(row_group) {
                        block_ids.extend(map.get_blocks(Chunk { row_group, ..chunk }));
                    }
                }
            }
        }
        // Many small chunks share one block.
        let mut seen_ids = BTreeSet::from([block_id]);
        block_ids.retain(|id| seen_ids.insert(*id));
        block_ids
    }

    fn extend_run(&mut self, block_id: u32, window_block_count: u32) -> Vec<u32> {
        if block_id != self.run.end {
            (self.run.start, self.run_predicted_until) = (block_id, 0);
        }
        self.run.end = block_id.saturating_add(1);
        let run_length = self.run.len() as u32;
        if run_length < MIN_SEQUENTIAL_RUN {
            return Vec::new();
        }
        let start = self.run_predicted_until.max(self.run.end);
        self.run_predicted_until = self
            .run
            .end
            .saturating_add(window_block_count.min(run_length / 2));
        (start..self.run_predicted_until).collect()
    }
}

impl ColumnScan {
    /// If the column is being scanned, returns the number of row groups that have been read.
    fn record_read(&mut self, row_group: u32) -> Option<u32> {
        if self.read_row_groups.contains(&row_group) {
            *self = Self::default();
        }
        self.read_row_groups.insert(row_group);
        for row_groups in [&mut self.read_row_groups, &mut self.predicted_row_groups] {
            if row_groups.len() > MAX_REMEMBERED_ROW_GROUP_COUNT {
                row_groups.retain(|other| {
                    other.abs_diff(row_group) < MAX_REMEMBERED_ROW_GROUP_COUNT as u32 / 4
                });
            }
        }
        let start = (row_group + 1).saturating_sub(HISTORY_ROW_GROUP_COUNT);
        let history = start.max(*self.read_row_groups.first()?)..row_group + 1;
        let read_count = self.read_row_groups.range(history.clone()).count();
        (read_count >= 2 && 2 * read_count > history.len())
            .then_some(self.read_row_groups.len() as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW_BLOCK_COUNT: u32 = 32;

    /// Row group `r` is in blocks `10r..10r + 10`. Its columns have 1, 3, 1 and 5 blocks.
    fn create_map() -> ColumnMap {
        ColumnMap::from_row_groups((0..500).map(|row_group| {
            let get_ids =
                |range: std::ops::Range<u32>| range.map(|id| row_group * 10 + id).collect();
            [0..1, 1..4, 4..5, 5..10].map(get_ids).into()
        }))
    }

    /// Returns the number of reads that were not predicted, and of predictions that were not read.
    fn count_errors(map: &ColumnMap, block_ids: impl Iterator<Item = u32>) -> (usize, usize) {
        let (mut predictor, mut pending_ids) = (Predictor::default(), BTreeSet::new());
        let mut miss_count = 0;
        for block_id in block_ids {
            miss_count += usize::from(!pending_ids.remove(&block_id));
            pending_ids.extend(predictor.record_read(
                map,
                block_id,
                WINDOW_BLOCK_COUNT,
                Duration::ZERO,
            ));
        }
        (miss_count, pending_ids.len())
    }

    #[test]
    fn scan_of_two_columns_is_predicted_without_the_others() {
        let block_ids = (100..500).flat_map(|row_group| [1, 4, 2, 3].map(|id| row_group * 10 + id));
        let (miss_count, unused_count) = count_errors(&create_map(), block_ids);
        assert!(
            miss_count <= 8 && unused_count <= 8,
            "{miss_count} misses, {unused_count} unused"
        );
    }

    #[test]
    fn short_scan_is_exceeded_by_at_most_a_third() {
        let block_ids = (100..109).map(|row_group| row_group * 10);
        assert_eq!(count_errors(&create_map(), block_ids), (2, 3));
    }

    #[test]
    fn lookups_in_scattered_row_groups_predict_nothing() {
        let block_ids = (0..100).map(|index| index * 37 % 500 * 10);
        assert_eq!(count_errors(&create_map(), block_ids), (100, 0));
    }

    #[test]
    fn sequential_copy_is_predicted_without_a_map() {
        assert_eq!(count_errors(&ColumnMap::default(), 0..1000), (32, 32));
    }
}
