//! Page checksums and the digest of a page table.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::PageKey;

/// The first 128 bits of a BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Checksum(pub [u8; 16]);

impl Checksum {
    pub fn compute(bytes: &[u8]) -> Self {
        let mut prefix = [0; 16];
        prefix.copy_from_slice(&blake3::hash(bytes).as_bytes()[..16]);
        Self(prefix)
    }
}

impl fmt::Display for Checksum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Checksum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The sum, modulo 2^128, of a hash of each `(key, checksum)` pair in a page table.
///
/// A sum does not depend on order, so a seal updates it from the changed pages alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableDigest(pub u128);

impl TableDigest {
    pub fn add(&mut self, key: PageKey, checksum: Checksum) {
        self.0 = self.0.wrapping_add(hash_entry(key, checksum));
    }

    pub fn remove(&mut self, key: PageKey, checksum: Checksum) {
        self.0 = self.0.wrapping_sub(hash_entry(key, checksum));
    }
}

impl fmt::Display for TableDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

fn hash_entry(key: PageKey, checksum: Checksum) -> u128 {
    let mut input = [0; 25];
    input[0] = key.file as u8;
    input[1..9].copy_from_slice(&key.page_number.to_le_bytes());
    input[9..].copy_from_slice(&checksum.0);
    u128::from_le_bytes(Checksum::compute(&input).0)
}
