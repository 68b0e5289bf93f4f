//! Uploads pages under one epoch.
//!
//! Invariants:
//! - A `PageId` is assigned once, to one content (I1). An epoch has one `PageWriter`.
//! - A page is durable once two distinct nodes have fsynced it (I5). Until then it is retried.
//!   While two of its replicas are down, other nodes substitute for them. Readers and repair ask every
//!   node, and a substitute frees its copy only when all three replicas have the page.
//! - Memory is bounded: pages that are not durable hold back `write`, and a third copy that fails
//!   or does not fit its own budget is left to the storage nodes' repair.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pagelayer_core::{Checksum, EncodedPage, Epoch, MAX_PAGE_BYTES, NodeId, PageId, PageRef};
use pagelayer_rpc::protocol::metadata::{ClusterView, StorageNodeState};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::node_queue::{NodeQueue, StoredPage};
use crate::{ClientError, Cluster, Result};

const MAX_PENDING_BYTES: usize = 128 * 1024 * 1024;
const MAX_THIRD_COPY_BYTES: usize = 128 * 1024 * 1024;
/// A page counts as at least this many bytes, which bounds the number of upload tasks.
const MIN_PAGE_WEIGHT: u32 = 8 * 1024;
/// Larger pages are compressed off the async worker threads.
const MAX_INLINE_ENCODE_BYTES: usize = 32 * 1024;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How soon an upload to unresponsive nodes notices that they are down.
const VIEW_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Clones share all state. Uploads stop when the last clone is dropped.
#[derive(Clone)]
pub struct PageWriter {
    shared: Arc<PageReplicator>,
    _stop_on_drop: Arc<DropGuard>,
}

struct PageReplicator {
    cluster: Cluster,
    epoch: Epoch,
    state: Mutex<ReplicationState>,
    progress: watch::Sender<Progress>,
    pending_budget: Arc<Semaphore>,
    third_copy_budget: Semaphore,
    stop: CancellationToken,
}

#[derive(Default)]
struct ReplicationState {
    next_sequence: u64,
    may_use_reserve: bool,
    /// The plain bytes of the pages that are not durable.
    pending_pages: BTreeMap<u64, Bytes>,
    queues: BTreeMap<NodeId, Arc<NodeQueue>>,
}

#[derive(Default)]
struct Progress {
    durable_sequence: u64,
    /// The pages that two replicas have refused, with the reason that an operator must act on.
    blocked_pages: BTreeMap<u64, ClientError>,
}

impl PageWriter {
    pub fn new(cluster: &Cluster, epoch: Epoch) -> Self {
        let stop = CancellationToken::new();
        Self {
            _stop_on_drop: Arc::new(stop.clone().drop_guard()),
            shared: Arc::new(PageReplicator {
                cluster: cluster.clone(),
                epoch,
                state: Mutex::default(),
                progress: watch::Sender::default(),
                pending_budget: Arc::new(Semaphore::new(MAX_PENDING_BYTES)),
                third_copy_budget: Semaphore::new(MAX_THIRD_COPY_BYTES),
                stop,
            }),
        }
    }

    /// Lets the pages use the storage nodes' reserved space. Call it before the first write.
    pub(crate) fn allow_reserved_space(&self) {
        self.shared.state.lock().may_use_reserve = true;
    }

    /// Sets the first sequence number of a writer that has written nothing.
    pub(super) fn skip_to_sequence(&self, sequence: u64) {
        self.shared.state.lock().next_sequence = sequence;
        let progress = &self.shared.progress;
        progress.send_modify(|progress| progress.durable_sequence = sequence);
    }

    pub fn epoch(&self) -> Epoch {
        self.shared.epoch
    }

    /// Starts the upload of `plain`. Waits only for buffer space, and is cancellation safe.
    pub async fn write(&self, plain: Bytes) -> PageRef {
        let checksum = Checksum::compute(&plain);
        self.write_with_checksum(plain, checksum).await
    }

    /// Like [`Self::write`], for a caller that has computed the checksum of `plain`.
    pub async fn write_with_checksum(&self, plain: Bytes, checksum: Checksum) -> PageRef {
        let permit = self.reserve(plain.len()).await;
        self.start_upload(plain, checksum, Some(permit))
    }

    /// Waits until `length` more bytes fit the buffer.
    pub(crate) async fn reserve(&self, length: usize) -> OwnedSemaphorePermit {
        let weight = (length.min(MAX_PAGE_BYTES) as u32).max(MIN_PAGE_WEIGHT);
        let budget = self.shared.pending_budget.clone();
        let permit = budget.acquire_many_owned(weight).await;
        permit.expect("the semaphore is never closed")
    }

    pub(crate) fn start_upload(
        &self,
        plain: Bytes,
        checksum: Checksum,
        permit: Option<OwnedSemaphorePermit>,
    ) -> PageRef {
        assert!(
            plain.len() <= MAX_PAGE_BYTES,
            "a page of {} bytes exceeds MAX_PAGE_BYTES",
            plain.len()
        );
        let mut state = self.shared.state.lock();
        let sequence = state.next_sequence;
        state.next_sequence += 1;
        state.pending_pages.insert(sequence, plain.clone());
        drop(state);
        let page = PageRef {
            id: PageId {
                epoch: self.shared.epoch,
                sequence,
            },
            checksum,
            length: plain.len() as u32,
        };
        let shared = self.shared.clone();
        tokio::spawn(async move {
            let upload = shared.upload_page(page, plain, permit);
            shared.stop.run_until_cancelled(upload).await;
        });
        page
    }

    /// The plain bytes of a page of this writer that is not durable yet.
    pub fn get_pending(&self, page_id: PageId) -> Option<Bytes> {
        let state = self.shared.state.lock();
        let page = state.pending_pages.get(&page_id.sequence);
        page.filter(|_| page_id.epoch == self.shared.epoch).cloned()
    }

    pub fn next_sequence(&self) -> u64 {
        self.shared.state.lock().next_sequence
    }

    /// Every page with a lower sequence number is durable.
    pub fn durable_sequence(&self) -> u64 {
        self.shared.progress.borrow().durable_sequence
    }

    /// Waits until every page below `end_sequence` is durable, also through a full disk. Fails if
    /// the storage nodes reject a page.
    pub async fn wait_durable(&self, end_sequence: u64) -> Result<()> {
        self.wait_for_progress(|progress| {
            if progress.durable_sequence >= end_sequence {
                return Some(Ok(()));
            }
            let mut errors = progress.blocked_pages.values();
            errors.find(|error| !error.is_retryable()).cloned().map(Err)
        })
        .await
    }

    /// Waits until every page written so far is durable.
    pub async fn flush(&self) -> Result<()> {
        self.wait_durable(self.next_sequence()).await
    }

    /// Whether full disks keep a page from becoming durable.
    pub fn is_disk_full(&self) -> bool {
        let progress = self.shared.progress.borrow();
        let mut errors = progress.blocked_pages.values();
        errors.any(|error| *error == ClientError::DiskFull)
    }

    /// Returns once a page cannot become durable without an operator's action.
    pub async fn wait_blocked(&self) -> ClientError {
        self.wait_for_progress(|progress| progress.blocked_pages.values().next().cloned())
            .await
    }

    /// Waits up to `max_wait` for the outstanding third copies.
    pub async fn wait_replicated(&self, max_wait: Duration) {
        let wait_until_idle = async {
            while self.flush().await.is_ok()
                && self.shared.third_copy_budget.available_permits() < MAX_THIRD_COPY_BYTES
            {
                sleep(Duration::from_millis(5)).await;
            }
        };
        // The storage nodes repair what is still missing.
        let _ = timeout(max_wait, wait_until_idle).await;
    }

    async fn wait_for_progress<T>(&self, check: impl Fn(&Progress) -> Option<T>) -> T {
        let mut receiver = self.shared.progress.subscribe();
        loop {
            if let Some(result) = check(&receiver.borrow_and_update()) {
                return result;
            }
            receiver.changed().await.expect("self holds the sender");
        }
    }
}

/// Returns the nodes that complete the `replicas` that are up to two nodes in distinct failure domains.
fn choose_substitutes(view: &ClusterView, replicas: &[NodeId], page_id: PageId) -> Vec<NodeId> {
    let nodes = replicas
        .iter()
        .filter_map(|node_id| view.storage_nodes.get(node_id));
    let mut domains = BTreeSet::from_iter(
        nodes
            .filter(|node| node.is_up)
            .map(|node| &node.failure_domain),
    );
    if replicas.is_empty() || domains.len() >= 2 {
        return Vec::new();
    }
    let mut candidates = Vec::from_iter(
        (view.storage_nodes.iter())
            .filter(|(_, node)| node.is_up && node.state == StorageNodeState::Active),
    );
    let first_index = page_id.sequence as usize % candidates.len().max(1);
    candidates.rotate_left(first_index);
    let mut substitutes = Vec::new();
    for (node_id, node) in candidates {
        if domains.len() < 2 && domains.insert(&node.failure_domain) {
            substitutes.push(*node_id);
        }
    }
    substitutes
}

impl PageReplicator {
    async fn upload_page(&self, page: PageRef, plain: Bytes, permit: Option<OwnedSemaphorePermit>) {
        let encoded = if plain.len() <= MAX_INLINE_ENCODE_BYTES {
            EncodedPage::encode(&{ plain })
        } else {
            let environment = &self.cluster.context().environment;
            let encode = move || EncodedPage::encode(&plain);
            environment.run_blocking(encode).await
        };
        let stored_page = Arc::new((page, encoded));
        let mut attempts = FuturesUnordered::new();
        let mut started_nodes = BTreeSet::new();
        let mut failures = BTreeMap::new();
        let mut holder_ids = Vec::new();
        loop {
            let view = self.cluster.view();
            let replicas = Vec::from_iter(view.get_replicas(page.id).into_iter().flatten());
            let domains = (holder_ids.iter()).map(|node_id| {
                view.storage_nodes
                    .get(node_id)
                    .map(|node| &node.failure_domain)
            });
            // A substitute can be in the failure domain of a replica that has returned, and a
            // replica can have changed its domain.
            if BTreeSet::from_iter(domains).len() >= 2 {
                break;
            }
            let substitutes = choose_substitutes(&view, &replicas, page.id);
            for node_id in replicas.into_iter().chain(substitutes) {
                if started_nodes.insert(node_id) {
                    let is_retry = failures.contains_key(&node_id);
                    attempts.push(self.put_copy(node_id, &stored_page, is_retry));
                }
            }
            let Ok(outcome) = timeout(VIEW_CHECK_INTERVAL, attempts.next()).await else {
                continue;
            };
            match outcome {
                None => sleep(Duration::from_millis(10)).await,
                Some((node_id, Ok(()))) => {
                    failures.remove(&node_id);
                    holder_ids.push(node_id);
                }
                Some((node_id, Err(error))) => {
                    started_nodes.remove(&node_id);
                    failures.insert(node_id, error);
                    self.report_failures(page.id.sequence, &failures);
                }
            }
        }
        let weight = page.length.max(MIN_PAGE_WEIGHT);
        let third_copy_permit = self.third_copy_budget.try_acquire_many(weight);
        self.mark_durable(page.id.sequence);
        drop(permit);
        if third_copy_permit.is_err()
            || !failures.is_empty()
            || !matches!(attempts.next().await, Some((_, Ok(()))))
        {
            metrics::counter!("pagelayer_client_skipped_copies_total").increment(1);
        }
    }

    async fn put_copy(
        &self,
        node_id: NodeId,
        page: &Arc<StoredPage>,
        is_retry: bool,
    ) -> (NodeId, Result<()>) {
        if is_retry {
            sleep(RETRY_DELAY).await;
        }
        let queue = {
            let state = &mut *self.state.lock();
            let start_queue = || {
                Arc::new(NodeQueue::start(
                    self.cluster.clone(),
                    node_id,
                    state.may_use_reserve,
                ))
            };
            state
                .queues
                .entry(node_id)
                .or_insert_with(start_queue)
                .clone()
        };
        (node_id, queue.put_page(page).await)
    }

    fn report_failures(&self, sequence: u64, failures: &BTreeMap<NodeId, ClientError>) {
        if failures.len() < 2 {
            return;
        }
        let mut rejections = failures.values().filter(|error| !error.is_retryable());
        let is_disk_full = |error: &&ClientError| **error == ClientError::DiskFull;
        let reason = rejections.nth(1).or(failures.values().find(is_disk_full));
        self.progress.send_if_modified(|progress| {
            let previous = match reason {
                Some(reason) => progress.blocked_pages.insert(sequence, reason.clone()),
                None => progress.blocked_pages.remove(&sequence),
            };
            previous.as_ref() != reason
        });
    }

    fn mark_durable(&self, sequence: u64) {
        let mut state = self.state.lock();
        state.pending_pages.remove(&sequence);
        let first_pending = state.pending_pages.keys().next().copied();
        let durable_sequence = first_pending.unwrap_or(state.next_sequence);
        self.progress.send_if_modified(|progress| {
            progress.blocked_pages.remove(&sequence);
            std::mem::replace(&mut progress.durable_sequence, durable_sequence) != durable_sequence
        });
    }
}
