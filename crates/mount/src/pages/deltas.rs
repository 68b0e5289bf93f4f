//! The bases of one delta transfer, and the recent deltas, which are relayed without encoding.

use std::collections::VecDeque;

use bytes::Bytes;
use pagelayer_client::{PageCache, decode_delta};
use pagelayer_core::{Checksum, CorruptPage, PageRef};
use pagelayer_rpc::protocol::storage::{MAX_BASE_COUNT, PageDelta, PageSlice};

const MAX_DELTA_COUNT: usize = 2048;

/// Holds the bytes of each base, so that an eviction during the transfer does no harm.
#[derive(Clone)]
pub struct DeltaBases(Vec<(PageSlice, Bytes)>);

impl DeltaBases {
    /// Keeps those of `slices` whose pages are in memory.
    pub fn new(cache: &PageCache, slices: &[PageSlice]) -> Self {
        let held = slices
            .iter()
            .filter_map(|slice| Some((*slice, cache.peek(&slice.page)?)));
        Self(held.take(MAX_BASE_COUNT).collect())
    }

    pub fn list_slices(&self) -> Vec<PageSlice> {
        self.0.iter().map(|(slice, _)| *slice).collect()
    }

    pub fn get_page(&self, page: &PageRef) -> Option<Bytes> {
        let entry = self.0.iter().find(|(slice, _)| slice.page == *page);
        entry.map(|(_, plain)| plain.clone())
    }

    pub fn decode_page(
        &self,
        page: &PageRef,
        delta: PageDelta,
    ) -> Result<ReceivedPage, CorruptPage> {
        let plain = decode_delta(&delta, page, |base| self.get_page(base))?;
        metrics::counter!("pagelayer_mount_delta_pages_total")
            .increment((!delta.bases.is_empty()).into());
        Ok(ReceivedPage {
            plain,
            delta: Some(delta),
        })
    }
}

/// Verified bytes, and the delta that they were decoded from.
pub struct ReceivedPage {
    pub plain: Bytes,
    pub delta: Option<PageDelta>,
}

/// Oldest first.
#[derive(Default)]
pub struct RecentDeltas {
    entries: VecDeque<(Checksum, PageDelta)>,
    total_bytes: usize,
}

impl RecentDeltas {
    pub fn insert(&mut self, page: &PageRef, delta: PageDelta, max_bytes: usize) {
        self.total_bytes += delta.bytes.len();
        self.entries.push_back((page.checksum, delta));
        while (self.total_bytes > max_bytes || self.entries.len() > MAX_DELTA_COUNT)
            && let Some((_, oldest)) = self.entries.pop_front()
        {
            self.total_bytes -= oldest.bytes.len();
        }
    }

    /// Returns the newest delta of `page` that satisfies `predicate`.
    pub fn find(
        &self,
        page: &PageRef,
        predicate: impl Fn(&PageDelta) -> bool,
    ) -> Option<PageDelta> {
        let is_match = |(checksum, delta): &&(Checksum, PageDelta)| {
            *checksum == page.checksum && predicate(delta)
        };
        self.entries
            .iter()
            .rfind(is_match)
            .map(|(_, delta)| delta.clone())
    }
}
