//! The appends that are in the log and not yet in the engine.
//!
//! - A record gets its position and enters its table's queue in one step, so the queues hold
//!   every unapplied append below the log's next position, in order.
//! - An append leaves its queue only after the engine has committed it.
//! - Space is granted in arrival order, so under backpressure every writer advances.
//! - A lower limit takes effect as applied appends return their space.
//!
//! A table's *tail* is the applied appends after its last full row group. The count is a hint: a
//! wrong one only leaves row groups for DuckDB's vacuum.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use pagelayer_core::CommitSequence;
use parking_lot::Mutex;
use tokio::sync::{Notify, OwnedSemaphorePermit, RwLockWriteGuard, Semaphore};

use crate::engine::TableName;
use crate::sequencer::catalog::TableSet;
use crate::sequencer::commit::KeyRecord;
use crate::sequencer::error::Result;
use crate::sequencer::rows::ROW_GROUP_ROWS;
use crate::volume::store::MAX_RECORD_BYTES;

#[derive(Clone)]
pub struct PendingAppend {
    pub position: CommitSequence,
    pub row_count: u64,
    pub key: Option<KeyRecord>,
    /// An Arrow IPC stream.
    pub body: Bytes,
}

#[derive(Default)]
struct TableQueue {
    appends: VecDeque<(PendingAppend, Option<OwnedSemaphorePermit>)>,
    row_count: u64,
    size_bytes: usize,
    tail_row_count: u64,
    /// The rows above the last seal's cut, applied or not.
    unsealed_row_count: u64,
    /// It also gained rows in the interval that the last seal has ended.
    is_busy: bool,
    /// A transaction has failed because it began without these appends.
    is_always_applied: bool,
}

impl TableQueue {
    /// The last append that it takes to fill as many row groups as possible, if that is any.
    fn find_row_group_end(&self) -> Option<CommitSequence> {
        let row_count = self.tail_row_count + self.row_count;
        let mut spare_row_count = row_count % ROW_GROUP_ROWS;
        if row_count < ROW_GROUP_ROWS {
            return None;
        }
        let mut appends = self.appends.iter().rev();
        appends.find_map(
            |(append, _)| match spare_row_count.checked_sub(append.row_count) {
                Some(remaining_count) => {
                    spare_row_count = remaining_count;
                    None
                }
                None => Some(append.position),
            },
        )
    }
}

/// One table's queue at one instant.
pub struct QueueSummary {
    pub table: TableName,
    pub size_bytes: usize,
    pub first_position: CommitSequence,
    /// The appends up to this position and the tail fill row groups, with the least remainder.
    pub row_group_end: Option<CommitSequence>,
    /// The further rows that would fill a row group together with the queue and the tail.
    pub missing_row_count: u64,
    pub unsealed_row_count: u64,
    /// A transaction that does not use the table at once may begin without these appends.
    pub may_skip: bool,
}

struct Limit {
    size_bytes: usize,
    /// The space between the limit and the capacity, as far as it has been free.
    withheld_space: OwnedSemaphorePermit,
}

pub struct Backlog {
    queues: Mutex<BTreeMap<TableName, TableQueue>>,
    space: Arc<Semaphore>,
    capacity_bytes: usize,
    limit: Mutex<Limit>,
    is_deferring: AtomicBool,
    /// Shared while an append gets its position. A seal holds it to suspend appends.
    pub(super) append_lock: tokio::sync::RwLock<()>,
    /// Notified when a queue and its tail fill a row group, or the backlog is under pressure.
    pub(super) apply_needed: Notify,
}

impl Backlog {
    pub fn new(capacity_bytes: usize) -> Self {
        let capacity_bytes = capacity_bytes.clamp(2 * MAX_RECORD_BYTES, Semaphore::MAX_PERMITS);
        let space = Arc::new(Semaphore::new(capacity_bytes));
        let no_space = space.clone().try_acquire_many_owned(0);
        Self {
            queues: Mutex::default(),
            space,
            capacity_bytes,
            limit: Mutex::new(Limit {
                size_bytes: capacity_bytes,
                withheld_space: no_space.expect("the semaphore is open"),
            }),
            append_lock: Default::default(),
            apply_needed: Notify::new(),
            is_deferring: AtomicBool::new(false),
        }
    }

    pub async fn reserve(&self, size_bytes: usize) -> OwnedSemaphorePermit {
        let permit = self
            .space
            .clone()
            .acquire_many_owned(size_bytes as u32)
            .await;
        permit.expect("the semaphore is never closed")
    }

    pub fn try_reserve(&self, size_bytes: usize) -> Option<OwnedSemaphorePermit> {
        self.space
            .clone()
            .try_acquire_many_owned(size_bytes as u32)
            .ok()
    }

    pub fn get_size_bytes(&self) -> usize {
        let limit = self.limit.lock();
        self.capacity_bytes - limit.withheld_space.num_permits() - self.space.available_permits()
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit.lock().size_bytes
    }

    /// The limit never exceeds the capacity.
    pub fn set_limit(&self, size_bytes: usize) {
        self.limit.lock().size_bytes = size_bytes.min(self.capacity_bytes);
        let free_bytes = self.space.available_permits().min(u32::MAX as usize);
        self.release_space(self.try_reserve(free_bytes));
    }

    /// Gives writers the part of `reservations` that the limit allows.
    fn release_space(&self, reservations: impl IntoIterator<Item = OwnedSemaphorePermit>) {
        let mut limit = self.limit.lock();
        for reservation in reservations {
            limit.withheld_space.merge(reservation);
        }
        let allowed_bytes = (limit.withheld_space.num_permits() + limit.size_bytes)
            .saturating_sub(self.capacity_bytes);
        drop(limit.withheld_space.split(allowed_bytes));
    }

    /// Whether queues should be applied before they hold a row group.
    pub fn is_under_pressure(&self) -> bool {
        let quarter_count = if self.is_deferring() { 3 } else { 2 };
        self.get_size_bytes() > self.get_limit_bytes() / 4 * quarter_count
    }

    /// Whether checkpoints are blocked, so that every fork would replay a short queue from the WAL.
    pub fn is_deferring(&self) -> bool {
        self.is_deferring.load(Ordering::Relaxed)
    }

    pub fn set_deferring(&self, is_deferring: bool) {
        self.is_deferring.store(is_deferring, Ordering::Relaxed);
        if is_deferring {
            self.set_limit(usize::MAX);
        }
    }

    /// The position of the oldest pending append.
    pub fn get_first_position(&self) -> Option<CommitSequence> {
        let queues = self.summarize(&TableSet::all(), CommitSequence(u64::MAX));
        queues.iter().map(|queue| queue.first_position).min()
    }

    /// The pending appends up to `last_position`, longest queue first. No apply may be running.
    pub fn list_appends(
        &self,
        last_position: CommitSequence,
    ) -> Vec<(TableName, Vec<PendingAppend>)> {
        let mut queues = self.summarize(&TableSet::all(), last_position);
        queues.sort_by_key(|queue| std::cmp::Reverse(queue.size_bytes));
        Vec::from_iter(queues.into_iter().map(|queue| {
            let appends = self.peek(&queue.table, last_position);
            (queue.table, appends)
        }))
    }

    /// Returns the fewest tables, and the lowest position, whose pending appends have `size_bytes`.
    /// A smaller backlog is selected whole.
    pub fn select_longest_queues(&self, size_bytes: usize) -> (TableSet, CommitSequence) {
        let (mut tables, mut sizes, mut total_bytes) = (Vec::new(), BTreeMap::new(), 0);
        for (table, appends) in self.list_appends(CommitSequence(u64::MAX)) {
            if total_bytes >= size_bytes {
                break;
            }
            tables.push(table);
            for append in appends {
                total_bytes += append.body.len();
                sizes.insert(append.position, append.body.len());
            }
        }
        let mut last_position = CommitSequence(0);
        while let Some((position, append_bytes)) = sizes.pop_last() {
            (last_position, total_bytes) = (position, total_bytes - append_bytes);
            if total_bytes < size_bytes {
                break;
            }
        }
        (TableSet::new(&tables, false), last_position)
    }

    /// Queues the append that `log_append` logs, and returns its position.
    pub(super) fn push(
        &self,
        table: &TableName,
        reservation: Option<OwnedSemaphorePermit>,
        log_append: impl FnOnce() -> Result<PendingAppend>,
    ) -> Result<CommitSequence> {
        let mut queues = self.queues.lock();
        let append = log_append()?;
        let position = append.position;
        let queue = queues.entry(table.clone()).or_default();
        let previous = queue.appends.back().map(|(append, _)| append.position);
        assert!(
            previous < Some(position),
            "append {position} is out of order"
        );
        queue.row_count += append.row_count;
        queue.unsealed_row_count += append.row_count;
        queue.size_bytes += append.body.len();
        queue.appends.push_back((append, reservation));
        if queue.tail_row_count + queue.row_count >= ROW_GROUP_ROWS || self.is_under_pressure() {
            self.apply_needed.notify_one();
        }
        Ok(position)
    }

    /// Returns once no call of `push` that started earlier is running.
    pub fn wait_for_pushes(&self) {
        drop(self.queues.lock());
    }

    /// The queues of `tables` that hold an append at or below `last_position`, by name.
    pub fn summarize(&self, tables: &TableSet, last_position: CommitSequence) -> Vec<QueueSummary> {
        let queues = self.queues.lock();
        let selected = queues.iter().filter(|(table, queue)| {
            let oldest = queue.appends.front();
            tables.contains(table)
                && oldest.is_some_and(|(append, _)| append.position <= last_position)
        });
        let summaries = selected.map(|(table, queue)| QueueSummary {
            table: table.clone(),
            row_group_end: queue.find_row_group_end(),
            missing_row_count: ROW_GROUP_ROWS
                .saturating_sub(queue.tail_row_count + queue.row_count),
            unsealed_row_count: queue.unsealed_row_count,
            may_skip: queue.is_busy && !queue.is_always_applied,
            size_bytes: queue.size_bytes,
            first_position: queue.appends[0].0.position,
        });
        summaries.collect()
    }

    pub(super) fn peek(
        &self,
        table: &TableName,
        last_position: CommitSequence,
    ) -> Vec<PendingAppend> {
        let queues = self.queues.lock();
        let appends = queues
            .get(table)
            .into_iter()
            .flat_map(|queue| &queue.appends);
        appends
            .map(|(append, _)| append)
            .take_while(|append| append.position <= last_position)
            .cloned()
            .collect()
    }

    pub fn get_tail_row_count(&self, table: &TableName) -> u64 {
        let queues = self.queues.lock();
        queues.get(table).map_or(0, |queue| queue.tail_row_count)
    }

    /// Call it when another write has changed `tables`.
    pub fn forget_tails(&self, tables: &TableSet) {
        let mut queues = self.queues.lock();
        for (_, queue) in queues
            .iter_mut()
            .filter(|(table, _)| tables.contains(table))
        {
            queue.tail_row_count = 0;
        }
    }

    /// Makes every later transaction apply the queue of `table` when it begins.
    pub(super) fn forbid_skipping(&self, table: &TableName) {
        let mut queues = self.queues.lock();
        queues.entry(table.clone()).or_default().is_always_applied = true;
    }

    pub(super) fn remove_applied(&self, table: &TableName, last_position: CommitSequence) {
        let mut queues = self.queues.lock();
        let Some(queue) = queues.get_mut(table) else {
            return;
        };
        let count = queue
            .appends
            .partition_point(|(append, _)| append.position <= last_position);
        assert!(
            count > 0,
            "append {last_position} to {table} was applied twice"
        );
        let applied: Vec<_> = queue.appends.drain(..count).collect();
        for (append, _) in &applied {
            queue.row_count -= append.row_count;
            queue.size_bytes -= append.body.len();
            queue.tail_row_count = (queue.tail_row_count + append.row_count) % ROW_GROUP_ROWS;
        }
        // Free the memory outside the lock.
        drop(queues);
        let (appends, reservations): (Vec<_>, Vec<_>) = applied.into_iter().unzip();
        drop(appends);
        self.release_space(reservations.into_iter().flatten());
    }

    pub async fn suspend_appends(&self) -> RwLockWriteGuard<'_, ()> {
        self.append_lock.write().await
    }

    /// Frees the empty queues. Every append up to `cut` is applied (I4).
    pub fn record_seal(&self, cut: CommitSequence) {
        let pending = self.summarize(&TableSet::all(), cut);
        assert!(pending.is_empty(), "an append below cut {cut} is pending");
        self.queues.lock().retain(|_, queue| {
            queue.is_busy = queue.unsealed_row_count > 0;
            queue.unsealed_row_count = queue.row_count;
            !queue.appends.is_empty() || queue.tail_row_count > 0
        });
    }

    pub fn clear(&self) {
        self.queues.lock().clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn selection_takes_the_longest_queues_up_to_the_size() {
        let backlog = Backlog::new(0);
        let create_name = |name: &str| TableName::new("freight", "main", name);
        for (position, name) in (1..).zip(["a", "b", "c", "b", "c", "b"]) {
            let append = PendingAppend {
                position: CommitSequence(position),
                row_count: 1,
                key: None,
                body: Bytes::from_static(&[0; 10]),
            };
            backlog
                .push(&create_name(name), None, || Ok(append))
                .unwrap();
        }
        for (size_bytes, names, position) in [
            (1, "b", 2),
            (20, "b", 4),
            (30, "b", 6),
            (31, "b c", 5),
            (1000, "a b c", 6),
        ] {
            let tables = Vec::from_iter(names.split(' ').map(create_name));
            let expected = (TableSet::new(&tables, false), CommitSequence(position));
            assert_eq!(backlog.select_longest_queues(size_bytes), expected);
        }
    }

    #[test]
    fn lower_limit_withholds_the_space_of_applied_appends() {
        let backlog = Backlog::new(100 * MIB);
        let table = TableName::new("freight", "main", "events");
        let push_append = |position| {
            let append = PendingAppend {
                position: CommitSequence(position),
                row_count: 1,
                key: None,
                body: Bytes::new(),
            };
            let reservation = backlog.try_reserve(40 * MIB).unwrap();
            backlog.push(&table, Some(reservation), || Ok(append))
        };
        push_append(1).unwrap();
        push_append(2).unwrap();
        backlog.set_limit(50 * MIB);
        assert!(backlog.try_reserve(1).is_none());
        assert_eq!(backlog.get_size_bytes(), 80 * MIB);

        backlog.remove_applied(&table, CommitSequence(1));
        assert!(backlog.try_reserve(10 * MIB + 1).is_none());
        assert!(backlog.try_reserve(10 * MIB).is_some());

        backlog.set_limit(usize::MAX);
        assert!(backlog.try_reserve(60 * MIB + 1).is_none());
        assert!(backlog.try_reserve(60 * MIB).is_some());
    }
}
