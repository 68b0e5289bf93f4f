//! Tracks the open engine transactions of clients. An open transaction can make DuckDB refuse a
//! checkpoint, so a seal pauses admission and lets the short ones finish.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::Instant;

use super::SequencerError;
use super::cancellation::Cancellation;

/// Each open transaction has a thread in the engine. Further ones wait.
const MAX_OPEN_TRANSACTIONS: usize = 256;

struct OpenTransaction {
    started_at: Instant,
    has_barrier: bool,
    /// Its statement can start again outside the engine.
    is_restartable: bool,
    cancellation: Cancellation,
}

#[derive(Default)]
struct AdmissionState {
    is_paused: bool,
    next_number: u64,
    /// Oldest first.
    open: BTreeMap<u64, OpenTransaction>,
}

impl AdmissionState {
    fn can_admit(&self) -> bool {
        !self.is_paused && self.open.len() < MAX_OPEN_TRANSACTIONS
    }
}

#[derive(Default)]
pub struct Admission(watch::Sender<AdmissionState>);

impl Admission {
    async fn wait_until(&self, predicate: impl FnMut(&AdmissionState) -> bool) {
        let mut receiver = self.0.subscribe();
        let result = receiver.wait_for(predicate).await;
        result.expect("self holds the sender");
    }

    pub async fn wait_until_available(&self) {
        self.wait_until(AdmissionState::can_admit).await;
    }

    pub fn try_admit(&self) -> Option<AdmissionTicket> {
        let mut ticket = None;
        self.0.send_if_modified(|state| {
            if state.can_admit() {
                state.next_number += 1;
                let cancellation = Cancellation::default();
                let transaction = OpenTransaction {
                    started_at: Instant::now(),
                    has_barrier: false,
                    is_restartable: false,
                    cancellation: cancellation.clone(),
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

    pub fn pause(&self) -> AdmissionPause<'_> {
        self.0.send_modify(|state| state.is_paused = true);
        AdmissionPause(self)
    }

    pub fn is_idle(&self) -> bool {
        self.0.borrow().open.is_empty()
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
    /// its end. Returns false if every open transaction is cancelled already.
    pub async fn cancel_blocker(&self, error: SequencerError, timeout: Duration) -> bool {
        let number = {
            let state = self.0.borrow();
            let candidates = state
                .open
                .iter()
                .filter(|(_, open)| open.cancellation.check().is_ok());
            let Some((&number, blocker)) = candidates.min_by_key(|(_, open)| !open.has_barrier)
            else {
                return false;
            };
            blocker.cancellation.cancel(error);
            number
        };
        self.wait_until_ended(&[number], timeout).await;
        true
    }

    /// Cancels the restartable transactions, and waits up to `timeout` for their end.
    pub async fn cancel_restartable(&self, timeout: Duration) {
        let mut numbers = Vec::new();
        for (number, open) in self
            .0
            .borrow()
            .open
            .iter()
            .filter(|(_, open)| open.is_restartable)
        {
            open.cancellation.cancel(create_restart_error());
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

pub struct AdmissionPause<'a>(&'a Admission);

impl Drop for AdmissionPause<'_> {
    fn drop(&mut self) {
        self.0.0.send_modify(|state| state.is_paused = false);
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
    pub fn record_barrier(&self) {
        self.update(|open| open.has_barrier = true);
    }

    pub fn set_restartable(&self, is_restartable: bool) {
        self.update(|open| open.is_restartable = is_restartable);
    }

    pub fn must_restart(&self) -> bool {
        self.cancellation.check() == Err(create_restart_error())
    }

    fn update(&self, change: impl FnOnce(&mut OpenTransaction)) {
        self.state.send_if_modified(|state| {
            state.open.entry(self.number).and_modify(change);
            false
        });
    }
}

fn create_restart_error() -> SequencerError {
    SequencerError::Conflict("a seal interrupted the statement".to_owned())
}

impl Drop for AdmissionTicket {
    fn drop(&mut self) {
        self.state.send_modify(|state| {
            state.open.remove(&self.number);
        });
    }
}
