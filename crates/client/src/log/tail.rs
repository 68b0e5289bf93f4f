//! A standby's copy of the log since the recovery point.
//!
//! Invariants:
//! - The records are contiguous, and each is labelled with the segment that it was read from.
//! - A record is used only if the recovered log assigns its position to that segment. A segment has
//!   one writer, so the record is then the one that a replica would return.
//! - The copy is no evidence of durability: fencing alone decides where the log ends (I5, I8).

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use pagelayer_core::CommitSequence;
use pagelayer_rpc::protocol::metadata::LogSegment;
use pagelayer_rpc::protocol::storage::SegmentHeader;
use parking_lot::Mutex;

use super::reader::{SegmentReader, find_segment};
use crate::{Cluster, Result};

/// Charged for each record, in addition to its length.
const RECORD_OVERHEAD_BYTES: u64 = 256;

#[derive(Default)]
struct Records {
    first_position: CommitSequence,
    entries: VecDeque<(SegmentHeader, Bytes)>,
    size_bytes: u64,
}

fn get_weight(record: &Bytes) -> u64 {
    record.len() as u64 + RECORD_OVERHEAD_BYTES
}

impl Records {
    fn end_position(&self) -> CommitSequence {
        CommitSequence(self.first_position.0 + self.entries.len() as u64)
    }

    fn push(&mut self, segment: SegmentHeader, record: Bytes) {
        self.size_bytes += get_weight(&record);
        self.entries.push_back((segment, record));
    }

    /// Keeps the longest prefix of `range` whose records are from the segments that hold them.
    fn retain(&mut self, segments: &[LogSegment], range: Range<CommitSequence>) {
        let skipped_count = match range.start.0.checked_sub(self.first_position.0) {
            Some(count) => count.min(self.entries.len() as u64) as usize,
            None => self.entries.len(),
        };
        self.entries.drain(..skipped_count);
        self.first_position = range.start;
        let positions = (range.start.0..range.end.0).map(CommitSequence);
        let valid_entries = (positions.zip(&self.entries)).take_while(|(position, (header, _))| {
            find_segment(segments, *position).is_some_and(|segment| segment.header == *header)
        });
        self.entries.truncate(valid_entries.count());
        self.size_bytes = self.entries.iter().map(|entry| get_weight(&entry.1)).sum();
    }
}

/// Clones share the records.
#[derive(Clone)]
pub struct LogTail {
    reader: SegmentReader,
    limit_bytes: u64,
    records: Arc<Mutex<Records>>,
}

impl LogTail {
    /// The records exceed `limit_bytes` by at most one batch.
    pub fn new(cluster: &Cluster, limit_bytes: u64) -> Self {
        Self {
            reader: SegmentReader::new(cluster, Vec::new()),
            limit_bytes,
            records: Arc::default(),
        }
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.records.lock().size_bytes
    }

    /// Drops the records below `replay_position`, and those above the end of their segment.
    pub fn trim(&self, segments: &[LogSegment], replay_position: CommitSequence) {
        let range = replay_position..CommitSequence(u64::MAX);
        self.records.lock().retain(segments, range);
    }

    /// Reads and returns the next records. Returns none at the end of the log or at the size limit.
    pub async fn extend(&self, segments: &[LogSegment]) -> Result<Vec<Bytes>> {
        let position = self.records.lock().end_position();
        let has_space = self.get_size_bytes() < self.limit_bytes;
        let Some(segment) = find_segment(segments, position).filter(|_| has_space) else {
            return Ok(Vec::new());
        };
        let batch = match segment.end_position {
            None => self.reader.poll_batch(segment, position).await?,
            Some(end) if position < end => self.reader.read_batch(segment, position..end).await?,
            Some(_) => Vec::new(),
        };
        let mut records = self.records.lock();
        // A clone may have changed the records meanwhile.
        if records.end_position() != position {
            return Ok(Vec::new());
        }
        for record in &batch {
            records.push(segment.header, record.clone());
        }
        Ok(batch)
    }

    /// Returns the records of a prefix of `range`, which the contiguous `segments` must cover.
    pub(super) fn into_records(
        self,
        segments: &[LogSegment],
        range: Range<CommitSequence>,
    ) -> Vec<(CommitSequence, Bytes)> {
        let mut records = std::mem::take(&mut *self.records.lock());
        records.retain(segments, range);
        let positions = (records.first_position.0..).map(CommitSequence);
        positions
            .zip(records.entries.into_iter().map(|(_, record)| record))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use pagelayer_core::SegmentId;

    use super::*;

    fn create_segment(segment_id: u64, first_position: u64) -> LogSegment {
        LogSegment {
            header: SegmentHeader {
                segment_id: SegmentId(segment_id),
                database_id: Default::default(),
                epoch: Default::default(),
                first_position: CommitSequence(first_position),
            },
            replicas: Vec::new(),
            end_position: None,
        }
    }

    /// Returns which of the positions 10 to 19 of segment 1 are kept.
    fn list_retained_positions(segments: &[LogSegment], range: Range<u64>) -> Vec<u8> {
        let mut records = Records {
            first_position: CommitSequence(10),
            ..Records::default()
        };
        for position in 10..20 {
            records.push(create_segment(1, 5).header, vec![position].into());
        }
        records.retain(
            segments,
            CommitSequence(range.start)..CommitSequence(range.end),
        );
        let record_count = records.entries.len() as u64;
        assert_eq!(records.end_position().0, range.start + record_count);
        assert_eq!(
            records.size_bytes,
            record_count * (1 + RECORD_OVERHEAD_BYTES)
        );
        records.entries.iter().map(|entry| entry.1[0]).collect()
    }

    #[test]
    fn records_outside_the_recovered_range_are_dropped() {
        let segments = [create_segment(1, 5)];
        assert_eq!(list_retained_positions(&segments, 12..15), [12, 13, 14]);
        assert_eq!(list_retained_positions(&segments, 18..30), [18, 19]);
        assert!(list_retained_positions(&segments, 25..30).is_empty());
        assert!(list_retained_positions(&segments, 9..30).is_empty());
    }

    #[test]
    fn records_whose_position_belongs_to_another_segment_are_dropped() {
        let segments = [create_segment(1, 5), create_segment(2, 13)];
        assert_eq!(list_retained_positions(&segments, 11..30), [11, 12]);
        assert!(list_retained_positions(&[create_segment(3, 10)], 10..30).is_empty());
        assert!(list_retained_positions(&[], 10..30).is_empty());
    }
}
