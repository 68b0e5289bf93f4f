//! What a slice's file has instead of its snapshot's. No I/O.

use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use rustc_hash::FxHashMap;

pub struct Overlay {
    pub size_bytes: u64,
    /// By page number.
    pub pages: FxHashMap<u64, Bytes>,
    pub read_ahead: ScanOrder,
}

/// The blocks that a scan of a slice reads, in order.
pub struct ScanOrder {
    block_ids: Vec<u32>,
    indexes: FxHashMap<u32, usize>,
    /// The end of the blocks that [`Self::record_read`] has returned.
    requested_count: AtomicUsize,
}

impl ScanOrder {
    pub fn new(block_ids: Vec<u32>) -> Self {
        Self {
            indexes: block_ids.iter().copied().zip(0..).collect(),
            block_ids,
            requested_count: AtomicUsize::new(0),
        }
    }

    /// Returns those of the `window_block_count` blocks around `block_id` that no call has returned.
    /// The window starts before it, because a scan reads a row group's filtered columns first.
    pub fn record_read(&self, block_id: u32, window_block_count: usize) -> &[u32] {
        let Some(index) = self.indexes.get(&block_id) else {
            return &[];
        };
        let start = index.saturating_sub(window_block_count / 4);
        let end = self.block_ids.len().min(start + window_block_count);
        let requested_count = self.requested_count.fetch_max(end, Ordering::Relaxed);
        &self.block_ids[requested_count.clamp(start, end)..end]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_ahead_returns_each_block_of_the_slice_once() {
        let order = ScanOrder::new((100..120).rev().collect());
        assert_eq!(order.record_read(7, 4), [0; 0]);
        assert_eq!(order.record_read(118, 4), [119, 118, 117, 116]);
        assert_eq!(order.record_read(119, 4), [0; 0]);
        assert_eq!(order.record_read(116, 4), [115, 114]);
        assert_eq!(order.record_read(101, 4), [102, 101, 100]);
        assert_eq!(order.record_read(110, 4), [0; 0]);
    }
}
