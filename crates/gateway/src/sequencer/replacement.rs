//! Keeps keys truthful when an import or a restore replaces the key table with the data.
//!
//! - The log continues above every commit sequence of an imported file.
//! - Fences and the records of sessions are facts about clients, not about the data. The first term
//!   after a replacement commits those of the replaced database again, before it serves. If it cannot
//!   read them, it commits a [`FactLoss`].

use std::time::Duration;

use pagelayer_core::{CommitSequence, SnapshotId};
use pagelayer_rpc::protocol::metadata::SnapshotView;

use super::commit::{CommittedKey, FactLoss, SnapshotKeys, UNKNOWN_SEQUENCE};
use super::{Result, Sequencer, SnapshotSource};

/// Bounds the size of a log record.
const MAX_KEYS_PER_COMMIT: usize = 65_536;

impl Sequencer {
    async fn open_keys(&self, source: SnapshotSource) -> Result<Option<SnapshotKeys>> {
        let Some(runner) = &self.0.runtime.query_runner else {
            return Ok(None);
        };
        let name = format!("keys_{:016x}", self.generate_id());
        Ok(Some(SnapshotKeys(
            runner.launch_engine(&name, source).await?,
        )))
    }

    /// The highest commit sequence among the keys of uploaded files, or 0.
    pub async fn get_highest_key_sequence(&self, files: SnapshotView) -> Result<CommitSequence> {
        match self.open_keys(SnapshotSource::Upload(files)).await? {
            Some(keys) => keys.get_highest_sequence().await,
            None => Ok(CommitSequence(0)),
        }
    }

    /// Whether this term has found or written a commit in the log.
    pub fn has_commits(&self) -> bool {
        self.0.log.get_last_commit_sequence() > CommitSequence(0)
    }

    pub fn get_fact_loss(&self) -> Option<FactLoss> {
        self.0.log.keys.get_fact_loss()
    }

    /// Commits the fences and session records of a snapshot that the database lacks, or their loss if
    /// the read fails or exceeds `read_timeout`. Damage to the snapshot can be why it was replaced.
    pub async fn inherit_facts(
        &self,
        snapshot_id: SnapshotId,
        read_timeout: Option<Duration>,
    ) -> Result<()> {
        let read_facts = async {
            let source = SnapshotSource::Pinned(pagelayer_core::SnapshotSelector::Id(snapshot_id));
            match self.open_keys(source).await? {
                Some(keys) => keys.list_facts().await,
                None => Ok(Vec::new()),
            }
        };
        let result = tokio::time::timeout(read_timeout.unwrap_or(Duration::MAX), read_facts).await;
        let error = match result {
            Ok(Ok(facts)) => return self.commit_missing_facts(facts).await,
            Ok(Err(error)) => error.to_string(),
            Err(error) => error.to_string(),
        };
        // An idle database has replaced no snapshot, and a clone lacks the previous one.
        let list_snapshots = async { Ok(self.0.runtime.store.list_snapshots().await?) };
        if self.0.log.protected.had_lineage_marker
            || !(self.run_call(list_snapshots).await?.iter()).any(|record| record.id == snapshot_id)
        {
            return Ok(());
        }
        tracing::warn!(%error, %snapshot_id, "cannot read the fences and sessions of the previous snapshot: refusing all older ones");
        let records = FactLoss(self.0.log.get_last_position().next().0).create_records();
        let facts = records.map(|record| record.to_committed(UNKNOWN_SEQUENCE));
        self.commit_missing_facts(facts.into()).await
    }

    pub(super) async fn commit_missing_facts(&self, facts: Vec<CommittedKey>) -> Result<()> {
        for keys in (self.0.log.keys.renew_missing(facts)).chunks(MAX_KEYS_PER_COMMIT) {
            let keys = keys.to_vec();
            let commit = self.run_request(async move |parts, cancellation| {
                parts.explicit.commit_keys(keys, &cancellation).await
            });
            self.run_confirmed("commit", commit).await?;
        }
        Ok(())
    }
}
