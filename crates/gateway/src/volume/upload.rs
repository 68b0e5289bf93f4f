//! The first stage: gives pages their ids and turns captures into file records.
//!
//! Invariants:
//! - Jobs run in the order of the file operations, so every database page of a capture has its id
//!   before the capture is handled.
//! - A page keeps an old id only from the version that the previous capture saw. Every seal
//!   therefore names that id or predates it, and it is never freed in between (I7).
//! - A seal's watermark is taken after all its pages have their ids and before any later page has.

use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt, stream};
use pagelayer_client::ClientError;
use pagelayer_core::{Checksum, FileId, PageKey, PageRef};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

use super::Volume;
use super::files::FileChange;
use super::logger::{AfterLogging, PreparedCapture};
use super::page::{Content, Location, PageVersion};
use super::record::{FileRecord, LoggedFile};
use super::seal::SealJob;

/// A capture with at most this many new WAL bytes carries them in its log record, which saves a
/// round trip. Larger ones use page uploads, so that appends do not queue behind them.
const MAX_INLINE_BYTES: usize = 512 * 1024;
/// The new bytes of one page that a larger capture still carries inline.
const MAX_INLINE_TAIL_BYTES: usize = 64 * 1024;
const JOB_BATCH_COUNT: usize = 64;
/// How many pages are checksummed and looked up at once.
const PREPARATION_CONCURRENCY: usize = 8;

pub(super) struct PageUpload {
    pub key: PageKey,
    /// Dead if the page was overwritten before any capture saw it.
    pub version: Weak<PageVersion>,
    pub captured: Location,
    pub _permit: OwnedSemaphorePermit,
}

pub(super) enum Job {
    Page(PageUpload),
    Log(Option<Vec<FileChange>>, oneshot::Sender<()>),
    Seal(Option<Vec<FileChange>>, Box<SealJob>),
}

/// A page's checksum, and the earlier version that has the same bytes.
type Comparison = (Checksum, Option<PageRef>);

impl Volume {
    pub(super) async fn run_upload_stage(
        self,
        mut jobs: mpsc::UnboundedReceiver<Job>,
        output: mpsc::Sender<PreparedCapture>,
    ) -> Result<(), ClientError> {
        let mut batch = Vec::new();
        while jobs.recv_many(&mut batch, JOB_BATCH_COUNT).await > 0 {
            let mut uploads = Vec::new();
            for job in batch.drain(..) {
                let (changes, mut next_step) = match job {
                    Job::Page(upload) => {
                        uploads.push(upload);
                        continue;
                    }
                    Job::Log(changes, reply) => (changes, AfterLogging::Reply(reply)),
                    Job::Seal(changes, seal) => (changes, AfterLogging::Seal(seal)),
                };
                self.upload_pages(std::mem::take(&mut uploads)).await?;
                if let AfterLogging::Seal(seal) = &mut next_step {
                    for file in &FileId::ALL[1..] {
                        for (key, version) in seal.image.iterate_pages(*file) {
                            self.store_version(key, version, None).await;
                        }
                    }
                    seal.watermark = self.0.page_writer.next_sequence();
                }
                let record = match changes {
                    Some(changes) => Some(self.build_record(changes).await),
                    None => None,
                };
                // The receiver is gone only after the term has ended.
                let _ = output.send(PreparedCapture { record, next_step }).await;
            }
            self.upload_pages(uploads).await?;
        }
        Ok(())
    }

    async fn upload_pages(&self, uploads: Vec<PageUpload>) -> Result<(), ClientError> {
        let mut compared = stream::iter(uploads)
            .map(|upload| async move {
                let version = upload.version.upgrade();
                let Some(bytes) = version.as_ref().and_then(|page| page.get_content().bytes) else {
                    return Ok::<_, ClientError>(None);
                };
                let environment = &self.0.cluster.context().environment;
                let checksum = environment.run_blocking(move || Checksum::compute(&bytes));
                let previous = async {
                    match &upload.captured {
                        Location::Snapshot => self.lookup_in_snapshot(upload.key).await,
                        Location::Unwritten => Ok(None),
                        Location::Version(version) => Ok(version.get_page_ref()),
                    }
                };
                let (checksum, previous) = futures::join!(checksum, previous);
                let identical = previous?.filter(|page| page.checksum == checksum);
                Ok(version.map(|version| (upload, version, (checksum, identical))))
            })
            .buffered(PREPARATION_CONCURRENCY);
        while let Some(item) = compared.try_next().await? {
            if let Some((upload, version, comparison)) = item {
                self.store_version(upload.key, &version, Some(comparison))
                    .await;
            }
        }
        Ok(())
    }

    /// Hands `version` to the page writer unless it already has an id.
    async fn store_version(
        &self,
        key: PageKey,
        version: &PageVersion,
        comparison: Option<Comparison>,
    ) {
        let Content {
            bytes: Some(bytes),
            page: None,
        } = version.get_content()
        else {
            return;
        };
        let writer = &self.0.page_writer;
        let page = match comparison {
            Some((_, Some(identical))) => {
                metrics::counter!("pagelayer_gateway_unchanged_pages_total").increment(1);
                identical
            }
            _ => {
                let kind = if key.file == FileId::Database {
                    "database"
                } else {
                    "wal"
                };
                metrics::counter!("pagelayer_gateway_uploaded_bytes_total", "file" => kind)
                    .increment(bytes.len() as u64);
                match comparison {
                    Some((checksum, _)) => {
                        writer.write_with_checksum(bytes.clone(), checksum).await
                    }
                    None => writer.write(bytes.clone()).await,
                }
            }
        };
        if key.file == FileId::Database {
            // A checkpoint reads the previous one's metadata and partial row groups again.
            self.0.cache.insert(&page, bytes.clone());
        }
        // The next write extends a partial WAL page, so it stays in memory.
        let is_wal_tail =
            key.file != FileId::Database && bytes.len() < self.0.geometry.page_bytes(key);
        version.set_content(Content {
            bytes: is_wal_tail.then_some(bytes),
            page: Some(page),
        });
    }

    async fn build_record(&self, changes: Vec<FileChange>) -> FileRecord {
        let get_new_bytes = |first_offset: usize, version: &Arc<PageVersion>| {
            let content = version.get_content();
            let bytes = content.bytes.filter(|_| content.page.is_none())?;
            Some(bytes.slice(first_offset.min(bytes.len())..))
        };
        let new_byte_count: usize = (changes.iter().flat_map(|change| &change.pages))
            .filter_map(|(_, first_offset, version)| get_new_bytes(*first_offset, version))
            .map(|bytes| bytes.len())
            .sum();
        let mut files = Vec::new();
        for change in changes {
            let (mut pages, mut patches) = (Vec::new(), Vec::new());
            for (page_number, first_offset, version) in change.pages {
                let key = PageKey {
                    file: change.name,
                    page_number,
                };
                let patch = get_new_bytes(first_offset, &version).filter(|bytes| {
                    new_byte_count <= MAX_INLINE_BYTES || bytes.len() <= MAX_INLINE_TAIL_BYTES
                });
                if let Some(patch) = patch {
                    patches.push((
                        self.0.geometry.page_offset(key) + first_offset as u64,
                        patch,
                    ));
                } else {
                    self.store_version(key, &version, None).await;
                    pages.extend(version.get_page_ref().map(|page| (page_number, page)));
                }
            }
            files.push(LoggedFile {
                name: change.name,
                source: change.source,
                retained_bytes: change.retained_bytes,
                pages,
                patches,
                size_bytes: change.size_bytes,
            });
        }
        FileRecord(files)
    }
}
