//! Makes a commit's fingerprint cover the schemas that its transaction has used.

use std::collections::BTreeSet;

use crate::sequencer::catalog::{Footprint, TableSet};
use crate::sequencer::commit::{AcceptedAttempts, ValuesHash};
use crate::sequencer::rows::combine_hashes;

/// A key with this prefix is never chosen for a second write, so any session can fetch its outcome.
pub const RANDOM_KEY_PREFIX: &str = "random-";

/// The schemas other than `main` that the writes of an explicit transaction have used.
#[derive(Clone, Default)]
pub struct UsedSchemas {
    all: BTreeSet<String>,
    /// Those that each write has changed, in order.
    written: Vec<BTreeSet<String>>,
}

impl UsedSchemas {
    /// `sql` is `None` for an ingest.
    pub fn add_write(&mut self, footprint: &Footprint, sql: Option<&str>) {
        let list_schemas = |tables: TableSet| {
            let schemas = tables.names.into_iter().map(|table| table.schema);
            BTreeSet::from_iter(schemas.filter(|schema| schema != "main"))
        };
        self.all.extend(list_schemas(footprint.get_used()));
        let written = footprint.get_written();
        // What `IF EXISTS` and `IF NOT EXISTS` change depends on whether an earlier attempt has committed.
        let is_conditional = footprint.changes_catalog && sql.is_some_and(has_existence_condition);
        if !written.is_empty() && !is_conditional {
            self.written.push(list_schemas(written));
        }
    }
}

/// Whether `sql` has `IF EXISTS` or `IF NOT EXISTS`.
fn has_existence_condition(sql: &str) -> bool {
    let sql = sql.to_ascii_lowercase();
    let words = sql.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    let words = Vec::from_iter(words.filter(|word| !matches!(*word, "" | "not")));
    words.windows(2).any(|pair| pair == ["if", "exists"])
}

/// The hash of an explicit transaction, which has used `schemas` in a session with or without state.
pub fn add_used_schemas(
    key: &str,
    values_hash: u64,
    schemas: &UsedSchemas,
    has_state: bool,
) -> ValuesHash {
    if key.starts_with(RANDOM_KEY_PREFIX) || schemas.all.is_empty() {
        return values_hash.into();
    }
    ValuesHash {
        values: values_hash,
        schemas_hash: combine_hashes(&format!("{:?}{:?}", schemas.all, schemas.written), []),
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
