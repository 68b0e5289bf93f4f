//! The page store: append-only segment files, and an in-memory catalog of their records.
//!
//! - The catalog names a record only after `fsync`, and its bytes never change (I1).
//! - Every read verifies the record's checksum and page id.
//! - Only [`PageStore::free_pages`] discards a page. A failed read marks it as damaged and keeps it.
//! - A hole covers only records that the catalog does not name and the index file marks as freed.

mod catalog;
mod index_file;
mod locations;
mod open_files;
mod reclamation;
mod record;
mod recovery;
mod writer;

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pagelayer_core::disk::DiskFile;
use pagelayer_core::{EncodedPage, PageId, PageRef};
use parking_lot::{Mutex, RwLock};
use tokio::sync::mpsc;

use self::catalog::Catalog;
use self::locations::Location;
use self::open_files::OpenFiles;
pub use self::writer::WriteKind;
use crate::directory::{Directory, FileName, SegmentNumber};
use crate::envelope::{self, Salt};
use crate::page_set::PageSet;

/// The most pages that a bulk operation handles before it releases the catalog's lock.
const LOCK_BATCH_PAGE_COUNT: usize = 256;

pub type StoredPage = (PageRef, EncodedPage);

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub page_count: u64,
    pub live_bytes: u64,
    pub allocated_bytes: u64,
}

/// Methods that are not `async` may block on the disk or on the catalog.
pub struct PageStore {
    directory: Directory,
    max_segment_bytes: usize,
    catalog: RwLock<Catalog>,
    open_files: Mutex<OpenFiles>,
    write_queue: mpsc::Sender<writer::PendingWrite>,
}

impl PageStore {
    /// Whether the store has a durable copy that is not known to be damaged.
    pub fn holds_page(&self, id: PageId) -> bool {
        self.catalog.read().holds_page(id)
    }

    pub fn get_stored_bytes(&self, ids: &[PageId]) -> usize {
        let catalog = self.catalog.read();
        let locations = ids.iter().filter_map(|id| catalog.locations.get(*id));
        locations.map(|location| location.length as usize).sum()
    }

    /// Returns up to `max_count` ids from `start` on, in ascending order.
    pub fn list_pages(&self, start: PageId, max_count: usize) -> Vec<PageId> {
        self.catalog.read().locations.list_ids(start, max_count)
    }

    pub fn select_page(&self, random: u64) -> Option<PageId> {
        self.catalog.read().locations.select_id(random)
    }

    pub fn get_last_page(&self) -> Option<PageId> {
        self.catalog.read().locations.get_last_id()
    }

    /// Lists every id in batches, without holding the catalog's lock between them.
    pub fn iterate_pages(&self) -> impl Iterator<Item = Vec<PageId>> {
        const BATCH_PAGE_COUNT: usize = 4096;
        let mut last_id = None;
        std::iter::from_fn(move || {
            let mut ids = self.list_pages(last_id.unwrap_or_default(), BATCH_PAGE_COUNT);
            ids.retain(|id| Some(*id) != last_id);
            last_id = Some(*ids.last()?);
            Some(ids)
        })
    }

    pub fn take_arrived_pages(&self) -> PageSet {
        std::mem::take(&mut self.catalog.write().arrived_pages)
    }

    pub fn get_arrived_pages(&self) -> PageSet {
        self.catalog.read().arrived_pages.clone()
    }

    pub fn get_damaged_pages(&self) -> PageSet {
        self.catalog.read().damaged_pages.clone()
    }

    pub fn get_usage(&self) -> Usage {
        let catalog = self.catalog.read();
        Usage {
            page_count: catalog.locations.page_count(),
            live_bytes: catalog
                .segments
                .values()
                .map(|segment| segment.live_bytes)
                .sum(),
            allocated_bytes: catalog
                .segments
                .values()
                .map(|segment| segment.allocated_bytes)
                .sum(),
        }
    }

    /// Like [`Self::read_page`], but never blocks. Returns `None` unless the page is valid and in the
    /// kernel's page cache.
    pub fn try_read_page(&self, id: PageId) -> Option<StoredPage> {
        let catalog = self.catalog.try_read()?;
        let location =
            (catalog.locations.get(id)).filter(|_| !catalog.damaged_pages.contains(id))?;
        let salt = catalog.segments[&location.segment].salt;
        drop(catalog);
        let file = self.open_files.try_lock()?.get(location.segment)?;
        let record = file.try_read_cached(u64::from(location.offset), location.length as usize)?;
        parse_stored_page(record, id, salt).ok()
    }

    /// Returns `None` if the page is absent or damaged.
    pub fn read_page(&self, id: PageId) -> Option<StoredPage> {
        loop {
            let (location, salt, was_damaged) = {
                let catalog = self.catalog.read();
                let location = catalog.locations.get(id)?;
                let salt = catalog.segments[&location.segment].salt;
                (location, salt, catalog.damaged_pages.contains(id))
            };
            let result = self.read_record(id, location, salt);
            if result.is_ok() && !was_damaged {
                return result.ok();
            }
            let mut catalog = self.catalog.write();
            if catalog.locations.get(id) != Some(location) {
                // The page was relocated or freed during the read.
                continue;
            }
            match &result {
                Ok(_) => catalog.damaged_pages.remove(id),
                Err(error) => {
                    if catalog.damaged_pages.insert(id) {
                        metrics::counter!("pagelayer_storage_damaged_pages_total").increment(1);
                        let file = FileName::Pages(location.segment, salt);
                        tracing::warn!(page = %id, %file, location.offset, %error, "page is damaged");
                    }
                }
            }
            return result.ok();
        }
    }

    /// Forgets the pages. [`PageStore::reclaim_space`] releases their space.
    pub fn free_pages(&self, ids: impl IntoIterator<Item = PageId>) {
        let mut ids = ids.into_iter().peekable();
        while ids.peek().is_some() {
            let mut catalog = self.catalog.write();
            let (mut page_count, mut freed_bytes) = (0, 0);
            for id in ids.by_ref().take(LOCK_BATCH_PAGE_COUNT) {
                if let Some(length) = catalog.remove_page(id) {
                    page_count += 1;
                    freed_bytes += u64::from(length);
                }
            }
            self.directory
                .update_reserve(catalog.locations.page_count());
            parking_lot::RwLockWriteGuard::unlock_fair(catalog);
            metrics::counter!("pagelayer_storage_freed_pages_total").increment(page_count);
            metrics::counter!("pagelayer_storage_freed_bytes_total").increment(freed_bytes);
        }
    }

    /// Closes the segment files that were not used since the last call. The scrubber opens them all.
    pub fn close_idle_files(&self) {
        self.open_files.lock().close_idle_files();
    }

    fn read_record(&self, id: PageId, location: Location, salt: Salt) -> io::Result<StoredPage> {
        let mut record = vec![0; location.length as usize];
        self.open_segment(location.segment, salt)?
            .read_exact_at(&mut record, u64::from(location.offset))?;
        parse_stored_page(record, id, salt)
    }

    fn open_segment(&self, number: SegmentNumber, salt: Salt) -> io::Result<Arc<dyn DiskFile>> {
        let mut open_files = self.open_files.lock();
        if let Some(file) = open_files.get(number) {
            return Ok(file);
        }
        // Opening would create a deleted segment again. Deletion takes `open_files` after it has
        // changed the catalog.
        if !self.catalog.read().segments.contains_key(&number) {
            return Err(io::ErrorKind::NotFound.into());
        }
        let file = self
            .directory
            .disk
            .open(&FileName::Pages(number, salt).to_string())?;
        open_files.insert(number, file.clone());
        Ok(file)
    }
}

fn parse_stored_page(record: Vec<u8>, id: PageId, salt: Salt) -> io::Result<StoredPage> {
    let page = envelope::parse_record(&record, salt)?
        .and_then(record::parse_page)
        .filter(|page| page.id == id)
        .ok_or_else(|| io::Error::other("the record does not match its checksum"))?;
    Ok((
        page,
        EncodedPage(Bytes::from(record).slice(record::PAYLOAD_OFFSET..)),
    ))
}
