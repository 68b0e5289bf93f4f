//! Reads the key table of a snapshot, in a second engine.

use pagelayer_core::CommitSequence;

use super::keys::{CommittedKey, FACT_REQUEST, compute_fingerprint};
use super::protected::ProtectedTables;
use crate::engine::SecondEngine;
use crate::sequencer::error::Result;
use crate::volume::sequencer_record::key_extension::EXTENSION_HASH_PREFIX;

pub struct SnapshotKeys(pub SecondEngine);

impl SnapshotKeys {
    async fn select_keys(&self, clauses: &str) -> Result<Vec<CommittedKey>> {
        let mut connection = self.0.engine.connect().await?;
        // The lineage selects only rows of the other table.
        let tables = ProtectedTables::new(&mut *connection, 0).await?;
        match tables.exist() {
            true => tables.select_keys(&mut *connection, clauses).await,
            false => Ok(Vec::new()),
        }
    }

    /// False also if the snapshot has no lineage marker, as those of release 0.3.0.
    pub async fn is_in_lineage(&self, lineage_id: u64) -> Result<bool> {
        let mut connection = self.0.engine.connect().await?;
        let tables = ProtectedTables::new(&mut *connection, lineage_id).await?;
        Ok(tables.exist() && tables.has_lineage_marker(&mut *connection).await?)
    }

    /// The fences and the records of sessions.
    pub async fn list_facts(&self) -> Result<Vec<CommittedKey>> {
        let fingerprint = compute_fingerprint(FACT_REQUEST);
        (self.select_keys(&format!("WHERE fingerprint = {fingerprint}"))).await
    }

    /// The key of the last write that the snapshot holds.
    pub async fn find_newest_write(&self) -> Result<Option<CommittedKey>> {
        let fingerprint = compute_fingerprint(FACT_REQUEST);
        let prefix = u64::from_be_bytes(EXTENSION_HASH_PREFIX);
        let clauses = format!(
            "WHERE fingerprint <> {fingerprint} AND hash_high <> {prefix} ORDER BY commit_sequence DESC LIMIT 1"
        );
        Ok(self.select_keys(&clauses).await?.pop())
    }

    /// 0 without a key.
    pub async fn get_highest_sequence(&self) -> Result<CommitSequence> {
        let keys = self.select_keys("ORDER BY commit_sequence DESC LIMIT 1");
        Ok((keys.await?.pop()).map_or(CommitSequence(0), |key| key.commit_sequence))
    }
}
