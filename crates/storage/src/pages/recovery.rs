//! Rebuilds the catalog from index files, and from scans of the segments that have none.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use futures::StreamExt;
use parking_lot::{Mutex, RwLock};
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use super::PageStore;
use super::catalog::{Catalog, Segment};
use super::index_file::{IndexFile, RecordEntry, scan_segment};
use super::writer::{MAX_QUEUED_WRITE_COUNT, SegmentWriter};
use crate::directory::{Directory, FileName, SegmentNumber};
use crate::envelope::{BLOCK_BYTES, Salt};

const CONCURRENT_LOAD_COUNT: usize = 16;

impl PageStore {
    /// Returns the store and its writer task. Writes never continue a segment of an earlier run.
    pub async fn open(
        directory: Directory,
        files: &[FileName],
        max_segment_bytes: u64,
    ) -> io::Result<(Arc<Self>, AbortOnDropHandle<()>)> {
        let mut salts = BTreeMap::new();
        let mut indexed_numbers = BTreeSet::new();
        for file in files {
            match *file {
                FileName::Pages(number, salt) => drop(salts.insert(number, salt)),
                FileName::Index(number) => drop(indexed_numbers.insert(number)),
                _ => {}
            }
        }
        let last_number = salts.keys().chain(&indexed_numbers).max();
        let next_number = SegmentNumber(last_number.map_or(0, |number| number.0 + 1));
        for number in indexed_numbers
            .iter()
            .filter(|number| !salts.contains_key(number))
        {
            directory.remove_if_present(FileName::Index(*number))?;
        }

        let mut catalog = Catalog::default();
        let mut loads = futures::stream::iter(salts)
            .map(|(number, salt)| {
                let (directory, has_index) = (directory.clone(), indexed_numbers.contains(&number));
                async move {
                    let environment = directory.environment.clone();
                    let load = move || load_segment(&directory, number, salt, has_index);
                    (number, environment.run_blocking(load).await)
                }
            })
            .buffered(CONCURRENT_LOAD_COUNT);
        while let Some((number, loaded)) = loads.next().await {
            let (segment, entries) = loaded?;
            if segment.unindexed_entries.is_some() || entries.is_empty() {
                catalog.dirty_segments.insert(number);
            }
            catalog.segments.insert(number, segment);
            for entry in entries {
                catalog.add_record(number, entry, false);
            }
        }

        directory.update_reserve(catalog.locations.page_count());

        let (write_queue, pending_writes) = mpsc::channel(MAX_QUEUED_WRITE_COUNT);
        let store = Arc::new(Self {
            directory: directory.clone(),
            max_segment_bytes: max_segment_bytes as usize,
            catalog: RwLock::new(catalog),
            open_files: Mutex::default(),
            write_queue,
        });
        let writer = SegmentWriter::new(store.clone(), next_number);
        Ok((
            store,
            AbortOnDropHandle::new(tokio::spawn(writer.run(pending_writes))),
        ))
    }
}

fn load_segment(
    directory: &Directory,
    number: SegmentNumber,
    salt: Salt,
    has_index: bool,
) -> io::Result<(Segment, Vec<RecordEntry>)> {
    let file = directory
        .disk
        .open(&FileName::Pages(number, salt).to_string())?;
    let file_size = file.size()?;
    let mut segment = Segment::new(salt);
    segment.size_bytes = file_size.next_multiple_of(BLOCK_BYTES);
    segment.allocated_bytes = file.allocated_bytes()?;
    if has_index {
        let index_file = directory.disk.open(&FileName::Index(number).to_string())?;
        if let Ok(Some(index)) = IndexFile::read(&*index_file, salt) {
            segment.index_bytes = index_file.allocated_bytes()?;
            segment.allocated_bytes += segment.index_bytes;
            let mut entries = index.into_live_entries();
            entries.retain(|entry| u64::from(entry.offset + entry.length) <= file_size);
            return Ok((segment, entries));
        }
        // A later crash must not expose this file again once holes have made it wrong.
        directory.remove_if_present(FileName::Index(number))?;
        directory.disk.sync_directory()?;
    }
    // After a process crash, the scan also finds records that are not durable yet.
    file.sync()?;
    let entries;
    (entries, segment.has_unreadable_blocks) = scan_segment(&*file, salt)?;
    if segment.has_unreadable_blocks {
        let name = FileName::Pages(number, salt);
        tracing::warn!(file = %name, "cannot read some blocks: their pages are fetched again, and the file is kept");
    }
    segment.unindexed_entries = Some(entries.clone());
    Ok((segment, entries))
}
