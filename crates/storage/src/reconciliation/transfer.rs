//! Copies missing pages from peers, and confirms that peers hold surplus pages.

use std::collections::BTreeMap;

use futures::StreamExt;
use pagelayer_core::{NodeId, PageId};
use pagelayer_rpc::protocol::metadata::ClusterView;
use tokio::time::Instant;

use super::peers::{CONCURRENT_PEER_COUNT, Peers};
use crate::page_set::PageSet;
use crate::pages::WriteKind;
use crate::peer_protocol::{ConfirmPages, CopyPages, ListUnsettledPages};
use crate::rate_limiter::RateLimiter;
use crate::service::Service;

/// One pass's transfers. Fetching stops at `deadline`; a later pass finds what is left.
pub struct Transfer<'a> {
    pub service: &'a Service,
    pub peers: &'a Peers,
    pub view: &'a ClusterView,
    pub limiter: &'a RateLimiter,
    pub deadline: Instant,
}

impl Transfer<'_> {
    /// Asks each page's assigned nodes first, and then every other node. Returns the pages that
    /// every other member has denied.
    pub async fn fetch_pages(&self, mut page_ids: Vec<PageId>) -> PageSet {
        const REPLICA_COUNT: usize = 3;
        let other_ids = self.peers.list_others(self.view);
        let mut denial_counts = BTreeMap::<PageId, usize>::new();
        for round in 0..REPLICA_COUNT + other_ids.len() {
            page_ids.retain(|id| !self.service.pages.holds_page(*id));
            let mut requests = BTreeMap::<NodeId, Vec<PageId>>::new();
            for id in &page_ids {
                let Some(replicas) = self.view.get_replicas(*id) else {
                    return PageSet::default();
                };
                let source_id = match round.checked_sub(REPLICA_COUNT) {
                    None => Some(replicas[(id.sequence as usize + round) % REPLICA_COUNT]),
                    Some(index) => {
                        Some(other_ids[index]).filter(|node_id| !replicas.contains(node_id))
                    }
                };
                if let Some(source_id) = source_id.filter(|node_id| *node_id != self.peers.local_id)
                {
                    requests.entry(source_id).or_default().push(*id);
                }
            }
            let mut replies = futures::stream::iter(requests)
                .map(|(source_id, ids)| self.fetch_from(source_id, ids))
                .buffer_unordered(CONCURRENT_PEER_COUNT);
            while let Some(denied_pages) = replies.next().await {
                for id in denied_pages.iter() {
                    *denial_counts.entry(id).or_default() += 1;
                }
            }
        }
        denial_counts.retain(|_, count| *count + 1 == self.view.storage_nodes.len());
        denial_counts.into_keys().collect()
    }

    /// Returns the pages of which the source has no valid copy.
    async fn fetch_from(&self, source_id: NodeId, mut page_ids: Vec<PageId>) -> PageSet {
        let mut denied_pages = PageSet::default();
        while !page_ids.is_empty() && Instant::now() < self.deadline {
            let request = CopyPages {
                page_ids: page_ids.clone(),
            };
            let Some(Ok(batch)) = self.peers.call(source_id, &request).await else {
                break;
            };
            let answered_ids = page_ids.drain(..batch.len().min(page_ids.len()));
            for (id, page) in answered_ids.zip(&batch) {
                if page.is_none() {
                    denied_pages.insert(id);
                }
            }
            let pages: Vec<_> = batch.into_iter().flatten().collect();
            let page_count = pages.len() as u64;
            let byte_count = pages.iter().map(|(_, encoded)| encoded.0.len()).sum();
            let result = self
                .service
                .pages
                .put_pages(pages, WriteKind::Arrival)
                .await;
            self.limiter.consume_bytes(byte_count).await;
            if let Err(error) = result {
                tracing::debug!(%error, "cannot store repaired pages");
                break;
            }
            metrics::counter!("pagelayer_storage_repaired_pages_total").increment(page_count);
            metrics::counter!("pagelayer_storage_repaired_bytes_total")
                .increment(byte_count as u64);
        }
        denied_pages
    }

    /// Returns the pages that all three assigned nodes have read back under this view.
    pub async fn confirm_pages(&self, page_ids: Vec<PageId>) -> PageSet {
        let mut requests = BTreeMap::<NodeId, Vec<PageId>>::new();
        let mut confirmed = PageSet::default();
        for id in page_ids {
            if let Some(replicas) = self.view.get_replicas(id)
                && !replicas.contains(&self.peers.local_id)
            {
                confirmed.insert(id);
                replicas
                    .iter()
                    .for_each(|node_id| requests.entry(*node_id).or_default().push(id));
            }
        }
        let mut replies = futures::stream::iter(requests)
            .map(|(node_id, ids)| self.list_unconfirmed(node_id, ids))
            .buffer_unordered(CONCURRENT_PEER_COUNT);
        while let Some(unconfirmed) = replies.next().await {
            confirmed -= &unconfirmed;
        }
        confirmed
    }

    async fn list_unconfirmed(&self, node_id: NodeId, page_ids: Vec<PageId>) -> PageSet {
        let mut unconfirmed = PageSet::default();
        let mut remaining_ids = &page_ids[..];
        while !remaining_ids.is_empty() {
            let request = ConfirmPages {
                cluster_version: self.view.version,
                page_ids: remaining_ids.to_vec(),
            };
            let reply = self.peers.call(node_id, &request).await;
            let Some(Ok(held_flags)) =
                reply.filter(|reply| reply.as_ref().is_ok_and(|flags| !flags.is_empty()))
            else {
                break;
            };
            let (checked_ids, rest) =
                remaining_ids.split_at(held_flags.len().min(remaining_ids.len()));
            unconfirmed.extend(
                checked_ids
                    .iter()
                    .zip(held_flags)
                    .filter(|(_, is_held)| !is_held)
                    .map(|(id, _)| *id),
            );
            remaining_ids = rest;
        }
        unconfirmed.extend(remaining_ids.iter().copied());
        unconfirmed
    }

    /// Returns the unsettled pages of the peers, and whether each one that is up has answered.
    pub async fn list_unsettled_pages(&self) -> (PageSet, bool) {
        let mut replies = futures::stream::iter(self.peers.list_others(self.view))
            .map(|node_id| self.peers.call(node_id, &ListUnsettledPages))
            .buffer_unordered(CONCURRENT_PEER_COUNT);
        let (mut pages, mut is_complete) = (PageSet::default(), true);
        while let Some(reply) = replies.next().await {
            is_complete &= reply.is_some();
            pages |= &reply.unwrap_or_default();
        }
        (pages, is_complete)
    }
}
