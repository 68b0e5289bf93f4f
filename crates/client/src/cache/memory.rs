//! The memory tier: S3-FIFO eviction under a byte budget. No I/O and no locking.
//!
//! A new page enters the probation queue. It moves to the main queue only if it is read again
//! before it reaches the head, or if it returns soon after its eviction. A scan reads each page
//! once, so it displaces at most the probation share of the budget.

use std::collections::VecDeque;

use bytes::Bytes;
use pagelayer_core::Checksum;
use rustc_hash::{FxHashMap, FxHashSet};

/// The main queue is evicted only while probation holds less than `1 / PROBATION_DIVISOR` of the
/// budget. That share is where prefetched pages wait for their first read.
const PROBATION_DIVISOR: u64 = 4;
/// Charged for each page's map, queue and ghost entries.
const ENTRY_OVERHEAD_BYTES: u64 = 192;
const MAX_READ_COUNT: u8 = 4;

struct Entry {
    plain: Bytes,
    /// 0 until the first read. Each read above 1 buys one more pass through the main queue.
    read_count: u8,
}

fn get_weight(plain: &Bytes) -> u64 {
    plain.len() as u64 + ENTRY_OVERHEAD_BYTES
}

#[derive(Default)]
pub(super) struct MemoryTier {
    budget_bytes: u64,
    used_bytes: u64,
    probation_bytes: u64,
    entries: FxHashMap<Checksum, Entry>,
    probation_queue: VecDeque<Checksum>,
    main_queue: VecDeque<Checksum>,
    /// Keys recently evicted from probation; at most as many as there are entries.
    ghost_queue: VecDeque<Checksum>,
    ghost_keys: FxHashSet<Checksum>,
}

impl MemoryTier {
    pub fn new(budget_bytes: u64) -> Self {
        Self {
            budget_bytes,
            ..Self::default()
        }
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn get(&mut self, key: &Checksum) -> Option<Bytes> {
        let entry = self.entries.get_mut(key)?;
        entry.read_count = (entry.read_count + 1).min(MAX_READ_COUNT);
        Some(entry.plain.clone())
    }

    pub fn peek(&self, key: &Checksum) -> Option<Bytes> {
        self.entries.get(key).map(|entry| entry.plain.clone())
    }

    /// Adds an unread page. Returns the evicted pages, for the caller to free outside its lock.
    pub fn insert(&mut self, key: Checksum, plain: Bytes) -> Vec<Bytes> {
        let weight = get_weight(&plain);
        let mut evicted = Vec::new();
        if weight > self.budget_bytes || self.entries.contains_key(&key) {
            return evicted;
        }
        while self.used_bytes + weight > self.budget_bytes {
            evicted.extend(self.advance_queue());
        }
        if self.ghost_keys.remove(&key) {
            self.main_queue.push_back(key);
        } else {
            self.probation_queue.push_back(key);
            self.probation_bytes += weight;
        }
        self.used_bytes += weight;
        let read_count = 0;
        self.entries.insert(key, Entry { plain, read_count });
        evicted
    }

    /// Evicts, promotes or requeues the head of one queue. The tier must not be empty.
    fn advance_queue(&mut self) -> Option<Bytes> {
        let is_probation = self.main_queue.is_empty()
            || self.probation_bytes > self.budget_bytes / PROBATION_DIVISOR;
        let key = if is_probation {
            self.probation_queue.pop_front()
        } else {
            self.main_queue.pop_front()
        }?;
        let entry = self.entries.get_mut(&key)?;
        let weight = get_weight(&entry.plain);
        if is_probation {
            self.probation_bytes -= weight;
        }
        if entry.read_count > 1 {
            entry.read_count -= 1;
            self.main_queue.push_back(key);
            return None;
        }
        if entry.read_count == 0 {
            metrics::counter!("pagelayer_cache_unread_evictions_total").increment(1);
        } else if is_probation && self.ghost_keys.insert(key) {
            self.ghost_queue.push_back(key);
            let excess_count = self.ghost_queue.len().saturating_sub(self.entries.len());
            for ghost_key in self.ghost_queue.drain(..excess_count) {
                self.ghost_keys.remove(&ghost_key);
            }
        }
        self.used_bytes -= weight;
        self.entries.remove(&key).map(|entry| entry.plain)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PAGE_BYTES: u64 = 1000;

    fn get_key(index: u32) -> Checksum {
        Checksum::compute(&index.to_le_bytes())
    }

    fn create_tier(page_count: u64) -> MemoryTier {
        MemoryTier::new(page_count * (PAGE_BYTES + ENTRY_OVERHEAD_BYTES))
    }

    /// Reads each page, and returns the number of misses.
    fn read_pages(tier: &mut MemoryTier, indexes: std::ops::Range<u32>) -> usize {
        let mut miss_count = 0;
        for key in indexes.map(get_key) {
            if tier.get(&key).is_none() {
                miss_count += 1;
                tier.insert(key, vec![0; PAGE_BYTES as usize].into());
                tier.get(&key);
            }
            assert!(tier.used_bytes() <= tier.budget_bytes);
            assert!(tier.ghost_queue.len() <= 101);
        }
        miss_count
    }

    #[test]
    fn scan_does_not_evict_pages_that_were_read_twice() {
        let mut tier = create_tier(100);
        assert_eq!(read_pages(&mut tier, 0..70), 70);
        assert_eq!(read_pages(&mut tier, 0..70), 0);
        read_pages(&mut tier, 1000..11_000);
        assert_eq!(read_pages(&mut tier, 0..70), 0);
    }

    #[test]
    fn new_working_set_replaces_the_old_one() {
        let mut tier = create_tier(100);
        for start in [0, 0, 0, 0, 500, 500, 500, 500] {
            read_pages(&mut tier, start..start + 70);
        }
        assert_eq!(read_pages(&mut tier, 500..570), 0);
    }

    #[test]
    fn page_larger_than_the_budget_is_not_stored() {
        let mut tier = MemoryTier::new(100);
        tier.insert(get_key(0), vec![0; 101].into());
        assert_eq!((tier.peek(&get_key(0)), tier.used_bytes()), (None, 0));
    }
}
