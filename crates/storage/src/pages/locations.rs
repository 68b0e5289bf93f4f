//! The in-memory map from page ids to records: 16 bytes for each page, in sorted arrays.

use std::collections::BTreeMap;

use pagelayer_core::{Epoch, PageId};

use crate::directory::SegmentNumber;

/// The sequence numbers that share an array. It bounds the cost of an insertion or removal.
const BUCKET_WIDTH: u64 = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub segment: SegmentNumber,
    pub offset: u32,
    pub length: u32,
}

#[derive(Default)]
pub struct Locations {
    buckets: BTreeMap<(Epoch, u64), Vec<(u16, Location)>>,
    page_count: u64,
}

fn split_id(id: PageId) -> ((Epoch, u64), u16) {
    (
        (id.epoch, id.sequence / BUCKET_WIDTH),
        (id.sequence % BUCKET_WIDTH) as u16,
    )
}

fn join_id((epoch, bucket_number): (Epoch, u64), remainder: u16) -> PageId {
    PageId {
        epoch,
        sequence: bucket_number * BUCKET_WIDTH + u64::from(remainder),
    }
}

fn find_slot(bucket: &[(u16, Location)], remainder: u16) -> Result<usize, usize> {
    bucket.binary_search_by_key(&remainder, |(remainder, _)| *remainder)
}

impl Locations {
    pub fn page_count(&self) -> u64 {
        self.page_count
    }

    pub fn get(&self, id: PageId) -> Option<Location> {
        let (key, remainder) = split_id(id);
        let bucket = self.buckets.get(&key)?;
        Some(bucket[find_slot(bucket, remainder).ok()?].1)
    }

    /// Returns the location that the page had before.
    pub fn insert(&mut self, id: PageId, location: Location) -> Option<Location> {
        let (key, remainder) = split_id(id);
        let bucket = self.buckets.entry(key).or_default();
        match find_slot(bucket, remainder) {
            Ok(index) => Some(std::mem::replace(&mut bucket[index].1, location)),
            Err(index) => {
                if bucket.len() == bucket.capacity() {
                    // Doubling would leave a quarter of the memory unused.
                    let free_count = BUCKET_WIDTH as usize - bucket.len();
                    bucket.reserve_exact((bucket.len() / 4 + 4).min(free_count));
                }
                bucket.insert(index, (remainder, location));
                self.page_count += 1;
                None
            }
        }
    }

    pub fn remove(&mut self, id: PageId) -> Option<Location> {
        let (key, remainder) = split_id(id);
        let bucket = self.buckets.get_mut(&key)?;
        let (_, location) = bucket.remove(find_slot(bucket, remainder).ok()?);
        self.page_count -= 1;
        if bucket.is_empty() {
            self.buckets.remove(&key);
        } else if bucket.len() < bucket.capacity() / 2 {
            bucket.shrink_to_fit();
        }
        Some(location)
    }

    /// Returns the first id of the bucket that `random` selects.
    pub fn select_id(&self, random: u64) -> Option<PageId> {
        let index = random.checked_rem(self.buckets.len() as u64)?;
        let (key, bucket) = self.buckets.iter().nth(index as usize)?;
        Some(join_id(*key, bucket.first()?.0))
    }

    pub fn get_last_id(&self) -> Option<PageId> {
        let (key, bucket) = self.buckets.last_key_value()?;
        Some(join_id(*key, bucket.last()?.0))
    }

    /// Returns up to `max_count` ids from `start` on, in ascending order.
    pub fn list_ids(&self, start: PageId, max_count: usize) -> Vec<PageId> {
        self.buckets
            .range(split_id(start).0..)
            .flat_map(|(key, bucket)| {
                bucket
                    .iter()
                    .map(|(remainder, _)| join_id(*key, *remainder))
            })
            .skip_while(|id| *id < start)
            .take(max_count)
            .collect()
    }
}
