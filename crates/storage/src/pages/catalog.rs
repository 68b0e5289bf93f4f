//! What the page store holds, and where. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use pagelayer_core::PageId;

use super::index_file::RecordEntry;
use super::locations::{Location, Locations};
use crate::directory::SegmentNumber;
use crate::envelope::Salt;
use crate::page_set::PageSet;

pub struct Segment {
    pub salt: Salt,
    /// The end of the durable records, rounded up to a block.
    pub size_bytes: u64,
    /// The space of the segment file and its index file.
    pub allocated_bytes: u64,
    /// The index file's part of `allocated_bytes`.
    pub index_bytes: u64,
    /// The total length of the records that `Catalog::locations` names.
    pub live_bytes: u64,
    /// Whether the writer may still append.
    pub is_open: bool,
    /// The scan at the start has skipped blocks. They may hold the last copy of a page, and be
    /// readable at the next start, so the file gets no holes and no index, and is not deleted.
    pub has_unreadable_blocks: bool,
    /// The records, in ascending order of offset, for as long as there is no index file.
    pub unindexed_entries: Option<Vec<RecordEntry>>,
    /// Records that nothing names any longer, and whose space has not been reclaimed.
    pub freed_offsets: Vec<u32>,
}

impl Segment {
    pub fn new(salt: Salt) -> Self {
        Self {
            salt,
            size_bytes: 0,
            allocated_bytes: 0,
            index_bytes: 0,
            live_bytes: 0,
            is_open: false,
            has_unreadable_blocks: false,
            unindexed_entries: None,
            freed_offsets: Vec::new(),
        }
    }

    /// The space that a rewrite would return. The rewritten pages need an index file again.
    pub fn get_waste_bytes(&self) -> u64 {
        (self.allocated_bytes).saturating_sub(self.live_bytes + self.index_bytes)
    }
}

#[derive(Default)]
pub struct Catalog {
    pub locations: Locations,
    pub segments: BTreeMap<SegmentNumber, Segment>,
    /// Segments that may need hole punching, an index file or deletion.
    pub dirty_segments: BTreeSet<SegmentNumber>,
    /// Pages whose last read failed. They keep their records until a new copy is durable.
    pub damaged_pages: PageSet,
    /// Pages that were loaded or stored since the reconciler last took this set.
    pub arrived_pages: PageSet,
}

impl Catalog {
    pub fn holds_page(&self, id: PageId) -> bool {
        self.locations.get(id).is_some() && !self.damaged_pages.contains(id)
    }

    pub fn get_segment_mut(&mut self, number: SegmentNumber) -> &mut Segment {
        self.segments
            .get_mut(&number)
            .expect("a segment is deleted only when it is closed and has no live record")
    }

    /// Makes a durable record the page's copy. A relocated record counts only if the page still
    /// exists, and is no arrival.
    pub fn add_record(&mut self, segment: SegmentNumber, entry: RecordEntry, is_relocated: bool) {
        let location = Location {
            segment,
            offset: entry.offset,
            length: entry.length,
        };
        self.get_segment_mut(segment).live_bytes += u64::from(entry.length);
        let obsolete_location = if is_relocated && self.locations.get(entry.id).is_none() {
            Some(location)
        } else {
            self.locations.insert(entry.id, location)
        };
        if let Some(obsolete_location) = obsolete_location {
            self.damaged_pages.remove(entry.id);
            self.free_record(obsolete_location);
        }
        if !is_relocated {
            self.arrived_pages.insert(entry.id);
        }
    }

    /// Returns the length of the page's record, if there was one.
    pub fn remove_page(&mut self, id: PageId) -> Option<u32> {
        let location = self.locations.remove(id)?;
        self.damaged_pages.remove(id);
        self.free_record(location);
        Some(location.length)
    }

    fn free_record(&mut self, location: Location) {
        let segment = self.get_segment_mut(location.segment);
        segment.live_bytes -= u64::from(location.length);
        segment.freed_offsets.push(location.offset);
        self.dirty_segments.insert(location.segment);
    }
}
