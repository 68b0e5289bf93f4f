//! The state machine of one log segment's replica. No I/O.
//!
//! - Readable frames hold every record from `first_position` to the durable end.
//! - `pending` continues from the durable end, and keeps its records until they are durable.
//! - A frame beyond the durable end proves that records were lost. It counts again once repair has
//!   filled the gap before it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use pagelayer_core::{CommitSequence, Epoch};

use super::frame::FrameEntry;

/// A frame ends with the record that reaches this size.
const FRAME_BYTES: usize = 4 * 1024 * 1024;

pub struct SegmentState {
    pub first_position: CommitSequence,
    pub fencing_epoch: Option<Epoch>,
    pub is_trimmed: bool,
    /// A write or `fsync` has failed for another reason than a full disk.
    pub has_failed: bool,
    /// The scan at the start has skipped blocks, which may hold the last frames.
    pub has_unreadable_blocks: bool,
    /// Where the next frame goes. Frames are never overwritten.
    pub end_offset: u64,
    /// By end position and offset. Frames from repair may overlap others.
    frames: BTreeMap<(CommitSequence, u64), FrameEntry>,
    /// The frames whose last read failed.
    unreadable_offsets: BTreeSet<u64>,
    durable_end: CommitSequence,
    pending: Vec<Bytes>,
}

impl SegmentState {
    pub fn new(first_position: CommitSequence) -> Self {
        Self {
            first_position,
            fencing_epoch: None,
            is_trimmed: false,
            has_failed: false,
            has_unreadable_blocks: false,
            end_offset: 0,
            frames: BTreeMap::new(),
            unreadable_offsets: BTreeSet::new(),
            durable_end: first_position,
            pending: Vec::new(),
        }
    }

    pub fn durable_end(&self) -> CommitSequence {
        self.durable_end
    }

    pub fn accepted_end(&self) -> CommitSequence {
        CommitSequence(self.durable_end.0 + self.pending.len() as u64)
    }

    /// The end of the last frame, also beyond a gap.
    pub fn written_end(&self) -> CommitSequence {
        let last_key = self.frames.keys().next_back();
        last_key.map_or(self.first_position, |(end_position, _)| *end_position)
    }

    /// Whether records that it may have acknowledged are unreadable. A failed write loses none.
    pub fn is_damaged(&self) -> bool {
        self.has_unreadable_blocks || self.written_end() > self.durable_end
    }

    /// Queues the records that are new. Returns `false` if `position` is beyond the accepted end.
    pub fn accept_records(&mut self, position: CommitSequence, records: &[Bytes]) -> bool {
        let Some(known_count) = self.accepted_end().0.checked_sub(position.0) else {
            return false;
        };
        self.pending
            .extend(records.iter().skip(known_count as usize).cloned());
        true
    }

    pub fn discard_pending(&mut self) {
        self.pending.clear();
    }

    /// Returns the records of the next frame, which starts at the durable end.
    pub fn get_next_frame(&self) -> Vec<Bytes> {
        let mut frame_bytes = 0;
        let records = self.pending.iter().take_while(|record| {
            let has_capacity = frame_bytes < FRAME_BYTES;
            frame_bytes += record.len() + 4;
            has_capacity
        });
        records.cloned().collect()
    }

    /// Records a durable frame.
    pub fn add_frame(&mut self, frame: FrameEntry) {
        self.end_offset = frame.end_offset();
        self.frames
            .insert((frame.end_position(), frame.offset), frame);
        let previous_end = self.durable_end;
        self.advance_durable_end();
        let new_count = (self.durable_end.0 - previous_end.0) as usize;
        self.pending.drain(..new_count.min(self.pending.len()));
    }

    /// Returns a frame that holds `position`; an unreadable one only if there is no other.
    pub fn find_frame(&self, position: CommitSequence) -> Option<FrameEntry> {
        self.find_readable_frame(position)
            .or_else(|| self.list_frames(position).next())
    }

    /// Records the outcome of a read. Returns whether it differs from the previous one.
    pub fn set_readable(&mut self, frame: FrameEntry, is_readable: bool) -> bool {
        let is_changed = if is_readable {
            self.unreadable_offsets.remove(&frame.offset)
        } else {
            self.unreadable_offsets.insert(frame.offset)
        };
        if is_changed {
            self.pending.clear();
            self.durable_end = self.first_position;
            self.advance_durable_end();
        }
        is_changed
    }

    fn advance_durable_end(&mut self) {
        while let Some(frame) = self.find_readable_frame(self.durable_end) {
            self.durable_end = frame.end_position();
        }
    }

    fn find_readable_frame(&self, position: CommitSequence) -> Option<FrameEntry> {
        self.list_frames(position)
            .find(|frame| !self.unreadable_offsets.contains(&frame.offset))
    }

    fn list_frames(&self, position: CommitSequence) -> impl Iterator<Item = FrameEntry> {
        let later_frames = self
            .frames
            .range((position, u64::MAX)..)
            .map(|(_, frame)| *frame);
        later_frames.filter(move |frame| frame.first_position <= position)
    }
}
