//! Tracks the missing pages of which no member has a valid copy.
//!
//! A repair pass waits for `--repair-rate`, so its denials can be arbitrarily old, and only make a
//! page a suspect. A probe, which is independent of the passes, marks pages and clears the marks.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use pagelayer_core::PageId;
use pagelayer_rpc::protocol::metadata::LostPageCounts;
use parking_lot::Mutex;

use super::peers::{CONCURRENT_PEER_COUNT, Peers};
use crate::page_set::PageSet;
use crate::peer_protocol::CopyPages;
use crate::service::Service;

const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PROBE_PAGE_COUNT: usize = 4096;

/// Its lock is taken before that of [`Service::status`], and held while that is updated from it.
#[derive(Default)]
pub struct LostPages {
    /// Missing pages that every member has denied to a repair pass.
    pub suspect_pages: PageSet,
    /// The suspects that every member has also denied to a probe. They do not count as missing,
    /// because no change of placement can make them less available.
    pub marked_pages: PageSet,
    /// An earlier count has omitted pages that were not lost, and some are still missing.
    pub is_count_withdrawn: bool,
}

enum ProbeResult {
    /// A member has a valid copy of one of the pages.
    Supplied,
    /// Every member has denied all the pages.
    Denied,
    Incomplete,
}

pub async fn run_probes(service: Arc<Service>, peers: Arc<Peers>, state: Arc<Mutex<LostPages>>) {
    let mut cursor = PageId::default();
    loop {
        tokio::time::sleep(PROBE_INTERVAL).await;
        let page_ids: Vec<_> = {
            let state = state.lock();
            let mut page_ids = state.suspect_pages.iter_rotated(cursor);
            let batch = page_ids.by_ref().take(PROBE_PAGE_COUNT).collect();
            cursor = page_ids.next().unwrap_or_default();
            batch
        };
        if page_ids.is_empty() {
            continue;
        }
        let request = CopyPages { page_ids };
        match probe_pages(&service, &peers, &request).await {
            // A source's read errors have ended, so it may have the other pages too.
            ProbeResult::Supplied => state.lock().clear_marks(&service),
            ProbeResult::Denied => state.lock().marked_pages.extend(request.page_ids),
            ProbeResult::Incomplete => {}
        }
    }
}

async fn probe_pages(service: &Service, peers: &Peers, request: &CopyPages) -> ProbeResult {
    if (request.page_ids.iter()).any(|id| service.pages.holds_page(*id)) {
        return ProbeResult::Supplied;
    }
    let view = peers.cluster.view();
    let mut replies = futures::stream::iter(peers.list_others(&view))
        .map(|node_id| peers.call(node_id, request))
        .buffer_unordered(CONCURRENT_PEER_COUNT);
    let mut denial_count = 0;
    while let Some(reply) = replies.next().await {
        match reply {
            Some(Ok(pages)) if pages.iter().any(Option::is_some) => return ProbeResult::Supplied,
            Some(Ok(pages)) if pages.len() == request.page_ids.len() => denial_count += 1,
            _ => {}
        }
    }
    match denial_count + 1 == view.storage_nodes.len() {
        true => ProbeResult::Denied,
        false => ProbeResult::Incomplete,
    }
}

impl LostPages {
    /// Counts the marked pages as missing again, without waiting for the end of the repair pass.
    fn clear_marks(&mut self, service: &Service) {
        self.suspect_pages = PageSet::default();
        self.marked_pages = PageSet::default();
        let mut status = service.status.lock();
        let LostPageCounts { total_count, .. } = std::mem::take(&mut status.lost_page_counts);
        if total_count > 0 {
            self.is_count_withdrawn = true;
            status.counted_version = 0;
            status.missing_page_count = status.missing_page_count.map(|count| count + total_count);
        }
    }
}
