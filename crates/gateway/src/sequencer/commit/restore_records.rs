//! Identifies tables in the key table, so that a duplicate is refused only if a table restore may have
//! discarded its write.
//!
//! A *detail record* extends the key or restore record that commits with it. That of a restore record
//! has the table's schema, and as its row count the position of the last rename. That of a script that
//! changes the catalog has a Bloom filter of the written names, because its duplicate may no longer
//! bind. Without a detail record, any value is possible.

use pagelayer_core::Checksum;

use crate::sequencer::catalog::TableSet;

/// A table that was restored to a snapshot without some write.
pub struct RestoredTable {
    pub(super) name_hash: u64,
    pub(super) schema_hash: Option<u64>,
}

impl RestoredTable {
    /// `schema` is `None` if it is unknown.
    pub fn may_be(&self, schema: Option<&str>, name: &str) -> bool {
        let schemas = self.schema_hash.zip(schema);
        self.name_hash == hash_name(name)
            && schemas.is_none_or(|(hash, schema)| hash == hash_name(schema))
    }

    pub(super) fn may_be_in(&self, name_filter: u64) -> bool {
        get_filter_bits(self.name_hash) & !name_filter == 0
    }
}

pub(super) fn hash_name(name: &str) -> u64 {
    u128::from_le_bytes(Checksum::compute(name.to_ascii_lowercase().as_bytes()).0) as u64
}

pub(super) fn compute_detail_hash(hash: Checksum) -> Checksum {
    Checksum::compute(&[b"\ndetail ".as_slice(), &hash.0].concat())
}

/// `None` for every table.
pub(super) fn compute_name_filter(tables: &TableSet) -> Option<u64> {
    let add_name = |filter, name: &String| filter | get_filter_bits(hash_name(name));
    Some(tables.list_names()?.iter().fold(0, add_name))
}

fn get_filter_bits(name_hash: u64) -> u64 {
    (0..6).fold(0, |bits, index| bits | 1 << (name_hash >> (6 * index) & 63))
}
