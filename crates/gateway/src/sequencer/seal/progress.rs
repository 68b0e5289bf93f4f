//! Lets requests start a seal and wait for a snapshot.

use std::sync::Arc;

use pagelayer_core::{CommitSequence, FileId, SnapshotRecord, Timestamp};
use tokio::sync::watch;

use crate::sequencer::commit::CommitLog;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;

#[derive(Clone, Copy, Default)]
struct SealProgress {
    /// The highest request number that a finished seal has served.
    served_request_number: u64,
    snapshot: Option<SnapshotRecord>,
    /// The highest request number that the running seal serves.
    running_request_number: Option<u64>,
    /// Before the running seal's cut.
    started_at: Option<Timestamp>,
}

pub struct Seals {
    runtime: Arc<Runtime>,
    log: Arc<CommitLog>,
    request_number: watch::Sender<u64>,
    progress: watch::Sender<SealProgress>,
}

impl Seals {
    pub fn new(runtime: &Arc<Runtime>, log: &Arc<CommitLog>) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            log: log.clone(),
            request_number: Default::default(),
            progress: Default::default(),
        })
    }

    pub(super) async fn wait_for_request(&self) {
        let served_number = self.progress.borrow().served_request_number;
        let mut receiver = self.request_number.subscribe();
        let result = receiver.wait_for(|number| *number > served_number).await;
        result.expect("self holds the sender");
    }

    pub(super) fn record_start(&self) {
        let number = *self.request_number.borrow();
        self.progress.send_modify(|progress| {
            progress.running_request_number = Some(number);
            progress.started_at = Some(self.runtime.environment.wall_time());
        });
    }

    /// No snapshot that is not committed yet has an earlier `sealed_at`.
    pub fn get_next_cut_time(&self) -> Timestamp {
        // The borrow keeps a seal from starting before the clock is read.
        let progress = self.progress.borrow();
        (progress.started_at).unwrap_or_else(|| self.runtime.environment.wall_time())
    }

    pub(super) fn record_end(&self) {
        let snapshot = self.runtime.store.get_newest_snapshot();
        self.progress.send_modify(|progress| {
            progress.started_at = None;
            if let Some(number) = progress.running_request_number.take() {
                (progress.served_request_number, progress.snapshot) = (number, snapshot);
            }
        });
    }

    /// Returns a published snapshot that holds every write acknowledged before the call.
    pub async fn request_seal(&self) -> Result<SnapshotRecord> {
        let mut request_number = 0;
        self.request_number.send_modify(|number| {
            *number += 1;
            request_number = *number;
        });
        let progress = self
            .wait_for_seal(|progress| progress.served_request_number >= request_number)
            .await;
        let snapshot = progress.snapshot.expect("a term's first seal commits");
        // An idle seal commits nothing, so a replaced gateway would not notice.
        self.runtime.store.confirm_epoch().await?;
        self.runtime.store.wait_until_published(snapshot.id).await?;
        Ok(snapshot)
    }

    /// Returns once the latest snapshot holds `commit_sequence` and has no WAL. Requests a seal unless
    /// the running one achieves that.
    pub async fn ensure_checkpointed_snapshot(
        &self,
        commit_sequence: CommitSequence,
    ) -> Result<()> {
        // Only a seal of this term holds a recovered write whose commit record was lost.
        let find_snapshot = |progress: &SealProgress| {
            let newest = (progress.snapshot).and(self.runtime.store.get_newest_snapshot());
            newest.filter(|snapshot| {
                snapshot.commit_sequence >= commit_sequence && !has_wal(snapshot)
            })
        };
        let progress = self
            .wait_for_seal(|progress| {
                progress.running_request_number.is_none() || find_snapshot(progress).is_some()
            })
            .await;
        match find_snapshot(&progress) {
            Some(snapshot) => Ok(self.runtime.store.wait_until_published(snapshot.id).await?),
            None => self.request_seal().await.map(drop),
        }
    }

    pub async fn wait_for_snapshot(
        &self,
        commit_sequence: CommitSequence,
    ) -> Result<SnapshotRecord> {
        let is_sufficient = |snapshot: &SnapshotRecord| snapshot.commit_sequence >= commit_sequence;
        let snapshot = match self
            .runtime
            .store
            .get_newest_snapshot()
            .filter(is_sufficient)
        {
            Some(snapshot) => snapshot,
            None if commit_sequence > self.log.get_last_position() => {
                self.runtime.store.confirm_epoch().await?;
                return Err(SequencerError::Invalid(format!(
                    "commit sequence {commit_sequence} is above the end of the log, {}",
                    self.log.get_last_position()
                )));
            }
            None => {
                let progress = self.wait_for_seal(|progress| {
                    progress.snapshot.as_ref().is_some_and(is_sufficient)
                });
                progress.await.snapshot.expect("the predicate checked it")
            }
        };
        self.runtime.store.wait_until_published(snapshot.id).await?;
        Ok(snapshot)
    }

    async fn wait_for_seal(&self, predicate: impl FnMut(&SealProgress) -> bool) -> SealProgress {
        let mut receiver = self.progress.subscribe();
        *receiver
            .wait_for(predicate)
            .await
            .expect("self holds the sender")
    }
}

pub(super) fn has_wal(snapshot: &SnapshotRecord) -> bool {
    snapshot.file_sizes[FileId::Database] != Some(snapshot.file_sizes.total_bytes())
}
