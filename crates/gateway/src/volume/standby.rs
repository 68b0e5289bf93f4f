//! Prepares a takeover: follows the log, and caches the pages that a starting term reads.
//!
//! Invariants:
//! - It only reads. It holds no lease, so a read may fail; the takeover then fetches what is missing.
//! - Pages are cached by checksum (I2), and [`LogTail`] checks its records against the recovered log.
//! - Memory is bounded by the page cache and the limit of the log tail.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagelayer_client::{ClientError, Cluster, LogTail, PageCache, SnapshotReader};
use pagelayer_core::{DatabaseId, FileId, PageKey, PageRef};
use pagelayer_rpc::protocol::metadata::{GetRecoveryState, RecoveryState};
use pagelayer_rpc::protocol::storage::ReadPriority;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::record::{FileRecord, FragmentAssembler, LogRecord};
use super::start_pages::{PREFETCH_CONCURRENCY, load_start_pages};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// After a batch of this size the next one is read at once.
const MIN_BACKLOG_BYTES: usize = 1 << 20;
/// Bounds the traffic for metadata blocks when seals are frequent.
const MIN_SNAPSHOT_INTERVAL: Duration = Duration::from_secs(1);

/// Clones share the log tail.
#[derive(Clone)]
pub struct Standby {
    cluster: Cluster,
    database_id: DatabaseId,
    cache: PageCache,
    log_tail: LogTail,
}

impl Standby {
    pub fn new(
        cluster: &Cluster,
        database_id: DatabaseId,
        cache: &PageCache,
        log_limit_bytes: u64,
    ) -> Self {
        Self {
            cluster: cluster.clone(),
            database_id,
            cache: cache.clone(),
            log_tail: LogTail::new(cluster, log_limit_bytes),
        }
    }

    pub fn into_log_tail(self) -> LogTail {
        metrics::gauge!("pagelayer_gateway_standby_log_bytes").set(0);
        self.log_tail
    }

    /// Runs until it is dropped.
    pub async fn follow_database(&self) {
        let (sender, receiver) = watch::channel(None);
        futures::join!(self.follow_log(sender), self.follow_snapshots(receiver));
    }

    async fn follow_log(&self, states: watch::Sender<Option<RecoveryState>>) {
        let mut wal_pages = WalPages::default();
        loop {
            let next_poll_at = Instant::now() + POLL_INTERVAL;
            if let Err(error) = self.poll_log(&states, &mut wal_pages, next_poll_at).await {
                tracing::debug!(%error, "the standby cannot follow the log");
            }
            sleep_until(next_poll_at).await;
        }
    }

    async fn poll_log(
        &self,
        states: &watch::Sender<Option<RecoveryState>>,
        wal_pages: &mut WalPages,
        deadline: Instant,
    ) -> Result<(), ClientError> {
        let database_id = self.database_id;
        let state = self.cluster.call(GetRecoveryState { database_id }).await?;
        let (point, segments) = (state.recovery_point, state.segments.clone());
        let is_new_point = states.send_if_modified(|known| {
            let previous = known.replace(state);
            previous.is_none_or(|previous| previous.recovery_point != point)
        });
        if is_new_point {
            wal_pages.remaining_bytes = self.cache.get_prefetch_capacity();
        }
        self.log_tail.trim(&segments, point.replay_position());
        loop {
            let records = self.log_tail.extend(&segments).await?;
            metrics::gauge!("pagelayer_gateway_standby_log_bytes")
                .set(self.log_tail.get_size_bytes() as f64);
            let size_bytes: usize = records.iter().map(Bytes::len).sum();
            self.prefetch_pages(wal_pages.list_pages(records)).await;
            if size_bytes < MIN_BACKLOG_BYTES || Instant::now() >= deadline {
                return Ok(());
            }
        }
    }

    async fn follow_snapshots(&self, mut states: watch::Receiver<Option<RecoveryState>>) {
        while states.changed().await.is_ok() {
            let state = states.borrow_and_update().clone();
            let Some(RecoveryState {
                snapshot: Some(view),
                recovery_point,
                ..
            }) = state
            else {
                continue;
            };
            let record = view.record;
            let reader = SnapshotReader::new(&self.cluster, self.database_id, view);
            let load_page = |key| self.load_snapshot_page(&reader, key);
            let is_complete =
                (load_start_pages(&self.cache, record.geometry, load_page).await).is_some();

            let mut pages = Vec::new();
            for &file in &FileId::ALL[1..] {
                let size_bytes = record.file_sizes[file].unwrap_or(0);
                for page_number in 0..record.geometry.page_count(file, size_bytes) {
                    let page = reader.lookup(PageKey { file, page_number }).await;
                    let Ok(page) = page else { break };
                    pages.extend(page);
                }
            }
            if let Some(overlay) = recovery_point.overlay {
                let entries = self.cluster.stream_layer(overlay).try_collect::<Vec<_>>();
                let entries = entries.await.unwrap_or_default().into_iter();
                let wal_entries = entries.filter(|entry| entry.key.file != FileId::Database);
                pages.extend(wal_entries.filter_map(|entry| entry.page));
            }
            let mut remaining_bytes = self.cache.get_prefetch_capacity();
            pages.retain(|page| charge_page(&mut remaining_bytes, page));
            self.prefetch_pages(pages).await;
            tracing::debug!(snapshot_id = %record.id, is_complete, "prepared a takeover");
            metrics::gauge!("pagelayer_gateway_standby_snapshot_id").set(record.id.0 as f64);
            sleep(MIN_SNAPSHOT_INTERVAL).await;
        }
    }

    async fn load_snapshot_page(&self, reader: &SnapshotReader, key: PageKey) -> Option<Bytes> {
        self.prefetch_page(reader.lookup(key).await.ok()??).await
    }

    async fn prefetch_pages(&self, pages: Vec<PageRef>) {
        let prefetch = |page| async move { drop(self.prefetch_page(page).await) };
        (stream::iter(pages).for_each_concurrent(PREFETCH_CONCURRENCY, prefetch)).await;
    }

    async fn prefetch_page(&self, page: PageRef) -> Option<Bytes> {
        let fetch = async {
            metrics::counter!("pagelayer_gateway_standby_fetched_pages_total").increment(1);
            self.cluster.read_page(page, ReadPriority::Prefetch).await
        };
        let plain = self.cache.prefetch(&page, fetch).await.ok()?;
        self.cache.protect(&page);
        Some(plain)
    }
}

/// Finds the WAL pages that file records name.
#[derive(Default)]
struct WalPages {
    assembler: FragmentAssembler,
    /// How much more may be fetched until the next recovery point.
    remaining_bytes: u64,
}

impl WalPages {
    /// Skips a malformed record: the log tail may start among the fragments of one.
    fn list_pages(&mut self, records: Vec<Bytes>) -> Vec<PageRef> {
        let mut pages = Vec::new();
        for record in records {
            if let Ok(LogRecord::FileFragment(fragment)) = LogRecord::parse(record)
                && let Ok(Some(FileRecord(files))) = self.assembler.push(fragment)
            {
                let wal_files = files
                    .into_iter()
                    .filter(|file| file.name != FileId::Database);
                pages.extend(wal_files.flat_map(|file| file.pages).map(|(_, page)| page));
            }
        }
        pages.retain(|page| charge_page(&mut self.remaining_bytes, page));
        pages
    }
}

/// Returns whether `page` fits in `remaining_bytes`.
fn charge_page(remaining_bytes: &mut u64, page: &PageRef) -> bool {
    *remaining_bytes = remaining_bytes.saturating_sub(page.length.into());
    *remaining_bytes > 0
}
