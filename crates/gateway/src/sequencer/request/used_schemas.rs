//! Makes a commit's fingerprint cover the schemas that its transaction has used.

use std::collections::BTreeSet;

use crate::sequencer::catalog::TableSet;
use crate::sequencer::commit::{AcceptedAttempts, ValuesHash};
use crate::sequencer::rows::combine_hashes;

/// A key with this prefix is never chosen for a second write, so any session can fetch its outcome.
pub const RANDOM_KEY_PREFIX: &str = "random-";

/// The hash of an explicit transaction, whose writes have used `tables` in a session with or without state.
pub fn add_used_tables(
    key: &str,
    values_hash: u64,
    tables: &TableSet,
    has_state: bool,
) -> ValuesHash {
    let schemas = tables.names.iter().map(|table| table.schema.clone());
    let schemas = BTreeSet::from_iter(schemas.filter(|schema| schema != "main"));
    if key.starts_with(RANDOM_KEY_PREFIX) || schemas.is_empty() {
        return values_hash.into();
    }
    ValuesHash {
        values: values_hash,
        schemas_hash: hash_schemas(&Vec::from_iter(schemas)),
        may_depend_on_session: has_state,
        accepted_attempts: match has_state {
            true => AcceptedAttempts::None,
            false => AcceptedAttempts::Independent,
        },
    }
}

pub fn hash_schemas(schemas: &[String]) -> u64 {
    match schemas {
        [] => 0,
        _ => combine_hashes(&format!("{schemas:?}").to_ascii_lowercase(), []),
    }
}
