//! Remembers which dimensions change too often to be part of a partial result's key.

use std::time::Duration;

use pagelayer_analysis::TableRead;
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::types::TableName;
use quick_cache::sync::Cache;
use tokio::time::Instant;

const MAX_ENTRY_COUNT: usize = 4096;
/// A dimension that changes twice within this time counts as unstable for as long.
const MIN_CHANGE_INTERVAL: Duration = Duration::from_secs(3600);

pub struct DimensionHistory {
    /// The last digest, and when it replaced another.
    digests: Cache<TableRead, (Fingerprint, Option<Instant>)>,
    unstable_since: Cache<TableName, Instant>,
}

impl Default for DimensionHistory {
    fn default() -> Self {
        Self {
            digests: Cache::new(MAX_ENTRY_COUNT),
            unstable_since: Cache::new(MAX_ENTRY_COUNT),
        }
    }
}

fn is_recent(time: Option<Instant>) -> bool {
    time.is_some_and(|time| time.elapsed() < MIN_CHANGE_INTERVAL)
}

impl DimensionHistory {
    pub fn is_stable(&self, table: &TableName) -> bool {
        !is_recent(self.unstable_since.get(table))
    }

    pub fn record_digest(&self, read: &TableRead, digest: Fingerprint) {
        let previous = self.digests.get(read);
        if previous.is_none_or(|(previous_digest, _)| previous_digest != digest) {
            self.digests
                .insert(read.clone(), (digest, previous.map(|_| Instant::now())));
            if is_recent(previous.and_then(|(_, changed_at)| changed_at)) {
                self.unstable_since
                    .insert(read.table.clone(), Instant::now());
            }
        }
    }
}
