//! Prepares a staged snapshot: gives it an inode, and fills the caches with its new pages, so that
//! the first queries after its publication need no request. Most of those pages are
//! fetched earlier, while the gateway's checkpoint writes them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use pagelayer_client::{Result, SnapshotReader};
use pagelayer_core::{DatabaseId, FileId, Geometry, LayerRef, PageId, PageKey, PageRef};
use pagelayer_rpc::protocol::storage::ReadPriority;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::database::Database;
use crate::inode::InodeUse;
use crate::pool::InodePool;
use crate::services::Services;

/// Few enough that a demand read waits behind at most 4 MiB of prefetch.
const PREFETCH_CONCURRENCY: usize = 16;

/// Fetches the pages that the gateway uploads, before a snapshot names them. They are cached by
/// checksum, so no reader can reach one before that snapshot is published.
#[derive(Default)]
pub struct UploadPrefetch {
    /// Since the last seal.
    fetched_bytes: AtomicU64,
}

impl UploadPrefetch {
    pub fn reset_budget(&self) {
        self.fetched_bytes.store(0, Ordering::Relaxed);
    }

    /// Runs until it is dropped.
    pub async fn fetch_uploaded_pages(&self, database: &Database) {
        let (source, options) = (&database.services.pages, &database.services.options);
        let distribution = &source.get_distribution(database.id);
        let batches = futures::stream::unfold(PageId::default(), |after_id| async move {
            let pages = distribution.uploads.wait_for_pages(after_id).await;
            let last_id = pages.last().map_or(after_id, |page| page.id);
            Some((futures::stream::iter(pages), last_id))
        });
        let fetch_page = |page: PageRef| async move {
            let length = u64::from(page.length);
            // Half of the cache. In a larger load, later pages would evict earlier ones.
            let capacity_bytes = 2 * source.cache.get_prefetch_capacity();
            let total_bytes = self.fetched_bytes.fetch_add(length, Ordering::Relaxed) + length;
            if !database.has_recent_readers()
                || total_bytes > capacity_bytes.min(options.prefetch_size.as_u64())
            {
                return;
            }
            let load = source.load_from_tree(distribution, page, ReadPriority::Prefetch);
            if load.await.is_ok() {
                source.cache.protect(&page);
                metrics::counter!("pagelayer_mount_prefetched_uploads_total").increment(1);
            }
        };
        let pages = batches.flatten().boxed();
        pages
            .for_each_concurrent(PREFETCH_CONCURRENCY, fetch_page)
            .await;
    }
}

/// Returns once the snapshot has its inode. The prefetch runs until the handle is dropped.
pub async fn prepare_snapshot(
    database: &Database,
    pool: &InodePool,
    reader: SnapshotReader,
    layer: LayerRef,
) -> Result<AbortOnDropHandle<()>> {
    let (services, started_at) = (database.services.clone(), Instant::now());
    let snapshot_id = reader.record().id;
    let entries = pool
        .changes
        .load(reader.cluster(), snapshot_id, layer)
        .await?;
    record_step("layer", started_at);
    let mut new_pages: Vec<_> = entries
        .iter()
        .filter_map(|entry| Some((entry.key, entry.page?)))
        .collect();
    let page_ids = || new_pages.iter().map(|(_, page)| page.id);
    if let (Some(first_id), Some(last_id)) = (page_ids().min(), page_ids().max()) {
        let distribution = services.pages.get_distribution(database.id);
        distribution.add_new_pages(first_id..=last_id);
    }
    let latest_id = database.latest.get_known().unwrap_or_default();
    let previous_id = pool
        .assign_inode(&reader, FileId::Database, latest_id)
        .await;
    record_step("inode", started_at);
    // The kernel knows a new inode only after its first lookup, so it cannot be filled in advance.
    let inode = previous_id.and_then(|_| pool.find_inode(snapshot_id, FileId::Database, None));
    // The recycled inode also lacks what the seals in between changed.
    let earlier_keys = previous_id
        .and_then(|previous_id| pool.changes.list_changed_pages(previous_id, snapshot_id))
        .unwrap_or_default()
        .into_iter()
        .map(|page_number| PageKey {
            file: FileId::Database,
            page_number,
        })
        .filter(|key| {
            entries
                .binary_search_by_key(key, |entry| entry.key)
                .is_err()
        })
        .collect();
    let prefetch = Prefetch {
        services,
        database_id: database.id,
        reader,
        target: inode.and_then(|inode| inode.start_use(None)).map(Arc::new),
    };
    let read_ahead = database.read_ahead.clone();
    Ok(AbortOnDropHandle::new(tokio::spawn(async move {
        // Every reader needs the metadata, so it must arrive before the publication.
        if prefetch.services.options.prefetch_size.as_u64() > 0 {
            let metadata_keys = read_ahead.list_metadata_pages(&prefetch.reader).await;
            new_pages.sort_by_key(|(key, page)| {
                let is_data = key.file == FileId::Database
                    && key.page_number >= Geometry::HEADER_PAGE_COUNT
                    && !metadata_keys.contains(key);
                // The order of the uploads: pages that have arrived precede those that could evict them.
                (is_data, page.id)
            });
        }
        record_step("metadata_list", started_at);
        let (missing_count, ()) = tokio::join!(
            (prefetch.fetch_new_pages(&new_pages))
                .inspect(|_| record_step("new_pages", started_at)),
            (prefetch.copy_cached_pages(earlier_keys))
                .inspect(|()| record_step("earlier_pages", started_at)),
        );
        let (page_count, duration) = (new_pages.len(), started_at.elapsed());
        metrics::histogram!("pagelayer_mount_prefetch_duration_seconds").record(duration);
        metrics::counter!("pagelayer_mount_prefetch_omitted_pages_total")
            .increment(missing_count as u64);
        metrics::counter!("pagelayer_mount_prefetched_pages_total")
            .increment((page_count - missing_count) as u64);
        metrics::gauge!("pagelayer_mount_prefetched_snapshot_id").set(snapshot_id.0 as f64);
        tracing::debug!(%snapshot_id, page_count, missing_count, ?previous_id, ?duration, "prefetch finished");
    })))
}

/// Records how long after the snapshot was staged a step ended.
fn record_step(step: &'static str, started_at: Instant) {
    metrics::histogram!("pagelayer_mount_prefetch_step_seconds", "step" => step)
        .record(started_at.elapsed());
}

struct Prefetch {
    services: Arc<Services>,
    database_id: DatabaseId,
    reader: SnapshotReader,
    /// The inode whose kernel cache receives the pages.
    target: Option<Arc<InodeUse>>,
}

impl Prefetch {
    /// Returns the number of pages that are over the limit, failed, or could not be kept.
    async fn fetch_new_pages(&self, pages: &[(PageKey, PageRef)]) -> usize {
        let count_fitting_pages = |limit_bytes: u64| {
            let mut total_bytes = 0;
            let fitting = pages.iter().take_while(|(_, page)| {
                total_bytes += u64::from(page.length);
                total_bytes <= limit_bytes
            });
            fitting.count()
        };
        let page_count = count_fitting_pages(self.services.options.prefetch_size.as_u64());
        // Later pages would push earlier ones out of memory, so then they all go to disk as well.
        let needs_disk =
            page_count > count_fitting_pages(self.services.pages.cache.get_prefetch_capacity());
        let mut remaining_pages = pages[..page_count].iter();
        let mut fetches = FuturesUnordered::new();
        let mut missing_count = pages.len();
        loop {
            while fetches.len() < PREFETCH_CONCURRENCY
                && let Some((key, page)) = remaining_pages.next()
            {
                fetches.push(self.fetch_page(*key, *page, needs_disk));
            }
            match fetches.next().await {
                None => return missing_count,
                Some(Ok(is_kept)) => missing_count -= usize::from(is_kept),
                Some(Err(error)) => tracing::debug!(%error, "cannot prefetch a page"),
            }
        }
    }

    async fn fetch_page(&self, key: PageKey, page: PageRef, needs_disk: bool) -> Result<bool> {
        let pages = &self.services.pages;
        let plain = pages
            .load(self.database_id, page, ReadPriority::Prefetch)
            .await?;
        if !needs_disk {
            // Reads that the kernel answers are invisible here, and the other inodes need the page.
            pages.cache.protect(&page);
        }
        self.store_in_kernel(key, page, plain.clone()).await;
        Ok(!needs_disk || pages.cache.persist(&page, &plain).await)
    }

    async fn copy_cached_pages(&self, keys: Vec<PageKey>) {
        let copy_page = |key| async move {
            if let Ok(Some(page)) = self.reader.lookup(key).await
                && let Some(plain) = self.services.pages.cache.peek(&page)
            {
                self.store_in_kernel(key, page, plain).await;
            }
        };
        let keys = futures::stream::iter(keys);
        keys.for_each_concurrent(PREFETCH_CONCURRENCY, copy_page)
            .await;
    }

    async fn store_in_kernel(&self, key: PageKey, page: PageRef, plain: Bytes) {
        if let Some(target) = self.target.clone() {
            let services = self.services.clone();
            let store = move || target.store_page(&services, key, &page, &plain);
            self.services.environment().run_blocking(store).await;
        }
    }
}
