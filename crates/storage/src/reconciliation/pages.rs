//! Garbage collection, repair and rebalancing of pages.
//!
//! A surplus page is freed under cluster version V only after its three assigned nodes have
//! confirmed it while they too worked under V, and before this node adopts another version. The
//! removal with the highest version therefore leaves three copies, however stale any view is (I7).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use pagelayer_client::{ClientError, LayerItem};
use pagelayer_core::{BootId, LayerRef, PageId};
use pagelayer_rpc::protocol::metadata::{ClusterView, LiveRoots, LostPageCounts};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::ledger::{Assignment, Ledger, list_layers};
use super::lost_pages::LostPages;
use super::peers::Peers;
use super::transfer::Transfer;
use super::{ROOTS_POLL_INTERVAL, RootsReceiver, wait_for_roots};
use crate::page_set::PageSet;
use crate::pages::PageStore;
use crate::rate_limiter::RateLimiter;
use crate::service::Service;

/// Garbage stays readable this long, so that few readers meet a deleted layer and have to refresh
/// their manifest. Correctness does not depend on it.
const GARBAGE_DELAY: Duration = Duration::from_secs(5);
const UNSETTLED_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// The time for repair, and again for surplus removal, before the next pass starts.
const TRANSFER_DURATION: Duration = Duration::from_secs(1);
const TRANSFER_BATCH_PAGE_COUNT: usize = 4096;
const CONFIRMATION_BATCH_BYTES: usize = 16 * 1024 * 1024;

pub struct PageReconciler {
    service: Arc<Service>,
    peers: Arc<Peers>,
    limiter: Arc<RateLimiter>,
    ledger: Ledger,
    garbage_queue: VecDeque<(Instant, PageSet)>,
    /// Unsettled pages that peers hold, and that this node should hold and lacks.
    missing_unsettled: PageSet,
    /// The pages that the last poll found missing. Their writer may still be sending them.
    possibly_missing_unsettled: PageSet,
    lost_pages: Arc<Mutex<LostPages>>,
    /// The index chunk that the last pass did not find.
    absent_chunk_id: Option<PageId>,
    /// The same, if the pass before did not find it either. So its layer was not just deleted.
    missing_chunk_id: Option<PageId>,
    /// `None` until every peer has answered a poll under the current assignment and connection.
    unsettled_polled_at: Option<Instant>,
    /// The processes of the members at the last complete poll.
    polled_boot_ids: Vec<BootId>,
    /// Where transfers continue, so that pages that always fail cannot starve the others.
    repair_cursor: PageId,
    surplus_cursor: PageId,
}

impl PageReconciler {
    pub fn new(
        service: Arc<Service>,
        peers: Arc<Peers>,
        limiter: Arc<RateLimiter>,
        lost_pages: Arc<Mutex<LostPages>>,
    ) -> Self {
        Self {
            service,
            peers,
            limiter,
            ledger: Ledger::default(),
            garbage_queue: VecDeque::new(),
            missing_unsettled: PageSet::default(),
            possibly_missing_unsettled: PageSet::default(),
            lost_pages,
            absent_chunk_id: None,
            missing_chunk_id: None,
            unsettled_polled_at: None,
            polled_boot_ids: Vec::new(),
            repair_cursor: PageId::default(),
            surplus_cursor: PageId::default(),
        }
    }

    pub async fn run(mut self, mut receiver: RootsReceiver) {
        while let Some(roots) = wait_for_roots(&mut receiver).await {
            // This also keeps the adopted version from decreasing across a restart.
            let view = self.peers.cluster.view();
            if view.version >= roots.cluster_version && !view.placement.is_empty() {
                self.run_pass(&roots, &view).await;
            }
        }
    }

    async fn run_pass(&mut self, roots: &Arc<LiveRoots>, view: &ClusterView) {
        let started_at = Instant::now();
        self.unsettled_polled_at = self
            .unsettled_polled_at
            .filter(|polled_at| !self.is_near_disconnection(*polled_at));
        self.adopt_view(view).await;
        self.absorb_arrivals().await;
        let previous_chunk_id = self.absent_chunk_id.take();
        if let Err(error) = self.load_layers(roots).await {
            tracing::warn!(%error, "cannot read a layer: no page is freed in this pass");
            if let ClientError::PageNotFound(id) = error {
                self.absent_chunk_id = Some(id);
            }
        }
        self.missing_chunk_id = previous_chunk_id.filter(|id| Some(*id) == self.absent_chunk_id);
        let is_complete = self.collect_garbage(roots).await;
        metrics::histogram!("pagelayer_storage_reconciliation_seconds")
            .record(started_at.elapsed());

        self.update_missing_unsettled(roots, view).await;
        self.repair_pages(view).await;
        self.remove_surplus(view).await;
        self.absorb_arrivals().await;
        // A page whose read has failed is held again, without an arrival, once a read succeeds.
        self.update_ledger(|ledger, pages| {
            ledger.missing = ledger.missing.filter(|id| !pages.holds_page(id))
        })
        .await;

        let missing_pages = self.list_missing_pages();
        let mut lost = self.lost_pages.lock();
        lost.suspect_pages = lost.suspect_pages.filter(|id| missing_pages.contains(id));
        lost.marked_pages = (lost.marked_pages).filter(|id| lost.suspect_pages.contains(id));
        let missing_page_count = missing_pages.len() - lost.marked_pages.len();
        let named_count = (lost.marked_pages.iter())
            .filter(|id| self.ledger.is_named(*id) || Some(*id) == self.missing_chunk_id)
            .count() as u64;
        let is_count_valid = is_complete
            && self.unsettled_polled_at.is_some()
            && !self.is_near_disconnection(started_at);
        let mut status = self.service.status.lock();
        status.missing_page_count = is_count_valid.then_some(missing_page_count);
        status.lost_page_counts = LostPageCounts {
            total_count: lost.marked_pages.len(),
            named_count,
        };
        status.surplus_page_count = self.ledger.surplus.len();
        lost.is_count_withdrawn &= missing_page_count > 0;
        status.counted_version = if lost.is_count_withdrawn {
            0
        } else {
            view.version
        };
        metrics::gauge!("pagelayer_storage_missing_pages").set(missing_page_count as f64);
        metrics::gauge!("pagelayer_storage_surplus_pages").set(status.surplus_page_count as f64);
    }

    /// Whether work that began at `started_at` may rest on roots from before the last reconnection.
    fn is_near_disconnection(&self, started_at: Instant) -> bool {
        let disconnected_at = self.service.status.lock().disconnected_at;
        disconnected_at.is_some_and(|time| started_at < time + 2 * ROOTS_POLL_INTERVAL)
    }

    /// Runs `update` off the async worker threads: it may visit millions of pages.
    async fn update_ledger<T: Send + 'static>(
        &mut self,
        update: impl FnOnce(&mut Ledger, &PageStore) -> T + Send + 'static,
    ) -> T {
        let mut ledger = std::mem::take(&mut self.ledger);
        let result;
        (result, self.ledger) = self
            .service
            .run_on_pages(move |pages| (update(&mut ledger, pages), ledger))
            .await;
        result
    }

    async fn adopt_view(&mut self, view: &ClusterView) {
        let local_id = self.peers.local_id;
        let assignment = Assignment(
            view.placement
                .iter()
                .map(|replicas| replicas.contains(&local_id))
                .collect(),
        );
        if assignment != *self.ledger.assignment() {
            self.update_ledger(|ledger, pages| {
                ledger.set_assignment(assignment, pages.iterate_pages().flatten(), |id| {
                    pages.holds_page(id)
                });
            })
            .await;
            self.unsettled_polled_at = None;
        }
        self.service.status.lock().adopted_version = Some(view.version);
    }

    async fn absorb_arrivals(&mut self) {
        let arrived_pages = {
            let mut status = self.service.status.lock();
            let arrived_pages = self.service.pages.take_arrived_pages();
            status.unsettled_pages |= &arrived_pages;
            arrived_pages
        };
        if !arrived_pages.is_empty() {
            self.missing_unsettled -= &arrived_pages;
            self.update_ledger(move |ledger, _| ledger.add_arrivals(&arrived_pages))
                .await;
            self.service.status.lock().unsettled_pages = self.ledger.unclassified().clone();
        }
    }

    async fn load_layers(&mut self, roots: &LiveRoots) -> Result<(), ClientError> {
        let mut new_layers: Vec<_> = list_layers(roots).into_values().collect();
        new_layers.retain(|layer| !self.ledger.has_layer(layer.root.id));
        // Small layers are the next to be merged and deleted.
        new_layers.sort_by_key(|layer| layer.entry_count);
        for layer in new_layers {
            let named_pages = self.read_named_pages(layer).await?;
            metrics::counter!("pagelayer_storage_reconciled_entries_total")
                .increment(layer.entry_count);
            self.update_ledger(move |ledger, pages| {
                ledger.add_layer(layer.root.id, named_pages, |id| pages.holds_page(id))
            })
            .await;
        }
        Ok(())
    }

    async fn read_named_pages(&self, layer: LayerRef) -> Result<PageSet, ClientError> {
        let mut named_pages = PageSet::from_iter([layer.root.id]);
        // The set serves every database that shares the layer, so no ceiling may hide an entry.
        let mut items = self.peers.cluster.walk_layer(LayerRef {
            ceiling: None,
            ..layer
        });
        while let Some(item) = items.try_next().await? {
            let page = match item {
                LayerItem::Chunk(chunk) => Some(chunk),
                LayerItem::Entry(entry) => entry.page,
            };
            named_pages.extend(page.map(|page| page.id));
            tokio::task::coop::consume_budget().await;
        }
        Ok(named_pages)
    }

    /// Returns whether the ledger knows every layer of `roots`.
    async fn collect_garbage(&mut self, roots: &Arc<LiveRoots>) -> bool {
        let roots = roots.clone();
        let garbage = self
            .update_ledger(move |ledger, _| ledger.collect_garbage(&roots))
            .await;
        self.service.status.lock().unsettled_pages = self.ledger.unclassified().clone();
        let is_complete = garbage.is_some();
        if let Some(garbage) = garbage.filter(|garbage| !garbage.is_empty()) {
            self.garbage_queue.push_back((Instant::now(), garbage));
        }
        while let Some((_, garbage)) = self
            .garbage_queue
            .pop_front_if(|(found_at, _)| found_at.elapsed() >= GARBAGE_DELAY)
        {
            self.service
                .environment
                .crash_point("storage.before_free")
                .await;
            self.free_pages(garbage).await;
        }
        is_complete
    }

    async fn free_pages(&mut self, page_ids: PageSet) {
        self.ledger.remove_pages(&page_ids);
        self.service.status.lock().unsettled_pages = self.ledger.unclassified().clone();
        self.service
            .run_on_pages(move |pages| pages.free_pages(page_ids.iter()))
            .await;
    }

    fn create_transfer<'a>(&'a self, view: &'a ClusterView, deadline: Instant) -> Transfer<'a> {
        Transfer {
            service: &self.service,
            peers: &self.peers,
            view,
            limiter: &self.limiter,
            deadline,
        }
    }

    /// No layer names an unsettled page yet, so only its other holders know that it exists.
    async fn update_missing_unsettled(&mut self, roots: &LiveRoots, view: &ClusterView) {
        self.missing_unsettled
            .split_below(|epoch| roots.get_watermark(epoch));
        // A member that has restarted may have lost a surplus copy, which it does not miss itself.
        let boot_ids = Vec::from_iter(view.storage_nodes.values().map(|node| node.boot_id));
        let polled_at = (self.unsettled_polled_at).filter(|_| boot_ids == self.polled_boot_ids);
        if polled_at.is_some_and(|polled_at| polled_at.elapsed() < UNSETTLED_POLL_INTERVAL) {
            return;
        }
        let (mut candidates, is_complete) = self
            .create_transfer(view, Instant::now())
            .list_unsettled_pages()
            .await;
        // A page stays missing while its holders are unreachable.
        candidates |= &self.missing_unsettled;
        candidates.split_below(|epoch| roots.get_watermark(epoch));
        candidates -= self.ledger.unclassified();
        let absent = self
            .update_ledger(move |ledger, pages| {
                candidates.filter(|id| ledger.assignment().contains(id) && !pages.holds_page(id))
            })
            .await;
        self.missing_unsettled = match polled_at {
            Some(_) => absent.filter(|id| self.possibly_missing_unsettled.contains(id)),
            None => absent.clone(),
        };
        self.possibly_missing_unsettled = absent;
        if is_complete {
            self.polled_boot_ids = boot_ids;
        }
        if is_complete || self.unsettled_polled_at.is_some() {
            self.unsettled_polled_at = Some(Instant::now());
        }
    }

    fn list_missing_pages(&self) -> PageSet {
        let mut damaged_pages = self.service.pages.get_damaged_pages();
        damaged_pages.extend(self.missing_chunk_id);
        let mut pages = damaged_pages.filter(|id| self.ledger.assignment().contains(id));
        pages |= &self.ledger.missing;
        pages |= &self.missing_unsettled;
        pages
    }

    async fn repair_pages(&mut self, view: &ClusterView) {
        let deadline = Instant::now() + TRANSFER_DURATION;
        let missing_pages = self.list_missing_pages();
        let mut page_ids = missing_pages.iter_rotated(self.repair_cursor).peekable();
        while page_ids.peek().is_some() && Instant::now() < deadline {
            let batch = page_ids.by_ref().take(TRANSFER_BATCH_PAGE_COUNT).collect();
            self.repair_cursor = page_ids.peek().copied().unwrap_or_default();
            let transfer = self.create_transfer(view, deadline);
            let denied_pages = transfer.fetch_pages(batch).await;
            self.lost_pages.lock().suspect_pages |= &denied_pages;
        }
    }

    async fn remove_surplus(&mut self, view: &ClusterView) {
        let deadline = Instant::now() + TRANSFER_DURATION;
        let surplus_pages = self.ledger.surplus.clone();
        let mut page_ids = surplus_pages.iter_rotated(self.surplus_cursor).peekable();
        while page_ids.peek().is_some() && Instant::now() < deadline {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            while batch.len() < TRANSFER_BATCH_PAGE_COUNT
                && batch_bytes < CONFIRMATION_BATCH_BYTES
                && let Some(id) = page_ids.next()
            {
                batch_bytes += self.service.pages.get_stored_bytes(&[id]);
                batch.push(id);
            }
            self.surplus_cursor = page_ids.peek().copied().unwrap_or_default();
            let confirmed = self
                .create_transfer(view, deadline)
                .confirm_pages(batch)
                .await;
            let confirmed_bytes = self
                .service
                .pages
                .get_stored_bytes(&confirmed.iter().collect::<Vec<_>>());
            self.service
                .environment
                .crash_point("storage.before_surplus_removal")
                .await;
            self.free_pages(confirmed).await;
            self.limiter.consume_bytes(confirmed_bytes).await;
        }
    }
}
