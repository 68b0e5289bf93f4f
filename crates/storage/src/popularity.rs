//! Finds the pages that many mounts read at about the same time. No I/O.
//!
//! Each page has a leaky bucket. A node therefore serves a page at most twice at once, and then once
//! for each [`READ_INTERVAL`], to the mounts that could get it from their peers instead.

use std::time::Duration;

use pagelayer_core::PageId;
use rustc_hash::FxHashMap;
use tokio::time::Instant;

/// Scans of a large database by many hosts read a page less often, and so bypass the peers.
const READ_INTERVAL: Duration = Duration::from_secs(2);
/// A page stays popular for at most this long after its last request: several seals.
const MAX_BACKLOG: Duration = Duration::from_secs(30);
const MIN_PURGE_PAGE_COUNT: usize = 1024;

#[derive(Default)]
pub struct Popularity {
    /// When each page's bucket is empty.
    drained_at: FxHashMap<PageId, Instant>,
    purge_page_count: usize,
}

impl Popularity {
    /// Counts a request, and returns whether the page is popular.
    pub fn record_request(&mut self, page_id: PageId, now: Instant) -> bool {
        if self.drained_at.len() >= self.purge_page_count {
            self.drained_at.retain(|_, time| *time > now);
            self.purge_page_count = MIN_PURGE_PAGE_COUNT.max(2 * self.drained_at.len());
        }
        let drained_at = self.drained_at.entry(page_id).or_insert(now);
        let backlog = drained_at.saturating_duration_since(now);
        *drained_at = now + MAX_BACKLOG.min(backlog + READ_INTERVAL);
        backlog > READ_INTERVAL
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn burst_is_served_twice_and_the_page_is_popular_until_its_bucket_drains() {
        let (mut popularity, now) = (Popularity::default(), Instant::now());
        let mut record_request = |time| popularity.record_request(PageId::default(), time);
        assert_eq!((0..1000).filter(|_| !record_request(now)).count(), 2);
        assert!(record_request(now + MAX_BACKLOG / 2));
        assert!(!record_request(now + MAX_BACKLOG * 2));
    }

    #[test]
    fn scan_makes_no_page_popular_and_is_forgotten() {
        let (mut popularity, start) = (Popularity::default(), Instant::now());
        for index in 0..100_000 {
            let page_id = PageId {
                sequence: index % 10_000,
                ..PageId::default()
            };
            assert!(!popularity.record_request(page_id, start + Duration::from_millis(index)));
            assert!(popularity.drained_at.len() <= 4000);
        }
    }
}
