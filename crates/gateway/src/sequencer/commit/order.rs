//! Keeps the engine's committed state a prefix of the commit sequence whenever a transaction takes
//! its snapshot (I15).
//!
//! The engine receives an append later than the log does, so it may hold a later write without it.
//! - A statement's commit holds its tables' order locks, shared, until it has its position.
//! - An apply holds them exclusively. So no insert commits between a tail and its rewrite.
//! - A transaction that begins holds them exclusively, applies the appends below the newest
//!   position that its tables have, and takes its snapshot.
//!
//! Hold one guard at most. The exclusive commit lock stands for all order locks.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::CommitSequence;
use parking_lot::Mutex;
use tokio::sync::{OwnedRwLockReadGuard, OwnedRwLockWriteGuard, RwLock, watch};

use super::table_locks::{LockMode, TableLock, TableLocks};
use crate::engine::TableName;
use crate::sequencer::catalog::TableSet;

/// Proves that the commit lock is held, with the order locks of some tables.
pub struct CommitGuard {
    _order_lock: Option<TableLock>,
    _shared_lock: Option<(OwnedRwLockReadGuard<()>, watch::Receiver<()>)>,
    exclusive_lock: Option<OwnedRwLockWriteGuard<()>>,
    /// No other holder commits to them.
    exclusive_tables: TableSet,
}

impl CommitGuard {
    pub fn get_exclusive_tables(&self) -> &TableSet {
        &self.exclusive_tables
    }

    pub fn is_exclusive(&self) -> bool {
        self.exclusive_lock.is_some()
    }
}

#[derive(Default)]
struct NewestPositions {
    by_table: BTreeMap<TableName, CommitSequence>,
    all_tables: CommitSequence,
}

#[derive(Default)]
pub struct CommitOrder {
    commit_lock: Arc<RwLock<()>>,
    /// Each recent holder of the shared commit lock has a receiver.
    shared_holders: Mutex<watch::Sender<()>>,
    order_locks: TableLocks,
    newest: Mutex<NewestPositions>,
}

impl CommitOrder {
    /// For engine work that changes no user's rows.
    pub async fn lock_shared(&self) -> CommitGuard {
        self.create_shared_guard(self.commit_lock.clone().read_owned().await)
    }

    fn create_shared_guard(&self, lock: OwnedRwLockReadGuard<()>) -> CommitGuard {
        CommitGuard {
            _order_lock: None,
            _shared_lock: Some((lock, self.shared_holders.lock().subscribe())),
            exclusive_lock: None,
            exclusive_tables: TableSet::default(),
        }
    }

    /// Takes the commit lock exclusively within `timeout`. Otherwise it returns a future that waits
    /// for the holders that were in the way, and delays nobody.
    pub async fn try_lock_exclusively(
        &self,
        timeout: Duration,
    ) -> Result<CommitGuard, impl Future<Output = ()> + use<>> {
        let mut lock = pin!(self.lock_exclusively());
        tokio::time::timeout(timeout, &mut lock).await.map_err(|_| {
            let holders = std::mem::take(&mut *self.shared_holders.lock());
            async move { holders.closed().await }
        })
    }

    /// Fails once a seal holds the lock or waits for it.
    pub fn try_lock_shared(&self) -> Option<CommitGuard> {
        Some(self.create_shared_guard(self.commit_lock.clone().try_read_owned().ok()?))
    }

    /// Also takes the order locks of `tables`.
    pub async fn lock_tables(&self, mode: LockMode, tables: TableSet) -> CommitGuard {
        let mut guard = self.lock_shared().await;
        if mode == LockMode::Exclusive {
            guard.exclusive_tables = tables.clone();
        }
        let owner = self.order_locks.create_owner();
        guard._order_lock = Some(self.order_locks.acquire(owner, mode, tables).await);
        guard
    }

    pub async fn lock_exclusively(&self) -> CommitGuard {
        CommitGuard {
            _order_lock: None,
            _shared_lock: None,
            exclusive_lock: Some(self.commit_lock.clone().write_owned().await),
            exclusive_tables: TableSet::all(),
        }
    }

    /// Records that the engine holds the write at `position` to `tables`.
    pub fn record_position(&self, tables: &TableSet, position: CommitSequence) {
        let mut newest = self.newest.lock();
        if tables.is_all {
            newest.all_tables = newest.all_tables.max(position);
        }
        for table in &tables.names {
            let entry = newest.by_table.entry(table.clone()).or_default();
            *entry = position.max(*entry);
        }
    }

    /// The newest write to the tables of `guard` that the engine holds.
    pub fn get_newest_position(&self, guard: &CommitGuard) -> CommitSequence {
        let (newest, tables) = (self.newest.lock(), &guard.exclusive_tables);
        let selected = (newest.by_table.iter()).filter(|(table, _)| tables.contains(table));
        selected.fold(newest.all_tables, |max, (_, position)| max.max(*position))
    }

    /// Frees the positions. The engine must hold every append below them.
    pub(super) fn clear_positions(&self) {
        *self.newest.lock() = NewestPositions::default();
    }
}
