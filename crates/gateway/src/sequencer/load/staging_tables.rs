//! Lists the staging tables that loads are using, and drops all others: those of failed loads, of
//! earlier terms, and of the snapshot that was cloned, restored or imported.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, watch};

use crate::engine::{STAGING_PREFIX, StagingCommand, TableName};
use crate::sequencer::catalog::TableSet;
use crate::sequencer::commit::{CommitLog, LockMode, LockOwner, TableLock};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;

const CLEANUP_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Keeps the cleanup from dropping a staging table.
pub struct StagingTable<'a> {
    registry: &'a StagingTables,
    pub name: TableName,
}

impl Drop for StagingTable<'_> {
    fn drop(&mut self) {
        let registry = self.registry;
        registry
            .used
            .send_modify(|used| drop(used.remove(&self.name)));
        registry.cleanup_needed.notify_one();
    }
}

pub struct StagingTables {
    runtime: Arc<Runtime>,
    log: Arc<CommitLog>,
    /// The target of each staging table.
    used: watch::Sender<BTreeMap<TableName, TableName>>,
    cleanup_needed: Notify,
}

impl StagingTables {
    pub fn new(runtime: &Arc<Runtime>, log: &Arc<CommitLog>) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            log: log.clone(),
            used: Default::default(),
            cleanup_needed: Default::default(),
        })
    }

    /// Reserves a name in the schema of `target`. With `is_exclusive`, it first waits until no other
    /// load has that target.
    pub(super) async fn reserve(&self, target: &TableName, is_exclusive: bool) -> StagingTable<'_> {
        let name = TableName {
            name: format!(
                "{STAGING_PREFIX}{:016x}",
                self.runtime.environment.random_u64()
            ),
            ..target.clone()
        };
        let mut receiver = self.used.subscribe();
        while !self.used.send_if_modified(|used| {
            let is_free = !is_exclusive || used.values().all(|other| other != target);
            is_free && used.insert(name.clone(), target.clone()).is_none()
        }) {
            receiver.changed().await.expect("self holds the sender");
        }
        StagingTable {
            registry: self,
            name,
        }
    }

    /// One lock stands for all staging tables. A step takes it as an insert. The cleanup takes it as
    /// an exclusive lock, and so does a statement that may drop any table.
    pub(super) async fn lock_all(&self, owner: LockOwner, mode: LockMode) -> TableLock {
        let tables = TableSet::from_name(&TableName::new("", "", STAGING_PREFIX));
        self.log.table_locks.acquire(owner, mode, tables).await
    }

    pub async fn run_cleanup(self: Arc<Self>) -> Result<()> {
        loop {
            match self.drop_unused_staging_tables().await {
                Ok(()) => self.cleanup_needed.notified().await,
                Err(error @ SequencerError::OutcomeUnknown(_)) => return Err(error),
                Err(error) => {
                    tracing::warn!(%error, "cannot drop unused staging tables");
                    tokio::time::sleep(CLEANUP_RETRY_DELAY).await;
                }
            }
        }
    }

    async fn drop_unused_staging_tables(&self) -> Result<()> {
        let owner = self.log.table_locks.create_owner();
        let lock = self.lock_all(owner, LockMode::Exclusive).await;
        let guard = self.log.order.lock_shared().await;
        if self.runtime.refusal.check().is_err() {
            return Ok(());
        }
        let used_tables = Vec::from_iter(self.used.borrow().keys().cloned());
        let mut connection = self.runtime.connections.acquire().await?;
        let step = self.runtime.start_engine_step();
        let command = StagingCommand::DropUnused { used_tables };
        let dropped_count = connection.run_staging_command(command, None).await?;
        self.runtime.connections.release(connection);
        drop((step, guard, lock));
        if dropped_count > Some(0) {
            // The log record makes the next seal run.
            self.log.log_files().await?.await?;
        }
        Ok(())
    }
}
