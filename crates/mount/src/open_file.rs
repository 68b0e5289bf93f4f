//! An open file of a snapshot, and its reads.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fuser::Errno;
use futures::future::try_join_all;
use pagelayer_client::{ClientError, Result, SnapshotPin};
use pagelayer_core::{DatabaseId, PageRef, PageSpan, SnapshotId};
use pagelayer_duckdb_format::Header;
use pagelayer_rpc::protocol::storage::ReadPriority;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::database::Database;
use crate::inode::InodeUse;
use crate::options::KernelCacheMode;
use crate::overlay::Overlay;
use crate::process::ProcessId;
use crate::read_ahead::FileReadAhead;
use crate::resume_table::RecordSlot;
use crate::services::Services;

const DATABASE_HEADER_BYTES: u32 = 3 * 4096;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// A page whose nodes do not answer delays other pages for at most this long.
const MISS_PERMIT_TIMEOUT: Duration = Duration::from_secs(2);
/// One failed read can break an open DuckDB until it is reopened, so an outage is waited out.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(300);
/// How long a page that every replica lacks, or holds damaged, is retried while it may be repaired.
const DAMAGED_PAGE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub enum ReadMode<'a> {
    /// Fills the kernel's cache.
    Buffered,
    /// Bypasses the kernel's cache, so it neither fills it nor gains from a preload.
    Direct,
    /// A direct read of a slice that was sent on this file.
    Slice(&'a Overlay),
}

pub struct OpenFile {
    /// First, so that the record is cleared before the pin and the inode are released. `None` once
    /// the kernel has closed the file, which a slice can still read through.
    pub record: Mutex<Option<RecordSlot>>,
    pub database: Arc<Database>,
    pub target: InodeUse,
    pub pin: SnapshotPin,
    /// Known only if a process has two paths to this snapshot; see `Namespace::read_spill_link`.
    pub process: Option<ProcessId>,
    /// Its reads say nothing about what readers use.
    pub is_preloading: bool,
    pub read_ahead: FileReadAhead,
    /// Set for a database file that was opened through this mount process.
    pub reader: Option<crate::readers::ReaderRegistration>,
}

impl OpenFile {
    pub fn is_open_by(&self, key: (DatabaseId, SnapshotId, ProcessId)) -> bool {
        (self.database.id, self.pin.snapshot_id(), self.process) == (key.0, key.1, Some(key.2))
    }

    /// Whether a DuckDB release before 2.0 may be able to open this database file.
    pub async fn allows_old_readers(&self, services: &Services) -> Result<bool, Errno> {
        let headers = self
            .read(services, 0, DATABASE_HEADER_BYTES, ReadMode::Direct)
            .await?;
        Ok(!Header::parse(&headers.concat()).is_ok_and(|header| header.storage_version >= "2.0"))
    }

    /// Returns the bytes in order. Completes without waiting if they are all in memory.
    pub async fn read(
        &self,
        services: &Services,
        offset: u64,
        length: u32,
        mode: ReadMode<'_>,
    ) -> Result<Vec<Bytes>, Errno> {
        let (record, file) = (self.target.reader.record(), self.target.inode.file);
        let size_bytes = match mode {
            ReadMode::Slice(overlay) => overlay.size_bytes,
            _ => record.file_sizes[file].unwrap_or(0),
        };
        let length = size_bytes.saturating_sub(offset).min(length.into()) as usize;
        let spans = record.geometry.split_range(file, offset, length);
        let result = tokio::select! {
            biased;
            result = try_join_all(spans.map(|span| self.read_span_with_retries(services, span, mode))) => result,
            () = self.pin.lease().wait_until_ended() => return Err(Errno::ESTALE),
        };
        self.pin.check().map_err(|_| Errno::ESTALE)?;
        result.map_err(|error| {
            tracing::error!(%error, snapshot_id = %record.id, offset, "read failed");
            metrics::counter!("pagelayer_mount_read_errors_total").increment(1);
            match error {
                ClientError::SnapshotGone(_) => Errno::ESTALE,
                _ => Errno::EIO,
            }
        })
    }

    async fn read_span_with_retries(
        &self,
        services: &Services,
        span: PageSpan,
        mode: ReadMode<'_>,
    ) -> Result<Bytes> {
        let started_at = Instant::now();
        loop {
            let error = match self.read_span(services, span, mode).await {
                Ok(bytes) => return Ok(bytes),
                Err(error) => error,
            };
            let timeout = match &error {
                ClientError::PageNotFound(_) | ClientError::Corrupt(_) => DAMAGED_PAGE_TIMEOUT,
                _ if error.is_retryable() => UNAVAILABLE_TIMEOUT,
                _ => Duration::ZERO,
            };
            if started_at.elapsed() >= timeout {
                return Err(error);
            }
            tracing::warn!(%error, key = ?span.key, "retrying a read");
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn load_missed_page(&self, services: &Services, page: PageRef) -> Result<Bytes> {
        let permit = services.miss_permits.acquire().await;
        services.misses.notify_one();
        let mut load = pin!((services.pages).load(self.database.id, page, ReadPriority::Demand));
        if let Ok(result) = tokio::time::timeout(MISS_PERMIT_TIMEOUT, &mut load).await {
            return result;
        }
        drop(permit);
        load.await
    }

    async fn read_span(
        &self,
        services: &Services,
        span: PageSpan,
        mode: ReadMode<'_>,
    ) -> Result<Bytes> {
        if let ReadMode::Slice(overlay) = mode
            && let Some(plain) = overlay.pages.get(&span.key.page_number)
        {
            return Ok(span.slice_page(plain));
        }
        let is_direct = !matches!(mode, ReadMode::Buffered);
        let page = match self.target.reader.try_lookup(span.key) {
            Some(page) => page,
            None => self.target.reader.lookup(span.key).await?,
        };
        // The kernel may split the read of a page into several requests, and its own read-ahead may
        // ask for a first part that no one reads. So only the last request counts as a read.
        let end = span.offset_in_page + span.length;
        let counts_as_read =
            !self.is_preloading && end == self.target.reader.record().geometry.page_bytes(span.key);
        if services.options.kernel_cache != KernelCacheMode::Off
            && !is_direct
            && self.target.record_resident(span.key)
            && span.offset_in_page == 0
        {
            self.read_ahead.record_kernel_eviction();
        }
        let mut plain = Bytes::new();
        if let Some(page) = page {
            let cache = &services.pages.cache;
            let cached = cache.peek(&page);
            if let ReadMode::Slice(overlay) = mode {
                (self.read_ahead).record_slice_read(
                    &self.target.reader,
                    &overlay.read_ahead,
                    span.key,
                );
            } else {
                if cached.is_none() {
                    self.read_ahead.record_miss(&self.target.reader, span.key);
                }
                if counts_as_read {
                    self.read_ahead.record_read(&self.target, span.key);
                }
            }
            plain = match cached {
                Some(plain) => {
                    metrics::counter!("pagelayer_mount_read_hits_total").increment(1);
                    plain
                }
                None => {
                    metrics::counter!("pagelayer_mount_read_misses_total").increment(1);
                    services
                        .environment()
                        .crash_point("mount.after_lookup")
                        .await;
                    self.load_missed_page(services, page).await?
                }
            };
            if counts_as_read {
                cache.record_read(&page, &plain);
                self.database.usage.lock().record_read(page.id);
                if !is_direct {
                    (self.database.preloader).record_read(self.pin.snapshot_id(), span.key, page);
                }
            }
        }
        Ok(span.slice_page(&plain))
    }
}
