//! Fills the mount's caches with the new pages of a staged snapshot, so that the first queries after
//! its publication need no network request. Most of those pages are fetched earlier, while the
//! gateway's checkpoint writes them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::stream::FuturesUnordered;
use futures::{StreamExt, TryStreamExt};
use pagelayer_client::{Result, SnapshotReader};
use pagelayer_core::{DatabaseId, FileId, Geometry, LayerRef, PageId, PageKey, PageRef};
use pagelayer_rpc::protocol::storage::ReadPriority;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

use crate::database::Database;
use crate::services::Services;

/// Few enough that a demand read waits behind at most 4 MiB of prefetch.
const PREFETCH_CONCURRENCY: usize = 16;
/// 8 GiB of default-size blocks. The rest of a larger layer is read on demand.
const MAX_LAYER_ENTRY_COUNT: usize = 1 << 15;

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
            if !database.follower.is_active()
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

/// Returns once the snapshot's `layer` has been read. The prefetch runs until the handle is dropped.
pub async fn prepare_snapshot(
    database: &Database,
    reader: SnapshotReader,
    layer: LayerRef,
    on_completion: impl FnOnce() + Send + 'static,
) -> Result<AbortOnDropHandle<()>> {
    let (services, started_at) = (database.services.clone(), Instant::now());
    let snapshot_id = reader.record().id;
    let entries = reader.cluster().stream_layer(layer);
    let entries: Vec<_> = entries.take(MAX_LAYER_ENTRY_COUNT).try_collect().await?;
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
    let prefetch = Prefetch {
        services,
        database_id: database.id,
        reader,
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
        let missing_count = prefetch.fetch_new_pages(&new_pages).await;
        record_step("new_pages", started_at);
        let (page_count, duration) = (new_pages.len(), started_at.elapsed());
        metrics::histogram!("pagelayer_mount_prefetch_duration_seconds").record(duration);
        metrics::counter!("pagelayer_mount_prefetch_omitted_pages_total")
            .increment(missing_count as u64);
        metrics::counter!("pagelayer_mount_prefetched_pages_total")
            .increment((page_count - missing_count) as u64);
        metrics::gauge!("pagelayer_mount_prefetched_snapshot_id").set(snapshot_id.0 as f64);
        tracing::debug!(%snapshot_id, page_count, missing_count, ?duration, "prefetch finished");
        on_completion();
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
                && let Some((_, page)) = remaining_pages.next()
            {
                fetches.push(self.fetch_page(*page, needs_disk));
            }
            match fetches.next().await {
                None => return missing_count,
                Some(Ok(is_kept)) => missing_count -= usize::from(is_kept),
                Some(Err(error)) => tracing::debug!(%error, "cannot prefetch a page"),
            }
        }
    }

    async fn fetch_page(&self, page: PageRef, needs_disk: bool) -> Result<bool> {
        let pages = &self.services.pages;
        let plain = pages
            .load(self.database_id, page, ReadPriority::Prefetch)
            .await?;
        if !needs_disk {
            // Reads that the kernel answers are invisible here, and later snapshots need the page.
            pages.cache.protect(&page);
        }
        Ok(!needs_disk || pages.cache.persist(&page, &plain).await)
    }
}
