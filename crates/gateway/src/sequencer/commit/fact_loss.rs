//! The record of a replacement that could not inherit the fences and the records of sessions.
//!
//! A missing fence or session key then proves nothing about an id that is older than the loss. So newer
//! ids carry the loss's number, and any other counts as fenced, or as that of a lost session.

use pagelayer_core::Checksum;

use super::session_keys::compute_session_hash;
use crate::sequencer::rows::combine_hashes;
use crate::volume::sequencer_record::KeyRecord;

const SESSION_TAG_BITS: u64 = u64::MAX << 44;

/// Its number is a log position, so a later loss has a higher one. It is never 0.
#[derive(Clone, Copy)]
pub struct FactLoss(pub u64);

impl FactLoss {
    /// The key that outlasts the lost fences. No client's key has a line feed.
    pub fn format_key(self) -> String {
        format!("\nfact loss {}", self.0)
    }

    /// That key, and a session key, which never expires. Their row count is the number.
    pub fn create_records(self) -> [KeyRecord; 2] {
        let key = self.format_key();
        [
            Checksum::compute(key.as_bytes()),
            compute_session_hash(&key),
        ]
        .map(|hash| KeyRecord {
            row_count: self.0,
            ..KeyRecord::create_fact(hash, 0)
        })
    }

    pub fn format_fence_prefix(self) -> String {
        format!("restore-{}-", self.0)
    }

    pub fn tag_session_id(self, id: u64) -> u64 {
        (combine_hashes("session", [self.0]) & SESSION_TAG_BITS) | (id & !SESSION_TAG_BITS)
    }
}
