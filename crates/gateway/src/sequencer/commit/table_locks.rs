//! Table locks.
//!
//! - An exclusive lock excludes every other owner's exclusive locks and inserts on its tables.
//! - An insert lock is held only while an append is validated and logged, or while a transaction
//!   commits, and its holder never waits for another table lock.
//! - Requests are granted in arrival order, except that inserts pass a waiting exclusive lock.
//!   Exclusive locks pass one that waits for an exclusive lock older than `LONG_LOCK_AGE`, so that
//!   a long transaction delays only the writers of its own tables (I19).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use crate::engine::TableName;
use crate::sequencer::activity::{self, TableClaim};
use crate::sequencer::catalog::{TableGuard, TableSet};

const LONG_LOCK_AGE: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockMode {
    Insert,
    Exclusive,
}

/// Locks of one owner never exclude each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LockOwner(u64);

struct LockRequest {
    statement_number: Option<u64>,
    owner: LockOwner,
    mode: LockMode,
    tables: TableSet,
    changed: Arc<Notify>,
    granted_at: Option<Instant>,
}

impl LockRequest {
    fn overlaps(&self, other: &Self) -> bool {
        self.owner != other.owner && self.tables.intersects(&other.tables)
    }
}

/// Each map is keyed by arrival number.
#[derive(Default)]
struct LockState {
    next_number: u64,
    waiting: BTreeMap<u64, LockRequest>,
    inserts: BTreeMap<u64, LockRequest>,
    exclusive_locks: BTreeMap<u64, LockRequest>,
}

impl LockState {
    fn allocate_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number
    }

    fn waits_for_long_lock(&self, request: &LockRequest) -> bool {
        let is_long = |granted_at: Instant| granted_at.elapsed() >= LONG_LOCK_AGE;
        (self.exclusive_locks.values())
            .any(|held| held.overlaps(request) && held.granted_at.is_some_and(is_long))
    }

    fn try_grant(&mut self, number: u64) {
        let request = &self.waiting[&number];
        if self
            .exclusive_locks
            .values()
            .any(|held| held.overlaps(request))
        {
            return;
        }
        // An earlier request may be waiting for this owner, so an owner with an exclusive lock
        // passes it.
        let must_queue = request.mode == LockMode::Exclusive
            && !self
                .exclusive_locks
                .values()
                .any(|held| held.owner == request.owner);
        let mut earlier_requests = self.waiting.range(..number).map(|(_, earlier)| earlier);
        if must_queue
            && earlier_requests.any(|earlier| {
                earlier.mode == LockMode::Exclusive
                    && earlier.overlaps(request)
                    && !self.waits_for_long_lock(earlier)
            })
        {
            return;
        }
        let mut request = self.waiting.remove(&number).expect("it was indexed above");
        request.granted_at = Some(Instant::now());
        request.changed.notify_one();
        match request.mode {
            LockMode::Insert => self.inserts.insert(number, request),
            LockMode::Exclusive => self.exclusive_locks.insert(number, request),
        };
    }

    fn is_acquired(&self, number: u64) -> bool {
        match self.exclusive_locks.get(&number) {
            Some(exclusive_lock) => !self
                .inserts
                .values()
                .any(|insert| insert.overlaps(exclusive_lock)),
            None => self.inserts.contains_key(&number),
        }
    }

    fn release(&mut self, number: u64) {
        if let Some(insert) = self.inserts.remove(&number) {
            for exclusive_lock in self
                .exclusive_locks
                .values()
                .filter(|exclusive_lock| exclusive_lock.overlaps(&insert))
            {
                exclusive_lock.changed.notify_one();
            }
            return;
        }
        self.exclusive_locks.remove(&number);
        self.waiting.remove(&number);
        for number in self.waiting.keys().copied().collect::<Vec<_>>() {
            self.try_grant(number);
        }
    }
}

#[derive(Default)]
pub struct TableLocks(Arc<Mutex<LockState>>);

impl TableLocks {
    pub fn create_owner(&self) -> LockOwner {
        LockOwner(self.0.lock().allocate_number())
    }

    /// Returns the exclusive locks that statements hold, and the locks that they wait for.
    pub fn list_claims(&self) -> (Vec<TableClaim>, Vec<TableClaim>) {
        let list = |requests: &BTreeMap<u64, LockRequest>| {
            let requests = requests.values();
            let claims = requests
                .filter_map(|request| Some((request.statement_number?, request.tables.clone())));
            claims.collect()
        };
        let state = self.0.lock();
        (list(&state.exclusive_locks), list(&state.waiting))
    }

    /// Locks all of `tables` at once.
    pub async fn acquire(&self, owner: LockOwner, mode: LockMode, tables: TableSet) -> TableLock {
        let changed = Arc::new(Notify::new());
        let lock = {
            let mut state = self.0.lock();
            let number = state.allocate_number();
            let changed = changed.clone();
            state.waiting.insert(
                number,
                LockRequest {
                    statement_number: activity::get_current_number(),
                    owner,
                    mode,
                    tables,
                    changed,
                    granted_at: None,
                },
            );
            state.try_grant(number);
            TableLock {
                state: self.0.clone(),
                number,
            }
        };
        while !self.0.lock().is_acquired(lock.number) {
            if timeout(LONG_LOCK_AGE, changed.notified()).await.is_err() {
                let mut state = self.0.lock();
                if state.waiting.contains_key(&lock.number) {
                    state.try_grant(lock.number);
                }
            }
        }
        lock
    }
}

pub struct TableLock {
    state: Arc<Mutex<LockState>>,
    number: u64,
}

impl TableGuard for TableLock {
    fn covers(&self, table: &TableName) -> bool {
        let state = self.state.lock();
        let request = (state.inserts.get(&self.number)).or(state.exclusive_locks.get(&self.number));
        request.is_some_and(|request| request.tables.contains(table))
    }
}

impl Drop for TableLock {
    fn drop(&mut self) {
        self.state.lock().release(self.number);
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;
    use crate::engine::TableName;

    fn acquire(
        locks: &TableLocks,
        mode: LockMode,
        names: &[&str],
    ) -> impl Future<Output = TableLock> {
        let names: Vec<_> = names
            .iter()
            .map(|name| TableName::new("d", "main", name))
            .collect();
        locks.acquire(locks.create_owner(), mode, TableSet::new(&names, false))
    }

    #[tokio::test]
    async fn exclusive_lock_waits_for_inserts_and_then_holds_new_ones() {
        let locks = TableLocks::default();
        let insert = acquire(&locks, LockMode::Insert, &["a"]).await;
        let mut exclusive_lock = pin!(acquire(&locks, LockMode::Exclusive, &["a"]));
        assert!(poll!(&mut exclusive_lock).is_pending());
        let mut later_insert = pin!(acquire(&locks, LockMode::Insert, &["a"]));
        assert!(poll!(&mut later_insert).is_pending());
        let mut later_exclusive_lock = pin!(acquire(&locks, LockMode::Exclusive, &["a"]));
        assert!(poll!(&mut later_exclusive_lock).is_pending());
        drop(insert);
        drop(exclusive_lock.await);
        assert!(poll!(&mut later_exclusive_lock).is_pending());
        drop(later_insert.await);
        later_exclusive_lock.await;
    }

    #[tokio::test]
    async fn waiting_exclusive_lock_delays_exclusive_locks_but_not_inserts() {
        let locks = TableLocks::default();
        let _held = acquire(&locks, LockMode::Exclusive, &["a"]).await;
        let mut waiting = Box::pin(acquire(&locks, LockMode::Exclusive, &["a", "b"]));
        assert!(poll!(&mut waiting).is_pending());
        assert!(poll!(pin!(acquire(&locks, LockMode::Insert, &["b"]))).is_ready());
        let mut queued = pin!(acquire(&locks, LockMode::Exclusive, &["b"]));
        assert!(poll!(&mut queued).is_pending());
        drop(waiting);
        assert!(poll!(&mut queued).is_ready());
    }
}
