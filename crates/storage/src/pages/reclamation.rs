//! Returns the space of freed records to the file system, and writes index files.
//!
//! One task calls these methods, so nothing else changes a closed segment.

use std::io;
use std::sync::Arc;

use pagelayer_core::PageId;
use pagelayer_core::disk::DiskFile;

use super::PageStore;
use super::catalog::Segment;
use super::index_file::{IndexFile, RecordEntry};
use crate::directory::{FileName, SegmentNumber};
use crate::envelope::{BLOCK_BYTES, Salt};

/// A segment with less than this fraction in use is rewritten, which bounds the number of files.
const SPARSE_SEGMENT_DIVISOR: u64 = 16;
/// Rewriting also starts when the space that holes cannot free exceeds this fraction of the live
/// bytes, plus [`TOLERATED_WASTE_BYTES`].
const TOLERATED_WASTE_DIVISOR: u64 = 5;
const TOLERATED_WASTE_BYTES: u64 = 16 * 1024 * 1024;

impl PageStore {
    pub fn list_dirty_segments(&self) -> Vec<SegmentNumber> {
        self.catalog.read().dirty_segments.iter().copied().collect()
    }

    /// Deletes the segment if it is empty. Otherwise punches holes, and writes its index file once
    /// it is closed. After a failure the segment is still dirty.
    pub fn reclaim_space(&self, number: SegmentNumber) -> io::Result<()> {
        let mut catalog = self.catalog.write();
        catalog.dirty_segments.remove(&number);
        let segment = catalog.get_segment_mut(number);
        if segment.has_unreadable_blocks {
            return Ok(());
        }
        let (salt, size_bytes, is_open) = (segment.salt, segment.size_bytes, segment.is_open);
        if segment.live_bytes == 0 && !is_open {
            catalog.segments.remove(&number);
            drop(catalog);
            self.open_files.lock().remove(number);
            self.directory
                .remove_if_present(FileName::Pages(number, salt))?;
            return self.directory.remove_if_present(FileName::Index(number));
        }
        let mut freed_offsets = std::mem::take(&mut segment.freed_offsets);
        freed_offsets.sort_unstable();
        let unindexed_entries = segment.unindexed_entries.as_mut().map(|entries| {
            entries.retain(|entry| freed_offsets.binary_search(&entry.offset).is_err());
            entries.clone()
        });
        drop(catalog);

        let result = (|| {
            let file = self.open_segment(number, salt)?;
            let needs_index = unindexed_entries.is_some() && !is_open;
            let live_entries = match unindexed_entries {
                Some(entries) => entries,
                None => self.update_index_file(number, salt, &freed_offsets)?,
            };
            punch_gaps(&*file, &live_entries, &freed_offsets, size_bytes)?;
            freed_offsets.clear();
            if needs_index {
                self.create_index_file(number, salt, &live_entries)?;
            }
            let index_bytes = if is_open {
                0
            } else {
                self.open_index_file(number)?.allocated_bytes()?
            };
            Ok((file.allocated_bytes()?, index_bytes))
        })();

        let mut catalog = self.catalog.write();
        let segment = catalog.get_segment_mut(number);
        if let Ok((file_bytes, index_bytes)) = result {
            segment.allocated_bytes = file_bytes + index_bytes;
            segment.index_bytes = index_bytes;
        } else {
            segment.freed_offsets.append(&mut freed_offsets);
            catalog.dirty_segments.insert(number);
        }
        result.map(drop)
    }

    /// Returns the pages of the segment that most needs rewriting, if any does.
    pub fn list_pages_to_relocate(&self) -> io::Result<Vec<PageId>> {
        let Some((number, salt)) = self.select_sparse_segment() else {
            return Ok(Vec::new());
        };
        let entries = match IndexFile::read(&*self.open_index_file(number)?, salt)? {
            Some(index) => index.into_live_entries(),
            None => self.rebuild_index_file(number, salt)?,
        };
        let catalog = self.catalog.read();
        let is_in_segment = |id: &PageId| {
            catalog
                .locations
                .get(*id)
                .is_some_and(|location| location.segment == number)
        };
        Ok(entries
            .iter()
            .map(|entry| entry.id)
            .filter(is_in_segment)
            .collect())
    }

    fn select_sparse_segment(&self) -> Option<(SegmentNumber, Salt)> {
        let catalog = self.catalog.read();
        let (mut live_bytes, mut waste_bytes) = (0, 0);
        for segment in catalog.segments.values() {
            live_bytes += segment.live_bytes;
            waste_bytes += segment.get_waste_bytes();
        }
        let is_waste_excessive =
            waste_bytes > live_bytes / TOLERATED_WASTE_DIVISOR + TOLERATED_WASTE_BYTES;
        let is_due = |segment: &Segment| {
            segment.live_bytes < segment.size_bytes / SPARSE_SEGMENT_DIVISOR
                || (is_waste_excessive
                    && segment.get_waste_bytes() > segment.live_bytes / TOLERATED_WASTE_DIVISOR)
        };
        // Until its holes are punched, a dirty segment overstates the waste.
        let clean_segments = catalog.segments.iter().filter(|(number, segment)| {
            segment.unindexed_entries.is_none() && !catalog.dirty_segments.contains(number)
        });
        clean_segments
            .filter(|(_, segment)| is_due(segment))
            .max_by_key(|(_, segment)| segment.allocated_bytes * 1024 / segment.live_bytes.max(1))
            .map(|(number, segment)| (*number, segment.salt))
    }

    fn open_index_file(&self, number: SegmentNumber) -> io::Result<Arc<dyn DiskFile>> {
        self.directory
            .disk
            .open(&FileName::Index(number).to_string())
    }

    fn create_index_file(
        &self,
        number: SegmentNumber,
        salt: Salt,
        entries: &[RecordEntry],
    ) -> io::Result<()> {
        if let Err(error) = IndexFile::create(&*self.open_index_file(number)?, salt, entries) {
            self.directory.remove_if_present(FileName::Index(number))?;
            return Err(error);
        }
        self.catalog
            .write()
            .get_segment_mut(number)
            .unindexed_entries = None;
        Ok(())
    }

    /// Returns the entries that remain.
    fn update_index_file(
        &self,
        number: SegmentNumber,
        salt: Salt,
        freed_offsets: &[u32],
    ) -> io::Result<Vec<RecordEntry>> {
        let file = self.open_index_file(number)?;
        let Some(mut index) = IndexFile::read(&*file, salt)? else {
            return self.rebuild_index_file(number, salt);
        };
        index.mark_freed(&*file, salt, freed_offsets)?;
        Ok(index.into_live_entries())
    }

    /// Replaces a corrupt index file. It uses the catalog, since a scan would omit damaged pages.
    fn rebuild_index_file(
        &self,
        number: SegmentNumber,
        salt: Salt,
    ) -> io::Result<Vec<RecordEntry>> {
        tracing::warn!(file = %FileName::Index(number), "index file is corrupt: rebuilding it");
        let mut entries = Vec::new();
        for ids in self.iterate_pages() {
            let catalog = self.catalog.read();
            entries.extend(ids.into_iter().filter_map(|id| {
                let location = catalog.locations.get(id)?;
                (location.segment == number).then_some(RecordEntry {
                    id,
                    offset: location.offset,
                    length: location.length,
                })
            }));
        }
        entries.sort_unstable_by_key(|entry| entry.offset);
        let mut catalog = self.catalog.write();
        catalog.get_segment_mut(number).unindexed_entries = Some(entries.clone());
        catalog.dirty_segments.insert(number);
        drop(catalog);
        self.create_index_file(number, salt, &entries)?;
        Ok(entries)
    }
}

/// Punches the whole blocks between live records around each of the ascending `freed_offsets`.
fn punch_gaps(
    file: &dyn DiskFile,
    live_entries: &[RecordEntry],
    freed_offsets: &[u32],
    size_bytes: u64,
) -> io::Result<()> {
    let mut successor_indexes: Vec<_> = freed_offsets
        .iter()
        .map(|offset| live_entries.partition_point(|entry| entry.offset < *offset))
        .collect();
    successor_indexes.dedup();
    for index in successor_indexes {
        let gap_start = live_entries[..index]
            .last()
            .map_or(0, |entry| u64::from(entry.offset + entry.length));
        let gap_end = live_entries
            .get(index)
            .map_or(size_bytes, |entry| u64::from(entry.offset));
        let (start, end) = (
            gap_start.next_multiple_of(BLOCK_BYTES),
            gap_end - gap_end % BLOCK_BYTES,
        );
        if start < end {
            match file.punch_hole(start, end - start) {
                // Without holes, the waste makes the segment due for rewriting.
                Err(error) if error.kind() == io::ErrorKind::Unsupported => break,
                result => result?,
            }
        }
    }
    Ok(())
}
