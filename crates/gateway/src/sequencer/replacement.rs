//! Keeps keys truthful when an import or a restore replaces the key table with the data.
//!
//! - The log continues above every commit sequence of an imported file.
//! - Fences and the records of sessions are facts about clients, not about the data. The first term
//!   after a replacement commits those of the replaced database again, before it serves.

use pagelayer_core::{CommitSequence, SnapshotId};
use pagelayer_rpc::protocol::metadata::SnapshotView;

use super::commit::{CommittedKey, SnapshotKeys};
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

    /// Commits the fences and session records of a snapshot that the database lacks. A snapshot whose
    /// read fails is skipped, because damage to it can be why it was replaced. A slow one is not.
    pub async fn inherit_facts(&self, snapshot_id: SnapshotId) -> Result<()> {
        let read_facts = async {
            let source = SnapshotSource::Pinned(pagelayer_core::SnapshotSelector::Id(snapshot_id));
            match self.open_keys(source).await? {
                Some(keys) => keys.list_facts().await,
                None => Ok(Vec::new()),
            }
        };
        let facts = read_facts.await.unwrap_or_else(|error| {
            tracing::warn!(%error, %snapshot_id, "cannot read the fences and sessions of the previous snapshot");
            Vec::new()
        });
        self.commit_missing_facts(facts).await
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
