//! Keeps the engine's committed state a prefix of the commit sequence whenever a transaction takes
//! its snapshot (I15).
//!
//! The engine receives an append later than the log does, so it may hold a later write without it.
//! - A statement's commit holds its tables' order locks, shared, until it has its position.
//! - An apply holds them exclusively. So no insert commits between a tail and its rewrite.
//! - A transaction that begins holds them exclusively, applies the appends below the newest
//!   position that its tables have, and takes its snapshot.
//!
//! Take one lock at most, under the commit gate. The exclusive gate stands for all of them.

use std::collections::BTreeMap;

use pagelayer_core::CommitSequence;
use parking_lot::Mutex;

use crate::engine::TableName;
use crate::sequencer::catalog::{LockMode, TableLock, TableLocks, TableSet};

#[derive(Default)]
struct NewestPositions {
    by_table: BTreeMap<TableName, CommitSequence>,
    all_tables: CommitSequence,
}

#[derive(Default)]
pub struct CommitOrder {
    locks: TableLocks,
    newest: Mutex<NewestPositions>,
}

impl CommitOrder {
    pub async fn lock_shared(&self, tables: TableSet) -> TableLock {
        let owner = self.locks.create_owner();
        self.locks.acquire(owner, LockMode::Insert, tables).await
    }

    pub async fn lock_exclusively(&self, tables: TableSet) -> TableLock {
        let owner = self.locks.create_owner();
        self.locks.acquire(owner, LockMode::Barrier, tables).await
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

    /// The newest write to `tables` that the engine holds.
    pub fn get_newest_position(&self, tables: &TableSet) -> CommitSequence {
        let newest = self.newest.lock();
        let selected = (newest.by_table.iter()).filter(|(table, _)| tables.contains(table));
        selected.fold(newest.all_tables, |max, (_, position)| max.max(*position))
    }

    /// Frees the positions. The engine must hold every append below them.
    pub fn clear_positions(&self) {
        *self.newest.lock() = NewestPositions::default();
    }
}
