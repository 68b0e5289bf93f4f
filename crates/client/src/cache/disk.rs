//! The disk tier: one file of plain bytes for each page, named `v1-<checksum>-<length>`.
//!
//! The names are the whole index, so it survives a restart. Nothing is synced and nothing on disk is
//! trusted: each read is verified (I2), and a damaged or missing file is a miss.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pagelayer_core::disk::Disk;
use pagelayer_core::{Checksum, Environment, MAX_PAGE_BYTES, PageRef};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::policy::Tier;

const NAME_PREFIX: &str = "v1-";
/// The cache shrinks instead of growing while the file system has less free space than this.
const MAX_RESERVED_BYTES: u64 = 2 << 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum FileState {
    Writing,
    Written,
    /// Damaged, or not written. The next read of the page writes it again.
    #[default]
    Missing,
}

pub(super) struct DiskTier {
    environment: Environment,
    disk: Arc<dyn Disk>,
    /// With each page's length.
    index: Mutex<Tier<(FileState, u32)>>,
    reserved_bytes: u64,
    /// One permit for each byte that waits to be written.
    queue: Arc<Semaphore>,
    /// One write at a time, so that a stalled disk occupies one thread.
    write_lock: tokio::sync::Mutex<()>,
}

fn format_name(checksum: Checksum, length: u32) -> String {
    format!("{NAME_PREFIX}{checksum}-{length}")
}

fn parse_name(name: &str) -> Option<(Checksum, u32)> {
    let (checksum, length) = name.strip_prefix(NAME_PREFIX)?.split_once('-')?;
    let checksum = Checksum(u128::from_str_radix(checksum, 16).ok()?.to_be_bytes());
    Some((checksum, length.parse().ok()?))
}

impl DiskTier {
    /// Removes every file that it does not recognize or that exceeds `budget_bytes`.
    pub fn open(
        environment: Environment,
        disk: Arc<dyn Disk>,
        budget_bytes: u64,
        queue_bytes: u64,
    ) -> io::Result<Self> {
        let mut index = Tier::new(budget_bytes);
        for name in disk.list()? {
            let Some((checksum, length)) = parse_name(&name) else {
                disk.remove(&name)?;
                continue;
            };
            for (checksum, (_, length)) in
                index.insert(checksum, (FileState::Written, length), length)
            {
                disk.remove(&format_name(checksum, length))?;
            }
        }
        Ok(Self {
            environment,
            disk,
            index: Mutex::new(index),
            reserved_bytes: budget_bytes.min(MAX_RESERVED_BYTES),
            queue: Arc::new(Semaphore::new((queue_bytes as usize).max(MAX_PAGE_BYTES))),
            write_lock: tokio::sync::Mutex::default(),
        })
    }

    fn get_state(&self, page: &PageRef) -> FileState {
        self.index.lock().peek(&page.checksum).unwrap_or_default().0
    }

    /// Has no effect, and returns `false`, if the page has been evicted.
    fn set_state(&self, page: &PageRef, state: FileState) -> bool {
        let mut index = self.index.lock();
        let is_present = index.peek(&page.checksum).is_some();
        if is_present {
            index.insert(page.checksum, (state, page.length), page.length);
        }
        is_present
    }

    pub fn contains(&self, page: &PageRef) -> bool {
        self.get_state(page) == FileState::Written
    }

    pub async fn read(self: &Arc<Self>, page: &PageRef) -> Option<Bytes> {
        if !self.contains(page) {
            return None;
        }
        let (tier, page) = (self.clone(), *page);
        let read_file = move || {
            let name = format_name(page.checksum, page.length);
            let mut plain = vec![0; page.length as usize];
            let result = (tier.disk.open(&name)).and_then(|file| file.read_exact_at(&mut plain, 0));
            if result.is_ok() && Checksum::compute(&plain) == page.checksum {
                metrics::counter!("pagelayer_cache_disk_hits_total").increment(1);
                return Some(plain.into());
            }
            if tier.set_state(&page, FileState::Missing) {
                metrics::counter!("pagelayer_cache_disk_errors_total").increment(1);
                tracing::warn!(name, ?result, "discarding a damaged file of the disk cache");
            }
            tier.remove_file(page.checksum, page.length);
            None
        };
        self.environment.run_blocking(read_file).await
    }

    pub fn record_read(self: &Arc<Self>, page: &PageRef, plain: &Bytes) {
        let mut index = self.index.lock();
        // A scan that is larger than the disk cache would otherwise write every page in vain.
        let needs_write = match index.get(&page.checksum) {
            Some((state, _)) => state == FileState::Missing,
            None => index.admit_page(page.checksum, page.length),
        };
        drop(index);
        if !needs_write {
            return;
        }
        match self.queue.clone().try_acquire_many_owned(page.length) {
            Ok(permit) => {
                tokio::spawn(
                    self.clone()
                        .write_queued(*page, plain.clone(), true, permit),
                );
            }
            Err(_) => metrics::counter!("pagelayer_cache_disk_skipped_writes_total").increment(1),
        }
    }

    pub async fn write(self: &Arc<Self>, page: &PageRef, plain: &Bytes) -> bool {
        if let Ok(permit) = self.queue.clone().acquire_many_owned(page.length).await {
            self.clone()
                .write_queued(*page, plain.clone(), false, permit)
                .await;
        }
        self.contains(page)
    }

    async fn write_queued(
        self: Arc<Self>,
        page: PageRef,
        plain: Bytes,
        is_read: bool,
        _permit: OwnedSemaphorePermit,
    ) {
        let _write_guard = self.write_lock.lock().await;
        let tier = self.clone();
        self.environment
            .run_blocking(move || tier.write_file(&page, &plain, is_read))
            .await;
    }

    fn write_file(&self, page: &PageRef, plain: &[u8], is_read: bool) {
        if self.get_state(page) != FileState::Missing {
            return;
        }
        let has_space = self
            .disk
            .available_bytes()
            .is_ok_and(|bytes| bytes > self.reserved_bytes);
        let mut index = self.index.lock();
        let evicted = match has_space {
            true => index.insert(
                page.checksum,
                (FileState::Writing, page.length),
                page.length,
            ),
            false => index.evict_one().into_iter().collect(),
        };
        if is_read {
            index.get(&page.checksum);
        }
        metrics::gauge!("pagelayer_cache_disk_bytes").set(index.used_bytes() as f64);
        drop(index);
        for (checksum, (_, length)) in evicted {
            self.remove_file(checksum, length);
        }
        if self.get_state(page) != FileState::Writing {
            return metrics::counter!("pagelayer_cache_disk_skipped_writes_total").increment(1);
        }
        let file = self.disk.open(&format_name(page.checksum, page.length));
        let state = match file.and_then(|file| file.write_all_at(plain, 0)) {
            Ok(()) => FileState::Written,
            Err(error) => {
                metrics::counter!("pagelayer_cache_disk_errors_total").increment(1);
                tracing::debug!(%error, "cannot write to the disk cache");
                FileState::Missing
            }
        };
        if !self.set_state(page, state) || state == FileState::Missing {
            self.remove_file(page.checksum, page.length);
        }
    }

    fn remove_file(&self, checksum: Checksum, length: u32) {
        match self.disk.remove(&format_name(checksum, length)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => {
                tracing::debug!(%error, "cannot remove a file of the disk cache");
            }
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use pagelayer_core::PageId;
    use pagelayer_core::memory_disk::MemoryDisk;

    use super::*;
    use crate::PageCache;

    const PAGE_BYTES: u64 = 4096;

    fn create_page(index: u8) -> (PageRef, Bytes) {
        let plain = Bytes::from(vec![index; PAGE_BYTES as usize]);
        (PageRef::new(PageId::default(), &plain), plain)
    }

    fn open_cache(disk: &MemoryDisk, page_count: u64) -> PageCache {
        let budget_bytes = page_count * (PAGE_BYTES + 200);
        PageCache::open(
            &Environment::system(),
            0,
            Arc::new(disk.clone()),
            budget_bytes,
        )
        .unwrap()
    }

    /// Reads and persists each page, and returns the number of fetches.
    async fn count_fetches(cache: &PageCache, indexes: std::ops::Range<u8>) -> usize {
        let mut fetch_count = 0;
        for (page, plain) in indexes.map(create_page) {
            let fetch = async {
                fetch_count += 1;
                Ok::<_, ()>(plain.clone())
            };
            assert_eq!(cache.prefetch(&page, fetch).await, Ok(plain.clone()));
            cache.persist(&page, &plain).await;
        }
        fetch_count
    }

    #[tokio::test]
    async fn pages_survive_a_restart_and_damaged_files_are_fetched_again() {
        let disk = MemoryDisk::default();
        assert_eq!(count_fetches(&open_cache(&disk, 20), 0..10).await, 10);
        let names = disk.list().unwrap();
        disk.flip_byte(&names[0], 17);
        disk.open(&names[1]).unwrap().set_size(100).unwrap();
        disk.open("v2-unknown").unwrap();
        let cache = open_cache(&disk, 20);
        disk.remove(&names[2]).unwrap();
        assert_eq!(count_fetches(&cache, 0..10).await, 3);
        assert_eq!(count_fetches(&cache, 0..10).await, 0);
        assert_eq!(disk.list().unwrap(), names);
    }

    #[tokio::test]
    async fn files_stay_within_the_budget_also_after_it_shrinks() {
        let disk = MemoryDisk::default();
        count_fetches(&open_cache(&disk, 20), 0..100).await;
        assert_eq!(disk.list().unwrap().len(), 20);
        open_cache(&disk, 5);
        assert_eq!(disk.list().unwrap().len(), 5);
    }

    #[tokio::test]
    async fn full_disk_fails_no_read_and_gets_space_back() {
        let disk = MemoryDisk::default();
        let cache = open_cache(&disk, 20);
        count_fetches(&cache, 0..10).await;
        disk.set_capacity(Some(disk.used_bytes()));
        assert_eq!(count_fetches(&cache, 10..30).await, 20);
        assert_eq!(disk.used_bytes(), 0);
        disk.set_capacity(None);
        assert_eq!(count_fetches(&cache, 0..10).await, 10);
        assert_eq!(count_fetches(&cache, 0..10).await, 0);
    }
}
