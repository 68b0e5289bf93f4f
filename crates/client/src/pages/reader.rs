//! Reads pages from the storage nodes.
//!
//! Invariants:
//! - Every returned page matches the checksum in its [`PageRef`] (I2).
//! - `PageNotFound` needs an answer from every assigned replica and every node that is up, in two
//!   consecutive passes: one pass can miss a page that moves between nodes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Either, Shared, join_all};
use pagelayer_core::{EncodedPage, NodeId, PageId, PageRef};
use pagelayer_rpc::protocol::storage::{
    GetPageDelta, GetPages, GetUnpopularPage, PageDelta, PageSlice, ReadPriority,
    UnpopularPageReply,
};
use tokio::time::{Instant, sleep, timeout};

use crate::cluster::race_nodes;
use crate::{ClientError, Cluster, Result};

const READ_TIMEOUT: Duration = Duration::from_secs(10);
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(5);
const VIEW_REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const MAX_BATCH_BYTES: u64 = 2 * 1024 * 1024;
const MAX_BATCH_PAGES: usize = 256;

type BatchReply = Result<Arc<[Option<EncodedPage>]>>;

/// A page's position in a request that several reads share as their first attempt.
struct BatchSlot<'a> {
    node_id: NodeId,
    reply: Shared<BoxFuture<'a, BatchReply>>,
    index: usize,
}

impl Cluster {
    pub async fn read_page(&self, page: PageRef, priority: ReadPriority) -> Result<Bytes> {
        Ok(self.read_encoded_page(page, priority).await?.1)
    }

    /// Like [`Self::read_page`], but returns `None` for a page that other mounts have just read.
    pub async fn read_unpopular_page(
        &self,
        page: PageRef,
        priority: ReadPriority,
    ) -> Result<Option<Bytes>> {
        let page_id = page.id;
        let request = &GetUnpopularPage { page_id, priority };
        let attempt = |node_id| async move {
            let tracker = self.health().start_request(node_id, priority);
            let reply = self.call_node(node_id, request, ATTEMPT_TIMEOUT).await;
            tracker.finish(matches!(reply, Ok(Ok(_))));
            match reply.map_err(drop)?.map_err(drop)? {
                UnpopularPageReply::Popular => Ok(None),
                UnpopularPageReply::Page(encoded) => {
                    let (_, plain) = verify_page(&page, node_id, encoded).map_err(drop)?;
                    Ok::<_, ()>(Some(plain))
                }
            }
        };
        let hedge_delay = self.health().get_hedge_delay(priority);
        // All mounts ask the same replica, so that one node counts the page's readers.
        let view = self.view();
        let first_node = (view.get_replicas(page_id))
            .map(|replicas| replicas[usize::from(page.checksum.0[1]) % replicas.len()])
            .filter(|node_id| self.health().is_responsive(&view, *node_id, hedge_delay));
        match race_nodes(
            self.list_candidates(page_id, first_node),
            hedge_delay,
            attempt,
        )
        .await
        {
            Ok((_, plain)) => Ok(plain),
            // The ordinary read retries, and finds the cause.
            Err(_) => self.read_page(page, priority).await.map(Some),
        }
    }

    /// Asks the replica that should hold the most of `bases`. The caller decodes and verifies the
    /// result, and reads the whole page if that fails or there is none.
    pub async fn read_page_delta(
        &self,
        page_id: PageId,
        bases: Vec<PageSlice>,
    ) -> Option<PageDelta> {
        let (view, priority) = (self.view(), ReadPriority::Prefetch);
        let hedge_delay = self.health().get_hedge_delay(priority);
        let mut nodes = self.list_candidates(page_id, None);
        nodes.truncate(view.get_replicas(page_id)?.len());
        nodes.sort_by_cached_key(|node_id| {
            let is_missing = |base: &&PageSlice| {
                view.get_replicas(base.page.id)
                    .is_none_or(|nodes| !nodes.contains(node_id))
            };
            let missing_bytes: u64 = bases
                .iter()
                .filter(is_missing)
                .map(|base| u64::from(base.end.saturating_sub(base.start)))
                .sum();
            (
                !self.health().is_responsive(&view, *node_id, hedge_delay),
                missing_bytes,
            )
        });
        let request = &GetPageDelta { page_id, bases };
        let attempt = |node_id| async move {
            let tracker = self.health().start_request(node_id, priority);
            let reply = self.call_node(node_id, request, ATTEMPT_TIMEOUT).await;
            // A node that refuses the request is responsive.
            tracker.finish(!reply.as_ref().is_err_and(|error| error.is_retryable()));
            reply.ok().flatten().ok_or(())
        };
        let (_, delta) = race_nodes(nodes, hedge_delay, attempt).await.ok()?;
        metrics::counter!("pagelayer_client_read_bytes_total").increment(delta.bytes.len() as u64);
        Some(delta)
    }

    /// Returns the stored form of the page and its plain bytes.
    pub async fn read_encoded_page(
        &self,
        page: PageRef,
        priority: ReadPriority,
    ) -> Result<(EncodedPage, Bytes)> {
        self.read_with_retries(page, priority, None).await
    }

    /// Reads `pages` concurrently, with one request for those that go to the same node.
    pub async fn read_pages(
        &self,
        pages: &[PageRef],
        priority: ReadPriority,
    ) -> Vec<Result<(EncodedPage, Bytes)>> {
        let mut slots: Vec<Option<BatchSlot>> = pages.iter().map(|_| None).collect();
        for (node_id, page_indexes) in self.plan_batches(pages, priority) {
            let page_ids = page_indexes.iter().map(|index| pages[*index].id).collect();
            let reply = self.fetch_pages(node_id, page_ids, priority);
            let reply = reply.boxed().shared();
            for (index, page_index) in page_indexes.into_iter().enumerate() {
                slots[page_index] = Some(BatchSlot {
                    node_id,
                    reply: reply.clone(),
                    index,
                });
            }
        }
        let mut reads = Vec::with_capacity(pages.len());
        for (page, slot) in pages.iter().zip(slots) {
            reads.push(self.read_with_retries(*page, priority, slot));
        }
        join_all(reads).await
    }

    /// Assigns each index of `pages` to a request.
    fn plan_batches(&self, pages: &[PageRef], priority: ReadPriority) -> Vec<(NodeId, Vec<usize>)> {
        let view = self.view();
        let mut batches = Vec::new();
        let mut open_batches = BTreeMap::<NodeId, (Vec<usize>, u64)>::new();
        // Counting each planned page as outstanding spreads the pages over the replicas.
        let mut reservations = Vec::new();
        for (page_index, page) in pages.iter().enumerate() {
            let Some(mut replicas) = view.get_replicas(page.id) else {
                continue;
            };
            self.health().sort_nodes(&view, &mut replicas);
            reservations.push(self.health().start_request(replicas[0], priority));
            let (page_indexes, batch_bytes) = open_batches.entry(replicas[0]).or_default();
            page_indexes.push(page_index);
            *batch_bytes += u64::from(page.length);
            if *batch_bytes >= MAX_BATCH_BYTES || page_indexes.len() >= MAX_BATCH_PAGES {
                batches.push((replicas[0], std::mem::take(page_indexes)));
                open_batches.remove(&replicas[0]);
            }
        }
        let remainder = open_batches.into_iter();
        batches.extend(remainder.map(|(node_id, (page_indexes, _))| (node_id, page_indexes)));
        batches
    }

    async fn read_with_retries(
        &self,
        page: PageRef,
        priority: ReadPriority,
        mut slot: Option<BatchSlot<'_>>,
    ) -> Result<(EncodedPage, Bytes)> {
        let deadline = Instant::now() + READ_TIMEOUT;
        let mut was_answered_by_all = false;
        if self.view().placement.is_empty() {
            self.refresh_view().await?;
        }
        loop {
            let nodes = self.list_candidates(page.id, slot.as_ref().map(|slot| slot.node_id));
            let hedge_delay = self.health().get_hedge_delay(priority);
            let hedge_delay = hedge_delay * if slot.is_some() { 2 } else { 1 };
            let attempt = |node_id| {
                let (reply, index) = match slot.take() {
                    Some(slot) => (Either::Left(slot.reply), slot.index),
                    None => (
                        Either::Right(self.fetch_pages(node_id, vec![page.id], priority)),
                        0,
                    ),
                };
                async move { verify_page(&page, node_id, reply.await?[index].clone()) }
            };
            let failures = match race_nodes(nodes, hedge_delay, attempt).await {
                Ok((_, result)) => return Ok(result),
                Err(failures) => failures,
            };
            let error = summarize_failures(page.id, failures);
            let is_answered_by_all = !error.is_retryable();
            if is_answered_by_all && was_answered_by_all
                || error.is_retryable() && Instant::now() >= deadline
            {
                return Err(error);
            }
            was_answered_by_all = is_answered_by_all;
            // Without a leader, the last known view is the best one.
            let _ = timeout(VIEW_REFRESH_TIMEOUT, self.refresh_view()).await;
            if !is_answered_by_all {
                sleep(RETRY_DELAY).await;
            }
        }
    }

    /// The assigned replicas, best first, and then every other node that is up: after a placement
    /// change the page may not have moved yet.
    fn list_candidates(&self, page_id: PageId, first_node: Option<NodeId>) -> Vec<NodeId> {
        let view = self.view();
        let mut nodes: Vec<NodeId> = view.get_replicas(page_id).into_iter().flatten().collect();
        if !nodes.is_empty() {
            nodes.rotate_left((self.context().environment.random_u64() % 3) as usize);
        }
        self.health().sort_nodes(&view, &mut nodes);
        let replica_count = nodes.len();
        for (node_id, node) in &view.storage_nodes {
            if node.is_up && !nodes[..replica_count].contains(node_id) {
                nodes.push(*node_id);
            }
        }
        if let Some(first_node) = first_node {
            nodes.retain(|node_id| *node_id != first_node);
            nodes.insert(0, first_node);
        }
        nodes
    }

    async fn fetch_pages(
        &self,
        node_id: NodeId,
        page_ids: Vec<PageId>,
        priority: ReadPriority,
    ) -> BatchReply {
        let page_count = page_ids.len();
        let request = GetPages { page_ids, priority };
        let tracker = self.health().start_request(node_id, priority);
        let reply = self.call_node(node_id, &request, ATTEMPT_TIMEOUT).await;
        tracker.finish(matches!(reply, Ok(Ok(_))));
        match reply? {
            Ok(pages) if pages.len() == page_count => Ok(pages.into()),
            Ok(pages) => Err(ClientError::Rejected(format!(
                "storage node {node_id} returned {} pages for {page_count} ids",
                pages.len()
            ))),
            Err(error) => Err(ClientError::Unavailable(format!(
                "storage node {node_id}: {error}"
            ))),
        }
    }
}

fn verify_page(
    page: &PageRef,
    node_id: NodeId,
    encoded: Option<EncodedPage>,
) -> Result<(EncodedPage, Bytes)> {
    let encoded = encoded.ok_or(ClientError::PageNotFound(page.id))?;
    metrics::counter!("pagelayer_client_read_bytes_total").increment(encoded.0.len() as u64);
    match encoded.decode(page) {
        Ok(plain) => Ok((encoded, plain)),
        Err(error) => {
            tracing::warn!(%node_id, %error, "a storage node returned a corrupt page");
            Err(ClientError::Corrupt(error.to_string()))
        }
    }
}

/// Returns the failure that says the least about the page: an unanswered request before an answer.
fn summarize_failures(page_id: PageId, failures: Vec<ClientError>) -> ClientError {
    let rank = |error: &ClientError| match error {
        ClientError::PageNotFound(_) => 3,
        ClientError::Corrupt(_) => 2,
        ClientError::Rejected(_) => 1,
        _ => 0,
    };
    match failures.into_iter().min_by_key(rank) {
        Some(ClientError::Unavailable(reason)) => {
            ClientError::Unavailable(format!("page {page_id} is unavailable: {reason}"))
        }
        Some(error) => error,
        None => ClientError::Unavailable("the cluster has no storage nodes".to_owned()),
    }
}
