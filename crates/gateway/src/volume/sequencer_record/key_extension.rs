//! Stores [`KeyRecord::extension`] where release 0.3.0 ignores it.
//!
//! - The key table and commit records have an *extension record* beside the key's own. Its hash is
//!   [`EXTENSION_HASH_PREFIX`] and the first half of the key's, and its fingerprint is the extension.
//! - An append's header holds one key, so its extension is in the metadata of the body's schema.
//!
//! An extension of 0 is not stored.

use std::collections::BTreeMap;
use std::iter::once;

use arrow::datatypes::{Schema, SchemaRef};
use arrow::ipc::reader::StreamReader;
use pagelayer_core::{Checksum, CommitSequence};

use super::KeyRecord;

pub const EXTENSION_HASH_PREFIX: [u8; 8] = *b"\nextends";
const METADATA_KEY: &str = "pagelayer.key_extension";

impl KeyRecord {
    /// The records that store this key.
    pub fn split_extension(self) -> impl Iterator<Item = Self> {
        let key = Self {
            extension: 0,
            ..self
        };
        once(key).chain((self.extension != 0).then(|| Self {
            hash: self.get_extension_hash(),
            fingerprint: self.extension,
            ..key
        }))
    }

    fn get_extension_hash(&self) -> Checksum {
        let mut hash = [0; 16];
        hash[..8].copy_from_slice(&EXTENSION_HASH_PREFIX);
        hash[8..].copy_from_slice(&self.hash.0[..8]);
        Checksum(hash)
    }
}

/// Moves each extension record among `items` into the key of the same commit.
pub fn merge_extensions<T>(
    items: &mut Vec<T>,
    get_record: impl Fn(&mut T) -> (&mut KeyRecord, CommitSequence),
) {
    let mut extensions = BTreeMap::new();
    items.retain_mut(|item| {
        let (record, sequence) = get_record(item);
        let is_extension = record.hash.0.starts_with(&EXTENSION_HASH_PREFIX);
        if is_extension {
            let id = (record.hash, record.clock_seconds, sequence);
            extensions.insert(id, record.fingerprint);
        }
        !is_extension
    });
    for (record, sequence) in items.iter_mut().map(get_record) {
        let id = (record.get_extension_hash(), record.clock_seconds, sequence);
        record.extension = extensions.get(&id).copied().unwrap_or(0);
    }
}

/// The schema of the body of an append with `key`.
pub fn create_body_schema(schema: &SchemaRef, key: Option<KeyRecord>) -> SchemaRef {
    let Some(key) = key.filter(|key| key.extension != 0) else {
        return schema.clone();
    };
    let mut schema = Schema::clone(schema);
    (schema.metadata).insert(METADATA_KEY.to_owned(), key.extension.to_string());
    schema.into()
}

/// The extension in an append's `body`. The applier reports a malformed body.
pub fn read_body_extension(body: &[u8]) -> Option<u64> {
    let schema = StreamReader::try_new(body, None).ok()?.schema();
    schema.metadata.get(METADATA_KEY)?.parse().ok()
}
