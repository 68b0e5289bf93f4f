//! Tracks the open engine transactions of clients. An open transaction can make DuckDB refuse a
//! checkpoint, so a seal pauses admission and lets the short ones finish.
//!
//! A write that needs a checkpoint commits only while no other transaction is open. On a busy
//! gateway that is certain only at the end of a seal's pause, so such writes are then admitted first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, OwnedMutexGuard, watch};
use tokio::time::Instant;

use crate::sequencer::activity;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::TableSet;
use crate::sequencer::commit::{CommitLog, LockOwner};
use crate::sequencer::error::{Result, SequencerError};

/// Each open transaction has a thread in the engine. Further ones wait.
const MAX_OPEN_TRANSACTIONS: usize = 256;

/// Admission pauses for an open transaction only until it is this old.
pub const SHORT_TRANSACTION_AGE: Duration = Duration::from_millis(750);
/// A seal waits for an explicit transaction whose statement it can restart only until this age.
const MAX_AWAITED_RESTARTABLE_AGE: Duration = Duration::from_secs(2);
/// How long a commit that needs a checkpoint waits for the other transactions to end.
pub const EXCLUSION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long after a seal's pause only the writes that need a checkpoint are admitted, at most.
const PRIORITY_DURATION: Duration = Duration::from_secs(2);

/// Why the gateway has cancelled a transaction, which decides how its write goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AbortReason {
    /// Its query is to start again outside the engine.
    Restart,
    /// It blocked checkpoints until the WAL exceeded its limit.
    WalLimit,
    /// It would fill the storage nodes' disks, and so would a retry.
    LowSpace,
}

/// Shared by the transactions that one write runs in turn.
#[derive(Clone)]
pub struct Owner {
    pub lock_owner: LockOwner,
    abort_reason: Arc<parking_lot::Mutex<Option<AbortReason>>>,
}

impl Owner {
    pub fn new(log: &CommitLog) -> Self {
        Self {
            lock_owner: log.table_locks.create_owner(),
            abort_reason: Arc::default(),
        }
    }

    pub fn has_abort_reason(&self, reason: AbortReason) -> bool {
        *self.abort_reason.lock() == Some(reason)
    }

    pub fn take_abort_reason(&self) -> Option<AbortReason> {
        self.abort_reason.lock().take()
    }
}

struct OpenTransaction {
    /// The client's request or explicit transaction that has begun it.
    statement: Option<Arc<activity::Statement>>,
    /// The tables whose lock it waits for.
    awaited_tables: TableSet,
    /// It waits for all others to end.
    awaits_exclusion: bool,
    started_at: Instant,
    has_exclusive_lock: bool,
    /// An explicit transaction, or a script whose tables are unknown.
    is_multi_statement: bool,
    /// Set if its statement can start again outside the engine. A seal restarts it from this age on.
    restart_age: Option<Duration>,
    cancellation: Cancellation,
    owner: Owner,
}

impl OpenTransaction {
    fn abort(&self, reason: AbortReason, error: SequencerError) {
        if self.cancellation.check().is_ok() {
            *self.owner.abort_reason.lock() = Some(reason);
            self.cancellation.cancel(error);
        }
    }

    fn restart(&self) {
        let error = SequencerError::Conflict("a seal interrupted the statement".to_owned());
        self.abort(AbortReason::Restart, error);
    }

    fn is_restart_due(&self) -> bool {
        (self.restart_age).is_some_and(|age| self.started_at.elapsed() >= age)
    }

    fn is_long(&self) -> bool {
        self.started_at.elapsed() >= SHORT_TRANSACTION_AGE
    }
}

#[derive(Default)]
struct AdmissionState {
    pause_count: usize,
    is_multi_statement_paused: bool,
    priority_request_count: usize,
    /// Until then, only the holders of a [`PriorityRequest`] are admitted.
    priority_end: Option<Instant>,
    next_number: u64,
    /// Oldest first.
    open: BTreeMap<u64, OpenTransaction>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum TransactionClass {
    Ordinary,
    /// An explicit transaction, or a script whose tables are unknown.
    MultiStatement,
    /// Its caller holds a [`PriorityRequest`].
    Priority,
}

impl AdmissionState {
    fn get_priority_end(&self) -> Option<Instant> {
        self.priority_end.filter(|end| Instant::now() < *end)
    }

    fn can_admit(&self, class: TransactionClass) -> bool {
        self.pause_count == 0
            && !(class == TransactionClass::MultiStatement && self.is_multi_statement_paused)
            && (class == TransactionClass::Priority || self.get_priority_end().is_none())
            && self.open.len() < MAX_OPEN_TRANSACTIONS
    }
}

#[derive(Default)]
pub struct Admission(watch::Sender<AdmissionState>, Arc<Mutex<()>>);

impl Admission {
    async fn wait_until(&self, predicate: impl FnMut(&AdmissionState) -> bool) {
        let mut receiver = self.0.subscribe();
        let result = receiver.wait_for(predicate).await;
        result.expect("self holds the sender");
    }

    pub async fn wait_until_available(&self, class: TransactionClass) {
        let mut receiver = self.0.subscribe();
        loop {
            // Read first, since the end may pass between the two reads of the clock.
            let (priority_end, is_available) = {
                let state = receiver.borrow_and_update();
                (state.get_priority_end(), state.can_admit(class))
            };
            match (is_available, priority_end) {
                (true, _) => return,
                (false, Some(end)) => drop(tokio::time::timeout_at(end, receiver.changed()).await),
                (false, None) => drop(receiver.changed().await),
            }
        }
    }

    /// Takes at most `PRIORITY_DURATION`, also while no transaction can be admitted.
    pub async fn wait_for_priority_end(&self) {
        let priority_end = self.0.borrow().get_priority_end();
        if let Some(end) = priority_end {
            let wait = self.wait_until(|state| state.priority_end.is_none());
            let _ = tokio::time::timeout_at(end, wait).await;
        }
    }

    /// Hold it from before the admission of a write that needs a checkpoint, until that has ended.
    pub fn request_priority(&self) -> PriorityRequest {
        self.0
            .send_modify(|state| state.priority_request_count += 1);
        PriorityRequest(self.0.clone())
    }

    pub fn try_admit(&self, owner: &Owner, class: TransactionClass) -> Option<AdmissionTicket> {
        let mut ticket = None;
        self.0.send_if_modified(|state| {
            if state.can_admit(class) {
                state.next_number += 1;
                let cancellation = Cancellation::default();
                let transaction = OpenTransaction {
                    statement: activity::get_current_statement(),
                    awaited_tables: TableSet::default(),
                    awaits_exclusion: false,
                    started_at: Instant::now(),
                    has_exclusive_lock: false,
                    is_multi_statement: class == TransactionClass::MultiStatement,
                    restart_age: None,
                    cancellation: cancellation.clone(),
                    owner: owner.clone(),
                };
                state.open.insert(state.next_number, transaction);
                let (state, number) = (self.0.clone(), state.next_number);
                ticket = Some(AdmissionTicket {
                    state,
                    number,
                    cancellation,
                });
            }
            false
        });
        ticket
    }

    /// The pause of a seal. It grants no priority if it has interrupted one, so no write starves.
    pub fn pause(&self) -> AdmissionPause {
        let mut pause = AdmissionPause::start(&self.0);
        pause.grants_priority = self.0.borrow().get_priority_end().is_none();
        pause
    }

    /// The next `pause_writes` of a seal ends this pause.
    pub fn set_multi_statement_paused(&self, is_paused: bool) {
        self.0.send_if_modified(|state| {
            std::mem::replace(&mut state.is_multi_statement_paused, is_paused) != is_paused
        });
    }

    /// Waits until no explicit transaction or script that began after `time` is open, except those
    /// that can restart and are too old to wait for.
    pub async fn wait_for_multi_statement_transactions(&self, time: Instant) {
        let is_awaited = |open: &OpenTransaction| open.is_multi_statement && open.started_at > time;
        let mut receiver = self.0.subscribe();
        loop {
            let now = Instant::now();
            // `None` stands for no limit.
            let last_end = (receiver.borrow_and_update().open.values())
                .filter(|open| is_awaited(open))
                .map(|open| {
                    (open.restart_age).map(|_| open.started_at + MAX_AWAITED_RESTARTABLE_AGE)
                })
                .try_fold(now, |last_end, end| Some(last_end.max(end?)));
            match last_end {
                Some(end) if end == now => return,
                Some(end) => drop(tokio::time::timeout_at(end, receiver.changed()).await),
                None => drop(tokio::time::timeout(SHORT_TRANSACTION_AGE, receiver.changed()).await),
            }
        }
    }

    /// Transactions that need a checkpoint exclude each other, so they begin one at a time. That only
    /// saves retries, and the holder may wait for the caller's locks, so the wait has a timeout.
    pub async fn acquire_checkpoint_lock(&self) -> Option<OwnedMutexGuard<()>> {
        let turn = self.1.clone().lock_owned();
        tokio::time::timeout(EXCLUSION_TIMEOUT, turn).await.ok()
    }

    pub fn get_admitted_count(&self) -> u64 {
        self.0.borrow().next_number
    }

    pub fn is_idle(&self) -> bool {
        self.0.borrow().open.is_empty()
    }

    pub fn get_oldest_start(&self) -> Option<Instant> {
        (self.0.borrow().open.values().next()).map(|open| open.started_at)
    }

    pub fn count_younger_than(&self, age: Duration) -> usize {
        let state = self.0.borrow();
        (state
            .open
            .values()
            .filter(|open| open.started_at.elapsed() < age))
        .count()
    }

    /// Waits until every open transaction has ended or is `max_age` old.
    pub async fn wait_for_short_transactions(&self, max_age: Duration) {
        let mut receiver = self.0.subscribe();
        loop {
            let newest = receiver
                .borrow_and_update()
                .open
                .values()
                .last()
                .map(|open| open.started_at);
            let Some(started_at) = newest else { return };
            if tokio::time::timeout_at(started_at + max_age, receiver.changed())
                .await
                .is_err()
            {
                return;
            }
        }
    }

    /// Cancels the transaction most likely to block a checkpoint, and waits up to `timeout` for
    /// its end. Returns false if there is none, or if it is cancelled already.
    pub async fn cancel_blocker(&self, error: SequencerError, timeout: Duration) -> bool {
        let number = {
            let state = self.0.borrow();
            let oldest = state.open.values().next();
            let min_age = oldest.map_or(Duration::ZERO, |open| open.started_at.elapsed() / 2);
            let candidates =
                (state.open.iter()).filter(|(_, open)| open.started_at.elapsed() >= min_age);
            let blocker = candidates.min_by_key(|(_, open)| !open.has_exclusive_lock);
            let Some((&number, blocker)) =
                blocker.filter(|(_, open)| open.cancellation.check().is_ok())
            else {
                return false;
            };
            blocker.abort(AbortReason::WalLimit, error);
            number
        };
        self.wait_until_ended(&[number], timeout).await;
        true
    }

    /// Cancels the transactions whose restart is due, and waits up to `timeout` for their end.
    pub async fn cancel_restartable(&self, timeout: Duration) {
        let mut numbers = Vec::new();
        for (number, open) in
            (self.0.borrow().open.iter()).filter(|(_, open)| open.is_restart_due())
        {
            open.restart();
            numbers.push(*number);
        }
        self.wait_until_ended(&numbers, timeout).await;
    }

    async fn wait_until_ended(&self, numbers: &[u64], timeout: Duration) {
        let ended =
            self.wait_until(|state| !numbers.iter().any(|number| state.open.contains_key(number)));
        if tokio::time::timeout(timeout, ended).await.is_err() {
            tracing::warn!(?timeout, "a cancelled transaction is still open");
        }
    }

    pub fn cancel_all(&self, error: &SequencerError) {
        for transaction in self.0.borrow().open.values() {
            transaction.cancellation.cancel(error.clone());
        }
    }
}

pub struct PriorityRequest(watch::Sender<AdmissionState>);

impl Drop for PriorityRequest {
    fn drop(&mut self) {
        self.0.send_modify(|state| {
            state.priority_request_count -= 1;
            state
                .priority_end
                .take_if(|_| state.priority_request_count == 0);
        });
    }
}

pub struct AdmissionPause {
    state: watch::Sender<AdmissionState>,
    grants_priority: bool,
}

impl AdmissionPause {
    fn start(state: &watch::Sender<AdmissionState>) -> Self {
        state.send_modify(|state| state.pause_count += 1);
        Self {
            state: state.clone(),
            grants_priority: false,
        }
    }
}

impl Drop for AdmissionPause {
    fn drop(&mut self) {
        self.state.send_modify(|state| {
            state.pause_count -= 1;
            if self.grants_priority && state.priority_request_count > 0 && state.open.is_empty() {
                state.priority_end = Some(Instant::now() + PRIORITY_DURATION);
            }
        });
    }
}

pub struct LockWait<'a>(&'a AdmissionTicket);

impl Drop for LockWait<'_> {
    fn drop(&mut self) {
        (self.0).update(|open| open.awaited_tables = TableSet::default());
    }
}

/// Drop it after the engine transaction has ended.
pub struct AdmissionTicket {
    state: watch::Sender<AdmissionState>,
    number: u64,
    /// Set when the gateway cancels the transaction.
    pub cancellation: Cancellation,
}

impl AdmissionTicket {
    pub fn abort(&self, reason: AbortReason, error: SequencerError) {
        self.update(|open| open.abort(reason, error));
    }

    pub fn record_exclusive_lock(&self) {
        self.update(|open| open.has_exclusive_lock = true);
    }

    pub fn record_lock_wait(&self, tables: &TableSet) -> LockWait<'_> {
        self.update(|open| open.awaited_tables = tables.clone());
        LockWait(self)
    }

    /// Returns once no other transaction is open. Admission pauses only while all of them are short.
    /// Those that wait for `exclusive_tables` are cancelled, since they would wait for this one.
    pub async fn wait_until_alone(&self, exclusive_tables: &TableSet) -> Result<AdmissionPause> {
        const POLL_INTERVAL: Duration = Duration::from_millis(20);
        self.update(|open| open.awaits_exclusion = true);
        let deadline = Instant::now() + EXCLUSION_TIMEOUT;
        let mut receiver = self.state.subscribe();
        let mut pause = Some(AdmissionPause::start(&self.state));
        loop {
            let has_long_transaction = {
                let state = receiver.borrow_and_update();
                let others = || (state.open.iter()).filter(|(number, _)| **number != self.number);
                let oldest = others().next().map(|(_, open)| open);
                if let (None, Some(pause)) = (oldest, pause.take_if(|_| oldest.is_none())) {
                    return Ok(pause);
                }
                for (number, other) in others() {
                    if other.awaits_exclusion && *number < self.number {
                        return Err(create_exclusion_error(other));
                    }
                    if other.awaited_tables.intersects(exclusive_tables) {
                        other.cancellation.cancel(SequencerError::Conflict(format!(
                            "another transaction is changing the definition of {exclusive_tables}"
                        )));
                    } else if other.is_restart_due() && other.is_long() {
                        other.restart();
                    }
                }
                if let Some(oldest) = oldest.filter(|_| Instant::now() >= deadline) {
                    return Err(create_exclusion_error(oldest));
                }
                oldest.is_some_and(OpenTransaction::is_long)
            };
            if has_long_transaction == pause.is_some() {
                pause = (!has_long_transaction).then(|| AdmissionPause::start(&self.state));
            }
            drop(tokio::time::timeout(POLL_INTERVAL, receiver.changed()).await);
        }
    }

    pub fn allow_restart(&self, restart_age: Duration) {
        self.update(|open| open.restart_age = Some(restart_age));
    }

    /// No restart begins after the call. Returns whether one was allowed.
    pub fn forbid_restart(&self) -> bool {
        let mut restart_age = None;
        self.update(|open| restart_age = open.restart_age.take());
        restart_age.is_some()
    }

    pub fn count_other_long_transactions(&self) -> usize {
        let state = self.state.borrow();
        (state.open.iter())
            .filter(|(number, open)| **number != self.number && open.is_long())
            .count()
    }

    /// Frees the memory of every long statement that can start again outside the engine.
    pub fn restart_long_statements(&self) {
        (self.state.borrow().open.values())
            .filter(|open| open.restart_age.is_some() && open.is_long())
            .for_each(OpenTransaction::restart);
    }

    fn update(&self, change: impl FnOnce(&mut OpenTransaction)) {
        self.state.send_if_modified(|state| {
            state.open.entry(self.number).and_modify(change);
            false
        });
    }
}

fn create_exclusion_error(blocker: &OpenTransaction) -> SequencerError {
    SequencerError::Conflict(format!(
        "this change needs a checkpoint, so it commits only while no other transaction is open, and one has been open for {:.1?}{}",
        blocker.started_at.elapsed(),
        (blocker.statement.as_ref()).map_or_else(String::new, |statement| format!(
            ": {}",
            statement.describe_for_caller()
        ))
    ))
}

impl Drop for AdmissionTicket {
    fn drop(&mut self) {
        self.state.send_modify(|state| {
            state.open.remove(&self.number);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::TransactionClass::{Ordinary, Priority};
    use super::*;

    async fn measure_wait(admission: &Admission, class: TransactionClass) -> Duration {
        let started_at = Instant::now();
        admission.wait_until_available(class).await;
        started_at.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn priority_follows_a_pause_and_ends_with_its_requests_or_its_duration() {
        let admission = &Admission::default();
        let request = admission.request_priority();
        assert_eq!(measure_wait(admission, Ordinary).await, Duration::ZERO);
        drop(admission.pause());
        assert_eq!(measure_wait(admission, Priority).await, Duration::ZERO);
        assert_eq!(measure_wait(admission, Ordinary).await, PRIORITY_DURATION);
        drop(admission.pause());
        drop(request);
        assert_eq!(measure_wait(admission, Ordinary).await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn wait_for_priority_end_ignores_other_limits_of_admission() {
        let admission = &Admission::default();
        let _request = admission.request_priority();
        drop(admission.pause());
        let (_pause, started_at) = (AdmissionPause::start(&admission.0), Instant::now());
        admission.wait_for_priority_end().await;
        assert_eq!(started_at.elapsed(), PRIORITY_DURATION);
    }

    #[tokio::test(start_paused = true)]
    async fn frequent_pauses_do_not_extend_a_priority() {
        let admission = &Admission::default();
        let _request = admission.request_priority();
        drop(admission.pause());
        tokio::time::advance(PRIORITY_DURATION / 2).await;
        drop(admission.pause());
        assert_eq!(
            measure_wait(admission, Ordinary).await,
            PRIORITY_DURATION / 2
        );
    }
}
