//! Session keys: committed facts about a session, which hold however long its client is idle (I16).
//!
//! They are stored as idempotency keys are, with a hash prefix that exempts them from expiry. One is
//! removed when its session is closed, or when its client's header shows the same fact.

use std::collections::BTreeSet;

use pagelayer_core::Checksum;

use crate::volume::sequencer_record::KeyRecord;

/// The first half of a session key's hash. The second half is its id.
pub const SESSION_HASH_PREFIX: u64 = u64::from_be_bytes(*b"\nsession");

pub fn compute_session_hash(key: &str) -> Checksum {
    let mut hash = Checksum::compute(key.as_bytes());
    hash.0[..8].copy_from_slice(&SESSION_HASH_PREFIX.to_be_bytes());
    hash
}

/// `None` unless `hash` is that of a session key.
fn get_id(hash: Checksum) -> Option<u64> {
    let hash = u128::from_be_bytes(hash.0);
    ((hash >> 64) as u64 == SESSION_HASH_PREFIX).then_some(hash as u64)
}

#[derive(Default)]
pub struct SessionKeys {
    ids: BTreeSet<u64>,
    /// The keys whose rows are yet to be deleted.
    removed_ids: BTreeSet<u64>,
    /// The number of the last loss of facts, or 0. Only such a record has a row count.
    pub last_loss_number: u64,
}

impl SessionKeys {
    /// Returns false, without an effect, if `record` is not that of a session key.
    pub fn try_insert(&mut self, record: &KeyRecord) -> bool {
        let Some(id) = get_id(record.hash) else {
            return false;
        };
        self.last_loss_number = self.last_loss_number.max(record.row_count);
        self.removed_ids.remove(&id);
        self.ids.insert(id);
        true
    }

    pub fn contains(&self, hash: Checksum) -> bool {
        get_id(hash).is_some_and(|id| self.ids.contains(&id))
    }

    pub fn remove(&mut self, hash: Checksum) {
        self.removed_ids
            .extend(get_id(hash).filter(|id| self.ids.remove(id)));
    }

    pub fn get_count(&self) -> usize {
        self.ids.len()
    }

    pub fn take_removed_ids(&mut self) -> BTreeSet<u64> {
        std::mem::take(&mut self.removed_ids)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_stays_until_it_is_removed() {
        const KEY_COUNT: usize = 300_000;
        let create_record = |index: usize| KeyRecord {
            hash: compute_session_hash(&index.to_string()),
            fingerprint: 0,
            row_count: 0,
            clock_seconds: index as u64,
            extension: 0,
        };
        let mut keys = SessionKeys::default();
        for index in (0..=KEY_COUNT).chain([1]) {
            assert!(keys.try_insert(&create_record(index)));
        }
        keys.remove(create_record(1).hash);
        assert_eq!(keys.get_count(), KEY_COUNT);
        assert!(keys.contains(create_record(0).hash));
        assert!(!keys.contains(create_record(1).hash));
        let expected = BTreeSet::from_iter(get_id(create_record(1).hash));
        assert_eq!(keys.take_removed_ids(), expected);
    }
}
