//! The pages that a gateway has just uploaded, for mounts that fetch them ahead of the seal.
//!
//! It is only a hint: a page that is missing from it is fetched after the seal.

use std::collections::VecDeque;
use std::time::Duration;

use pagelayer_core::{PageId, PageRef};
use tokio::sync::watch;
use tokio::time::{Instant, timeout};

/// 1 GiB of default-size blocks.
const MAX_PAGE_COUNT: usize = 4096;
/// An older page is in a snapshot, or may have been freed.
const MAX_AGE: Duration = Duration::from_secs(5);

/// Ascending by page id.
#[derive(Default)]
pub struct UploadFeed(watch::Sender<VecDeque<(PageRef, Instant)>>);

impl UploadFeed {
    /// The longest time that [`Self::wait_for_pages`] takes.
    pub const MAX_WAIT: Duration = Duration::from_secs(1);

    /// Ignores a page whose id is not above every earlier one.
    pub fn add_pages(&self, pages: &[PageRef]) {
        self.0.send_if_modified(|entries| {
            let now = Instant::now();
            while (entries.pop_front_if(|(_, time)| now >= *time + MAX_AGE)).is_some() {}
            for page in pages {
                if entries.back().is_none_or(|(last, _)| last.id < page.id) {
                    entries.push_back((*page, now));
                }
            }
            entries.drain(..entries.len().saturating_sub(MAX_PAGE_COUNT));
            !pages.is_empty()
        });
    }

    /// Returns the recent pages with an id above `after_id`, once there is one.
    pub async fn wait_for_pages(&self, after_id: PageId) -> Vec<PageRef> {
        let (mut receiver, mut pages) = (self.0.subscribe(), Vec::new());
        let wait = receiver.wait_for(|entries| {
            let now = Instant::now();
            let start = entries
                .partition_point(|(page, time)| page.id <= after_id || now >= *time + MAX_AGE);
            pages.extend(entries.range(start..).map(|(page, _)| *page));
            !pages.is_empty()
        });
        let _ = timeout(Self::MAX_WAIT, wait).await;
        pages
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_page(sequence: u64) -> PageRef {
        let id = PageId {
            sequence,
            ..PageId::default()
        };
        PageRef::new(id, &[])
    }

    #[tokio::test(start_paused = true)]
    async fn feed_returns_only_recent_pages_above_the_cursor() {
        let (feed, pages) = (UploadFeed::default(), [1, 2, 3].map(create_page));
        let (received, ()) = tokio::join!(feed.wait_for_pages(pages[0].id), async {
            feed.add_pages(&pages);
            feed.add_pages(&pages[..2]);
        });
        assert_eq!(received, pages[1..]);
        assert_eq!(feed.wait_for_pages(pages[2].id).await, []);
        tokio::time::sleep(MAX_AGE).await;
        assert_eq!(feed.wait_for_pages(PageId::default()).await, []);
        feed.add_pages(&Vec::from_iter((4..10_000).map(create_page)));
        let received = feed.wait_for_pages(PageId::default()).await;
        assert_eq!(received.len(), MAX_PAGE_COUNT);
    }
}
