//! Asks the assigned replicas of a stream of pages to verify their copies.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use pagelayer_core::{NodeId, PageRef, SnapshotId};
use pagelayer_rpc::protocol::storage::{CopyState, ReadPriority, VerifyPages};
use serde::Serialize;
use tokio::time::sleep;

use super::Verification;
use crate::Cluster;

/// One batch holds this much for each storage node in the cluster.
const BATCH_BYTES_PER_NODE: u64 = 64 * 1024 * 1024;
const MAX_BATCH_PAGE_COUNT: usize = 32_768;
const REQUEST_PAGE_COUNT: usize = 4096;
const REQUEST_BYTES: u64 = 32 * 1024 * 1024;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// The third copy of a new page follows its seal, so a missing copy is checked again.
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// For the whole verification.
const MAX_RETRY_COUNT: u32 = 10;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct CopyCounts {
    pub missing_count: u64,
    pub damaged_count: u64,
    /// The node did not answer.
    pub unchecked_count: u64,
}

/// An assigned node, and its answer if it gave one.
type CopyResult = (NodeId, Option<CopyState>);

pub(super) struct CopyChecker<'a> {
    cluster: &'a Cluster,
    snapshot_ids: &'a [SnapshotId],
    report_progress: &'a (dyn Fn(u64) + Sync),
    /// Each page with the indexes of the snapshots that contain it.
    batch: Vec<(PageRef, Range<usize>)>,
    batch_bytes: u64,
    retry_count: u32,
    /// Skipped from their first failure on, so that each costs one timeout.
    unreachable_nodes: BTreeSet<NodeId>,
    pub verification: Verification,
}

impl<'a> CopyChecker<'a> {
    pub fn new(
        cluster: &'a Cluster,
        snapshot_ids: &'a [SnapshotId],
        report_progress: &'a (dyn Fn(u64) + Sync),
    ) -> Self {
        Self {
            cluster,
            snapshot_ids,
            report_progress,
            batch: Vec::new(),
            batch_bytes: 0,
            retry_count: 0,
            unreachable_nodes: BTreeSet::new(),
            verification: Verification::default(),
        }
    }

    pub fn get_last_snapshot_id(&self) -> SnapshotId {
        self.snapshot_ids.last().copied().unwrap_or_default()
    }

    pub async fn add_page(&mut self, page: PageRef, snapshot_indexes: Range<usize>) {
        self.batch.push((page, snapshot_indexes));
        self.batch_bytes += u64::from(page.length);
        let node_count = self.cluster.view().storage_nodes.len() as u64;
        if self.batch.len() >= MAX_BATCH_PAGE_COUNT
            || self.batch_bytes >= BATCH_BYTES_PER_NODE * node_count
        {
            self.flush().await;
        }
    }

    pub async fn flush(&mut self) {
        let mut batch = std::mem::take(&mut self.batch);
        let batch_bytes = std::mem::take(&mut self.batch_bytes);
        self.verification.page_count += batch.len() as u64;
        self.verification.page_bytes += batch_bytes;
        loop {
            let pages: Vec<_> = batch.iter().map(|(page, _)| *page).collect();
            let results = self.check_copies(&pages).await;
            let mut incomplete = Vec::new();
            for ((page, indexes), copies) in batch.into_iter().zip(results) {
                let has_state = |state| copies.iter().any(|copy| copy.1 == Some(state));
                if has_state(CopyState::Missing)
                    && !has_state(CopyState::Damaged)
                    && self.retry_count < MAX_RETRY_COUNT
                {
                    incomplete.push((page, indexes));
                } else {
                    self.record_copies(page, indexes, &copies).await;
                }
            }
            if incomplete.is_empty() {
                return (self.report_progress)(batch_bytes);
            }
            self.retry_count += 1;
            sleep(RETRY_DELAY).await;
            batch = incomplete;
        }
    }

    /// Returns one element for each page.
    async fn check_copies(&mut self, pages: &[PageRef]) -> Vec<Vec<CopyResult>> {
        let view = self.cluster.view();
        let mut indexes_by_node = BTreeMap::<NodeId, Vec<usize>>::new();
        for (index, page) in pages.iter().enumerate() {
            for node_id in view.get_replicas(page.id).into_iter().flatten() {
                indexes_by_node.entry(node_id).or_default().push(index);
            }
        }
        let calls = indexes_by_node.iter().map(|(node_id, indexes)| {
            self.verify_on_node(
                *node_id,
                indexes.iter().map(|index| pages[*index]).collect(),
            )
        });
        let replies = join_all(calls).await;
        let mut results = vec![Vec::new(); pages.len()];
        for ((node_id, indexes), states) in indexes_by_node.into_iter().zip(replies) {
            if states.is_none() {
                self.unreachable_nodes.insert(node_id);
            }
            let mut states = states.into_iter().flatten();
            for index in indexes {
                results[index].push((node_id, states.next()));
            }
        }
        results
    }

    async fn verify_on_node(&self, node_id: NodeId, pages: Vec<PageRef>) -> Option<Vec<CopyState>> {
        let is_up = self.cluster.view().storage_nodes.get(&node_id)?.is_up;
        if !is_up || self.unreachable_nodes.contains(&node_id) {
            return None;
        }
        let max_length = pages.iter().map(|page| u64::from(page.length)).max()?;
        let page_count = REQUEST_PAGE_COUNT.min((REQUEST_BYTES / max_length.max(1)) as usize);
        let calls = pages.chunks(page_count.max(1)).map(async |pages| {
            let pages = pages.to_vec();
            let request = VerifyPages { pages };
            let call = self.cluster.call_node(node_id, &request, REQUEST_TIMEOUT);
            let states = call.await.ok()?.ok()?;
            (states.len() == request.pages.len()).then_some(states)
        });
        let replies: Option<Vec<_>> = join_all(calls).await.into_iter().collect();
        Some(replies?.concat())
    }

    async fn record_copies(
        &mut self,
        page: PageRef,
        snapshot_indexes: Range<usize>,
        copies: &[CopyResult],
    ) {
        let is_valid = |copy: &CopyResult| copy.1 == Some(CopyState::Valid);
        for (node_id, state) in copies.iter().filter(|copy| !is_valid(copy)) {
            let view = self.cluster.view();
            let node = view.storage_nodes.get(node_id);
            let name = node.map_or_else(|| node_id.to_string(), |node| node.name.clone());
            let counts = self.verification.invalid_copies.entry(name).or_default();
            match state {
                None => counts.unchecked_count += 1,
                Some(CopyState::Missing) => counts.missing_count += 1,
                Some(_) => counts.damaged_count += 1,
            }
        }
        if copies.iter().any(is_valid) {
            return;
        }
        // After a change of placement, the page may still be on another node.
        let is_answered_by_all = copies.iter().all(|copy| copy.1.is_some());
        let read = self.cluster.read_page(page, ReadPriority::Prefetch);
        if !is_answered_by_all || read.await.is_err() {
            self.verification.unreadable_page_count += 1;
            let snapshot_ids = &self.snapshot_ids[snapshot_indexes];
            self.verification
                .unreadable_snapshot_ids
                .extend(snapshot_ids);
        }
    }
}
