//! The request handlers of a storage node.

use std::sync::Arc;

use pagelayer_core::disk::Disk;
use pagelayer_core::{BootId, EncodedPage, Environment, PageId, PageRef};
use pagelayer_rpc::protocol::metadata::{CountLostPages, GetReport, LostPageCounts, StorageReport};
use pagelayer_rpc::protocol::storage::{
    AppendLog, CheckPages, CopyState, FenceLog, GetPageDelta, GetPages, GetUnpopularPage,
    InspectLog, MAX_READ_BYTES, MAX_REQUEST_PAGE_COUNT, PageDelta, PutPages, ReadLog, ReadPriority,
    RepairLog, StorageError, UnpopularPageReply, VerifyPages,
};
use pagelayer_rpc::{Authenticator, Recipient, Router};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::log::LogStore;
use crate::page_set::PageSet;
use crate::pages::{PageStore, StoredPage, WriteKind};
use crate::peer_protocol::{ConfirmPages, CopyPages, ListUnsettledPages, PEER_BATCH_BYTES};
use crate::popularity::Popularity;

/// The requests of each priority that may use the disk at a time. A demand read never queues
/// behind another priority, and shares the disk with few such requests.
const CONCURRENT_READ_COUNTS: [(ReadPriority, usize); 3] = [
    (ReadPriority::Background, 2),
    (ReadPriority::Prefetch, 8),
    (ReadPriority::Demand, 64),
];

/// What the reconciler shows to peers and to the metadata leader.
#[derive(Default)]
pub struct ReconciliationStatus {
    /// The cluster view under which the node now removes surplus pages.
    pub adopted_version: Option<u64>,
    pub unsettled_pages: PageSet,
    pub missing_page_count: Option<u64>,
    pub lost_page_counts: LostPageCounts,
    /// The log segments that the node has lost and not yet regained. `None` before the first pass.
    pub missing_segment_count: Option<u64>,
    pub surplus_page_count: u64,
    /// The cluster view that the two counts are based on.
    pub counted_version: u64,
    /// When the node was last out of contact. Writers skip it then, so older counts are void.
    pub disconnected_at: Option<Instant>,
}

/// The state that handlers and background tasks share.
pub struct Service {
    pub environment: Environment,
    pub disk: Arc<dyn Disk>,
    pub boot_id: BootId,
    pub pages: Arc<PageStore>,
    pub log: LogStore,
    pub status: Mutex<ReconciliationStatus>,
    popularity: Mutex<Popularity>,
    read_permits: [Semaphore; 3],
}

impl Service {
    pub fn new(
        environment: Environment,
        disk: Arc<dyn Disk>,
        boot_id: BootId,
        pages: Arc<PageStore>,
        log: LogStore,
    ) -> Self {
        Self {
            environment,
            disk,
            boot_id,
            pages,
            log,
            status: Mutex::default(),
            popularity: Mutex::default(),
            read_permits: CONCURRENT_READ_COUNTS.map(|(_, count)| Semaphore::new(count)),
        }
    }

    pub fn create_router(self: &Arc<Self>, name: String, authenticator: Authenticator) -> Router {
        let mut router = Router::new(authenticator).with_identity(Recipient::StorageNode { name });
        router
            .add_route(self, |service, GetReport| async move {
                (service.boot_id, service.create_report().await)
            })
            .add_route(self, |service, CountLostPages| async move {
                service.status.lock().lost_page_counts
            })
            .add_route(self, Self::put_pages)
            .add_route(self, Self::get_pages)
            .add_route(self, Self::get_page_delta)
            .add_route(self, Self::get_unpopular_page)
            .add_route(self, Self::check_pages)
            .add_route(self, Self::verify_pages)
            .add_route(self, Self::copy_pages)
            .add_route(self, Self::confirm_pages)
            .add_route(self, |service, ListUnsettledPages| async move {
                // A page moves from the arrivals to `unsettled_pages` under the lock of the status.
                let mut pages = service.run_on_pages(PageStore::get_arrived_pages).await;
                pages |= &service.status.lock().unsettled_pages;
                pages
            })
            .add_route(self, |service, request: AppendLog| async move {
                service.log.append(request).await
            })
            .add_route(self, |service, request: RepairLog| async move {
                service.log.repair(request).await
            })
            .add_route(self, |service, request: FenceLog| async move {
                service.log.fence(request).await
            })
            .add_route(self, |service, request: InspectLog| async move {
                service.log.inspect(request)
            })
            .add_route(self, |service, request: ReadLog| async move {
                Ok(service.log.read(request).await)
            });
        router
    }

    /// Runs `work` on the page store, off the async worker threads.
    pub async fn run_on_pages<T: Send + 'static>(
        &self,
        work: impl FnOnce(&PageStore) -> T + Send + 'static,
    ) -> T {
        let pages = self.pages.clone();
        self.environment.run_blocking(move || work(&pages)).await
    }

    /// Like [`Self::run_on_pages`], within the concurrency limit of `priority`.
    pub async fn run_read<T: Send + 'static>(
        &self,
        priority: ReadPriority,
        read: impl FnOnce(&PageStore) -> T + Send + 'static,
    ) -> T {
        let _permit = self.read_permits[priority as usize].acquire().await;
        self.run_on_pages(read).await
    }

    pub async fn create_report(&self) -> StorageReport {
        let disk = self.disk.clone();
        let (usage, available_bytes) = self
            .run_on_pages(move |pages| (pages.get_usage(), disk.available_bytes()))
            .await;
        let (log_bytes, available_bytes) =
            (self.log.get_used_bytes(), available_bytes.unwrap_or(0));
        metrics::gauge!("pagelayer_storage_pages").set(usage.page_count as f64);
        metrics::gauge!("pagelayer_storage_live_page_bytes").set(usage.live_bytes as f64);
        metrics::gauge!("pagelayer_storage_allocated_page_bytes").set(usage.allocated_bytes as f64);
        metrics::gauge!("pagelayer_storage_log_bytes").set(log_bytes as f64);
        metrics::gauge!("pagelayer_storage_available_bytes").set(available_bytes as f64);
        let status = self.status.lock();
        StorageReport {
            page_count: usage.page_count,
            used_bytes: usage.allocated_bytes + log_bytes,
            available_bytes,
            missing_page_count: (status.missing_page_count.zip(status.missing_segment_count))
                .map(|(page_count, segment_count)| page_count + segment_count),
            surplus_page_count: status.surplus_page_count,
            cluster_version: status.counted_version,
        }
    }

    async fn put_pages(self: Arc<Self>, request: PutPages) -> Result<(), StorageError> {
        check_page_count(request.pages.len())?;
        let started_at = Instant::now();
        let kind = if request.may_use_reserve {
            WriteKind::Compaction
        } else {
            WriteKind::Arrival
        };
        self.pages.put_pages(request.pages, kind).await?;
        metrics::histogram!("pagelayer_storage_put_seconds").record(started_at.elapsed());
        Ok(())
    }

    async fn get_pages(
        self: Arc<Self>,
        request: GetPages,
    ) -> Result<Vec<Option<EncodedPage>>, StorageError> {
        let GetPages { page_ids, priority } = request;
        check_page_count(page_ids.len())?;
        // Two thread switches cost as much as reading a cached page; see journal/serving-cost.md.
        if let [id] = page_ids[..]
            && let Some((_, encoded)) = self.pages.try_read_page(id)
        {
            record_read(priority, 1, encoded.0.len());
            return Ok(vec![Some(encoded)]);
        }
        let read = move |pages: &PageStore| {
            let stored_bytes = pages.get_stored_bytes(&page_ids);
            if stored_bytes > MAX_READ_BYTES {
                return Err(StorageError::Invalid(format!(
                    "the pages have {stored_bytes} bytes, but the limit for one request is {MAX_READ_BYTES}"
                )));
            }
            record_read(priority, page_ids.len(), stored_bytes);
            Ok(page_ids
                .into_iter()
                .map(|id| Some(pages.read_page(id)?.1))
                .collect())
        };
        self.run_read(priority, read).await
    }

    async fn get_page_delta(self: Arc<Self>, request: GetPageDelta) -> Option<PageDelta> {
        let encode = move |pages: &PageStore| {
            let read_plain = |id| {
                let (page, encoded) = pages.read_page(id)?;
                encoded.decode(&page).ok()
            };
            let plain = read_plain(request.page_id)?;
            let delta =
                pagelayer_client::encode_delta(&plain, &request.bases, |base| read_plain(base.id));
            record_read(ReadPriority::Prefetch, 1, delta.bytes.len());
            Some(delta)
        };
        self.run_read(ReadPriority::Prefetch, encode).await
    }

    async fn get_unpopular_page(
        self: Arc<Self>,
        request: GetUnpopularPage,
    ) -> Result<UnpopularPageReply, StorageError> {
        let GetUnpopularPage { page_id, priority } = request;
        if self
            .popularity
            .lock()
            .record_request(page_id, Instant::now())
        {
            metrics::counter!("pagelayer_storage_referred_reads_total").increment(1);
            return Ok(UnpopularPageReply::Popular);
        }
        let page_ids = vec![page_id];
        let mut pages = self.get_pages(GetPages { page_ids, priority }).await?;
        Ok(UnpopularPageReply::Page(pages.pop().flatten()))
    }

    async fn check_pages(self: Arc<Self>, request: CheckPages) -> Result<Vec<bool>, StorageError> {
        let CheckPages { page_ids } = request;
        check_page_count(page_ids.len())?;
        let check =
            move |pages: &PageStore| page_ids.iter().map(|id| pages.holds_page(*id)).collect();
        Ok(self.run_read(ReadPriority::Prefetch, check).await)
    }

    async fn verify_pages(
        self: Arc<Self>,
        request: VerifyPages,
    ) -> Result<Vec<CopyState>, StorageError> {
        check_page_count(request.pages.len())?;
        let verify = move |pages: &PageStore| {
            let verify_page = |page: &PageRef| match pages.read_page(page.id) {
                Some((_, encoded)) if encoded.decode(page).is_ok() => CopyState::Valid,
                None if pages.get_stored_bytes(&[page.id]) == 0 => CopyState::Missing,
                _ => CopyState::Damaged,
            };
            request.pages.iter().map(verify_page).collect()
        };
        Ok(self.run_read(ReadPriority::Prefetch, verify).await)
    }

    async fn copy_pages(
        self: Arc<Self>,
        request: CopyPages,
    ) -> Result<Vec<Option<StoredPage>>, StorageError> {
        check_page_count(request.page_ids.len())?;
        Ok(self.read_batch(request.page_ids).await)
    }

    async fn confirm_pages(
        self: Arc<Self>,
        request: ConfirmPages,
    ) -> Result<Vec<bool>, StorageError> {
        check_page_count(request.page_ids.len())?;
        if self.status.lock().adopted_version != Some(request.cluster_version) {
            return Ok(Vec::new());
        }
        Ok(self
            .read_batch(request.page_ids)
            .await
            .iter()
            .map(Option::is_some)
            .collect())
    }

    /// Reads a prefix of `page_ids` of about [`PEER_BATCH_BYTES`], at background priority.
    pub async fn read_batch(&self, page_ids: Vec<PageId>) -> Vec<Option<StoredPage>> {
        let read = move |pages: &PageStore| {
            let (mut batch, mut batch_bytes) = (Vec::new(), 0);
            for id in page_ids {
                let page = pages.read_page(id);
                batch_bytes += page.as_ref().map_or(0, |(_, encoded)| encoded.0.len());
                batch.push(page);
                if batch_bytes >= PEER_BATCH_BYTES {
                    break;
                }
            }
            batch
        };
        self.run_read(ReadPriority::Background, read).await
    }
}

fn check_page_count(page_count: usize) -> Result<(), StorageError> {
    if page_count > MAX_REQUEST_PAGE_COUNT {
        return Err(StorageError::Invalid(format!(
            "the request names {page_count} pages, but the limit is {MAX_REQUEST_PAGE_COUNT}"
        )));
    }
    Ok(())
}

fn record_read(priority: ReadPriority, page_count: usize, stored_bytes: usize) {
    let label = match priority {
        ReadPriority::Background => "background",
        ReadPriority::Prefetch => "prefetch",
        ReadPriority::Demand => "demand",
    };
    metrics::counter!("pagelayer_storage_read_pages_total", "priority" => label)
        .increment(page_count as u64);
    metrics::counter!("pagelayer_storage_read_bytes_total", "priority" => label)
        .increment(stored_bytes as u64);
}
