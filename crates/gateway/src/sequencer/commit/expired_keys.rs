//! The keys that clients have chosen, after their retention (journal/repeated-writes.md).
//!
//! A write with such a key may be a job's rerun, or a new write that reuses the key, so it is refused.
//! A key is *named* unless it is random or a fact. Its stored clock value is odd, and that of any
//! other key is even, which release 0.3.1 reads as a rounding of at most one second.

use std::collections::{BTreeMap, VecDeque};

use pagelayer_core::{Checksum, CommitSequence};

use crate::volume::sequencer_record::KeyRecord;

/// The clock value to store for a key that commits at `clock_seconds`.
pub fn encode_clock(clock_seconds: u64, is_named: bool) -> u64 {
    clock_seconds + (clock_seconds + u64::from(is_named)) % 2
}

#[derive(Default)]
pub struct ExpiredKeys {
    sequences: BTreeMap<Checksum, CommitSequence>,
    /// With their clock values, oldest first.
    queue: VecDeque<(u64, Checksum)>,
    /// The rows of the named keys with a lower clock value are obsolete.
    pub min_clock_seconds: u64,
}

impl ExpiredKeys {
    /// Keeps the named ones of `keys`, and then forgets the oldest keys beyond `max_count`. The first
    /// call, which a failover waits for, builds the map in bulk.
    pub fn extend(&mut self, mut keys: Vec<(KeyRecord, CommitSequence)>, max_count: usize) {
        keys.retain(|(key, _)| key.clock_seconds % 2 == 1);
        let sequences = keys.iter().map(|(key, sequence)| (key.hash, *sequence));
        match self.sequences.is_empty() {
            true => self.sequences = sequences.collect(),
            false => self.sequences.extend(sequences),
        }
        let mut entries = Vec::from_iter(keys.iter().map(|(key, _)| (key.clock_seconds, key.hash)));
        entries.sort_unstable_by_key(|(clock_seconds, _)| *clock_seconds);
        self.queue.extend(entries);
        while self.queue.len() > max_count
            && let Some((clock_seconds, hash)) = self.queue.pop_front()
        {
            self.sequences.remove(&hash);
            self.min_clock_seconds = clock_seconds + 1;
        }
    }

    pub fn get_commit_sequence(&self, hash: Checksum) -> Option<CommitSequence> {
        self.sequences.get(&hash).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_newest_named_keys_are_kept() {
        let (mut keys, get_hash) = (ExpiredKeys::default(), |index| Checksum([index; 16]));
        for (index, is_named) in (0..).zip([true, true, false, true, false, false]) {
            let clock_seconds = encode_clock(index.into(), is_named);
            assert!(clock_seconds - u64::from(index) <= 1);
            let record = KeyRecord::create_fact(get_hash(index), clock_seconds);
            keys.extend(vec![(record, CommitSequence(1))], 2);
        }
        let kept = (0..6).filter(|index| keys.get_commit_sequence(get_hash(*index)).is_some());
        assert_eq!(Vec::from_iter(kept), [1, 3]);
    }
}
