//! The records that some replica may still need.

use std::collections::VecDeque;

use bytes::Bytes;
use pagelayer_core::CommitSequence;

/// Added to each record's size, so that byte limits also bound the number of records.
const RECORD_OVERHEAD_BYTES: u64 = 64;

pub(super) struct RecordBuffer {
    first_position: CommitSequence,
    /// Each record with the total size of all records before it.
    records: VecDeque<(u64, Bytes)>,
    end_offset: u64,
}

impl RecordBuffer {
    pub fn new(first_position: CommitSequence) -> Self {
        Self {
            first_position,
            records: VecDeque::new(),
            end_offset: 0,
        }
    }

    pub fn end_position(&self) -> CommitSequence {
        CommitSequence(self.first_position.0 + self.records.len() as u64)
    }

    pub fn push(&mut self, record: Bytes) -> CommitSequence {
        let (position, offset) = (self.end_position(), self.end_offset);
        self.end_offset += record.len() as u64 + RECORD_OVERHEAD_BYTES;
        self.records.push_back((offset, record));
        position
    }

    /// The total size of all records below `position`, which must not have been discarded.
    pub fn get_offset(&self, position: CommitSequence) -> u64 {
        let record = self.records.get(self.get_index(position));
        record.map_or(self.end_offset, |(offset, _)| *offset)
    }

    pub fn count_bytes_from(&self, position: CommitSequence) -> u64 {
        self.end_offset - self.get_offset(position)
    }

    /// Returns the records that start within `max_bytes` of `position`.
    pub fn get_batch(&self, position: CommitSequence, max_bytes: u64) -> Vec<Bytes> {
        let end_offset = self.get_offset(position) + max_bytes;
        let records = self.records.range(self.get_index(position)..);
        records
            .take_while(|(offset, _)| *offset < end_offset)
            .map(|(_, record)| record.clone())
            .collect()
    }

    pub fn discard_below(&mut self, position: CommitSequence) {
        self.records.drain(..self.get_index(position));
        self.first_position = position;
    }

    fn get_index(&self, position: CommitSequence) -> usize {
        let index = position.0.checked_sub(self.first_position.0);
        index.expect("position has been discarded") as usize
    }
}
