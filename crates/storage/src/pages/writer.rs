//! Appends page records with group commit.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::MAX_PAGE_BYTES;
use pagelayer_core::disk::DiskFile;
use pagelayer_rpc::protocol::storage::StorageError;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::catalog::Segment;
use super::index_file::RecordEntry;
use super::{PageStore, StoredPage, record};
use crate::directory::{FileName, SegmentNumber, SpaceClass, convert_io_error};
use crate::envelope::{BLOCK_BYTES, Salt};

pub const MAX_QUEUED_WRITE_COUNT: usize = 256;
/// A request is split into writes of about this size.
const WRITE_BYTES: usize = 256 * 1024;
/// The size of a group commit while the log is active: a log `fsync` may have to wait for one.
const SHARED_BATCH_BYTES: usize = 1024 * 1024;
const EXCLUSIVE_BATCH_BYTES: usize = 16 * 1024 * 1024;
/// It bounds the size of an index file when pages are small.
const MAX_SEGMENT_RECORD_COUNT: usize = 32_768;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    /// A page from an uploader or a peer.
    Arrival,
    /// A chunk of a merged layer. It may use the reserved space.
    Compaction,
    /// A page that moves out of a sparse segment.
    Relocation,
}

type EncodedRecords = (Vec<u8>, Vec<RecordEntry>);

pub struct PendingWrite {
    records: Vec<u8>,
    /// Offsets are relative to `records` until the write has a position in a segment.
    entries: Vec<RecordEntry>,
    kind: WriteKind,
    reply: oneshot::Sender<Result<(), StorageError>>,
}

impl PageStore {
    /// How long the group commit in progress has run, or zero.
    pub fn get_write_duration(&self) -> Duration {
        (self.directory.page_write_started_at.lock()).map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns once every page is durable.
    pub async fn put_pages(
        self: &Arc<Self>,
        pages: Vec<StoredPage>,
        kind: WriteKind,
    ) -> Result<(), StorageError> {
        let store = self.clone();
        let encode = move || store.encode_writes(pages, kind);
        let create_stop_error = || StorageError::Failed("the node is stopping".to_owned());
        let mut replies = Vec::new();
        for (records, entries) in self.directory.environment.run_blocking(encode).await? {
            let (reply, reply_receiver) = oneshot::channel();
            let write = PendingWrite {
                records,
                entries,
                kind,
                reply,
            };
            self.write_queue
                .send(write)
                .await
                .map_err(|_| create_stop_error())?;
            replies.push(reply_receiver);
        }
        for reply in replies {
            reply.await.map_err(|_| create_stop_error())??;
        }
        Ok(())
    }

    fn encode_writes(
        &self,
        mut pages: Vec<StoredPage>,
        kind: WriteKind,
    ) -> Result<Vec<EncodedRecords>, StorageError> {
        if kind != WriteKind::Relocation {
            pages.retain(|(page, _)| !self.holds_page(page.id));
            pages.iter().try_for_each(verify_page)?;
            if kind == WriteKind::Arrival && !pages.is_empty() {
                let payload_bytes: u64 = pages
                    .iter()
                    .map(|(_, encoded)| encoded.0.len() as u64)
                    .sum();
                self.directory
                    .check_space(SpaceClass::Pages, payload_bytes)
                    .map_err(convert_io_error)?;
            }
        }
        let mut writes = Vec::new();
        let (mut records, mut entries) = (Vec::new(), Vec::new());
        for (page, encoded) in pages {
            let offset = records.len() as u32;
            records.reserve(
                record::PAYLOAD_OFFSET + encoded.0.len() + record::RECORD_ALIGNMENT_BYTES as usize,
            );
            let length = record::append_page(&mut records, &page, &encoded.0);
            entries.push(RecordEntry {
                id: page.id,
                offset,
                length,
            });
            if records.len() >= WRITE_BYTES.min(self.max_segment_bytes) {
                writes.push((std::mem::take(&mut records), std::mem::take(&mut entries)));
            }
        }
        if !entries.is_empty() {
            writes.push((records, entries));
        }
        Ok(writes)
    }
}

fn verify_page((page, encoded): &StoredPage) -> Result<(), StorageError> {
    if page.length as usize > MAX_PAGE_BYTES {
        return Err(StorageError::Invalid(format!(
            "page {} has {} bytes, but the limit is {MAX_PAGE_BYTES}",
            page.id, page.length
        )));
    }
    match encoded.decode(page) {
        Ok(_) => Ok(()),
        Err(error) => Err(StorageError::Invalid(error.to_string())),
    }
}

struct OpenSegment {
    number: SegmentNumber,
    salt: Salt,
    file: Arc<dyn DiskFile>,
    size_bytes: u64,
    record_count: usize,
}

pub struct SegmentWriter {
    store: Arc<PageStore>,
    next_number: SegmentNumber,
    open_segment: Option<OpenSegment>,
}

impl SegmentWriter {
    pub fn new(store: Arc<PageStore>, next_number: SegmentNumber) -> Self {
        Self {
            store,
            next_number,
            open_segment: None,
        }
    }

    pub async fn run(mut self, mut pending_writes: mpsc::Receiver<PendingWrite>) {
        let environment = self.store.directory.environment.clone();
        while let Some(first_write) = pending_writes.recv().await {
            let mut batch_bytes = first_write.records.len();
            let mut batch = vec![first_write];
            let max_batch_bytes = if self.store.directory.is_log_active() {
                SHARED_BATCH_BYTES
            } else {
                EXCLUSIVE_BATCH_BYTES
            };
            while batch_bytes < max_batch_bytes.min(self.store.max_segment_bytes)
                && let Ok(write) = pending_writes.try_recv()
            {
                batch_bytes += write.records.len();
                batch.push(write);
            }
            environment.crash_point("storage.before_page_write").await;
            *self.store.directory.page_write_started_at.lock() = Some(Instant::now());
            let result;
            (self, batch, result) = environment
                .run_blocking(move || {
                    let result = self.commit_batch(&mut batch).map_err(convert_io_error);
                    (self, batch, result)
                })
                .await;
            *self.store.directory.page_write_started_at.lock() = None;
            environment.crash_point("storage.after_page_write").await;
            for write in batch {
                // The send fails only if the caller has stopped waiting.
                let _ = write.reply.send(result.clone());
            }
        }
    }

    fn commit_batch(&mut self, batch: &mut [PendingWrite]) -> io::Result<()> {
        let mut segment = match self.open_segment.take() {
            Some(segment) => segment,
            None => self.create_segment()?,
        };
        self.assert_appendable(&segment);
        let result = append_batch(&mut segment, batch);
        if result.is_err() {
            // After a failed `fsync`, the kernel may serve bytes that the disk lacks. The segment
            // is closed either way.
            let _ = segment.file.set_size(segment.size_bytes);
        }
        let is_open = result.is_ok()
            && segment.size_bytes < self.store.max_segment_bytes as u64
            && segment.record_count < MAX_SEGMENT_RECORD_COUNT;

        let mut catalog = self.store.catalog.write();
        let state = catalog.get_segment_mut(segment.number);
        state.allocated_bytes += segment.size_bytes - state.size_bytes;
        state.size_bytes = segment.size_bytes;
        state.is_open = is_open;
        if result.is_ok() {
            let entries = batch.iter().flat_map(|write| &write.entries);
            state
                .unindexed_entries
                .get_or_insert_default()
                .extend(entries);
            for write in batch {
                let is_relocated = write.kind == WriteKind::Relocation;
                for entry in &write.entries {
                    catalog.add_record(segment.number, *entry, is_relocated);
                }
                let counter = metrics::counter!(match write.kind {
                    WriteKind::Arrival => "pagelayer_storage_page_written_bytes_total",
                    WriteKind::Compaction => "pagelayer_storage_compaction_written_bytes_total",
                    WriteKind::Relocation => "pagelayer_storage_relocation_written_bytes_total",
                });
                counter.increment(write.records.len() as u64);
            }
        }
        self.store
            .directory
            .update_reserve(catalog.locations.page_count());
        if is_open {
            self.open_segment = Some(segment);
        } else {
            catalog.dirty_segments.insert(segment.number);
        }
        result
    }

    /// Only this task changes an open segment's size or closes it, so neither a request nor the
    /// contents of the disk can make these assertions fail.
    fn assert_appendable(&self, segment: &OpenSegment) {
        let catalog = self.store.catalog.read();
        let state = &catalog.segments[&segment.number];
        assert!(state.is_open, "I1: an append to a closed segment");
        assert_eq!(
            segment.size_bytes, state.size_bytes,
            "I1: an append does not start at the end of the durable records"
        );
    }

    fn create_segment(&mut self) -> io::Result<OpenSegment> {
        let directory = &self.store.directory;
        let (number, salt) = (self.next_number, Salt::generate(&directory.environment));
        self.next_number.0 += 1;
        let file = directory
            .disk
            .open(&FileName::Pages(number, salt).to_string())?;
        directory.disk.sync_directory()?;
        let segment = Segment {
            is_open: true,
            unindexed_entries: Some(Vec::new()),
            ..Segment::new(salt)
        };
        self.store.catalog.write().segments.insert(number, segment);
        Ok(OpenSegment {
            number,
            salt,
            file,
            size_bytes: 0,
            record_count: 0,
        })
    }
}

/// Advances `segment.size_bytes` only on success.
fn append_batch(segment: &mut OpenSegment, batch: &mut [PendingWrite]) -> io::Result<()> {
    let mut end_offset = segment.size_bytes;
    for write in batch {
        for entry in &mut write.entries {
            segment
                .salt
                .apply(&mut write.records[entry.offset as usize..]);
            entry.offset += end_offset as u32;
        }
        segment.file.write_all_at(&write.records, end_offset)?;
        segment.record_count += write.entries.len();
        end_offset += write.records.len() as u64;
    }
    segment.file.sync()?;
    segment.size_bytes = end_offset.next_multiple_of(BLOCK_BYTES);
    Ok(())
}
