//! Sessions and transactions, which outlive engines.
//!
//! - A session holds values only: its settings, and its choice of snapshot.
//! - A transaction holds the snapshot of its first query. It takes a connection of its own only
//!   for temporary objects, and no other session ever gets that connection.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagelayer_core::SnapshotSelector;
use pagelayer_frontend::{
    ExecutionReport, RequestError, Result, Session, SessionScope, TransactionId,
};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::ClientMemory;
use super::results::budget::Charge;
use crate::engines::{Connection, Settings};
use crate::options::Options;
use crate::registry::Registration;
use crate::snapshot::Snapshot;

const MAX_TRANSACTION_COUNT: usize = 64;
/// Settings up to this size are not charged, so a search path or a time zone is never refused.
const MAX_UNCHARGED_BYTES: usize = 1024;

pub struct QuerySession {
    pub scope: SessionScope,
    pub state: Mutex<State>,
    memory: ClientMemory,
}

#[derive(Default)]
pub struct State {
    pub settings: Settings,
    settings_charge: Option<Charge>,
    pub selector: Option<SnapshotSelector>,
    pub is_reuse_off: bool,
    pub last_execution: Option<ExecutionReport>,
    /// `None` is the key of the transaction that SQL's BEGIN opened.
    pub transactions: BTreeMap<Option<TransactionId>, Arc<tokio::sync::Mutex<Transaction>>>,
    last_use: Option<Instant>,
    is_closed: bool,
}

pub struct Transaction {
    pub activity: Registration,
    pub snapshot: Option<Arc<Snapshot>>,
    /// Absent while a statement uses it, so a cancelled statement loses it.
    pub connection: Option<Connection>,
    pub has_temporary_objects: bool,
    /// Why only its end is possible.
    pub failure: Option<&'static str>,
    pub last_use: Option<Instant>,
}

impl Transaction {
    pub fn fail(&mut self, reason: &'static str) {
        (self.snapshot, self.connection, self.last_use) = (None, None, None);
        (self.has_temporary_objects, self.failure) = (false, Some(reason));
        *self.activity.snapshot_id.lock() = None;
    }

    pub fn apply_cancellation(&mut self) {
        if self.activity.cancellation.is_cancelled() {
            self.fail("another session cancelled it");
        }
    }
}

impl State {
    fn has_state(&self) -> bool {
        !self.settings.is_empty()
            || self.selector.is_some()
            || self.is_reuse_off
            || self.transactions.contains_key(&None)
    }
}

impl Session for QuerySession {
    fn has_state(&self) -> bool {
        self.state.lock().has_state()
    }

    fn check_usable(&self) -> Result<()> {
        match self.state.lock().is_closed {
            true => Err(RequestError::SessionLost),
            false => Ok(()),
        }
    }

    fn close(&self) {
        *self.state.lock() = State {
            is_closed: true,
            ..State::default()
        };
    }
}

impl QuerySession {
    pub fn new(scope: SessionScope, memory: ClientMemory) -> Self {
        Self {
            scope,
            state: Mutex::default(),
            memory,
        }
    }

    /// Keeps the previous settings if the token has no memory for larger ones.
    pub fn replace_settings(&self, token_name: &str, settings: Settings) -> Result<()> {
        let mut state = self.state.lock();
        let [previous_bytes, size_bytes] =
            [&state.settings, &settings].map(|settings| settings.iter().map(String::len).sum());
        if size_bytes > usize::max(previous_bytes, MAX_UNCHARGED_BYTES) {
            self.memory
                .charge(token_name, (size_bytes - previous_bytes) as u64)?;
        }
        state.settings_charge = (size_bytes > MAX_UNCHARGED_BYTES)
            .then(|| self.memory.force_charge(token_name, size_bytes as u64));
        state.settings = settings;
        Ok(())
    }

    pub fn has_selector(&self) -> bool {
        self.state.lock().selector.is_some()
    }

    pub fn record_use(&self) {
        self.state.lock().last_use = Some(Instant::now());
    }

    pub fn begin_transaction(
        &self,
        id: Option<TransactionId>,
        activity: Registration,
    ) -> Result<()> {
        let transactions = &mut self.state.lock().transactions;
        if transactions.contains_key(&id) {
            return Err(RequestError::Invalid(
                "a transaction is open already".to_owned(),
            ));
        }
        if transactions.len() >= MAX_TRANSACTION_COUNT {
            return Err(RequestError::ResourceExhausted(format!(
                "the session has {MAX_TRANSACTION_COUNT} open transactions, which is the limit"
            )));
        }
        let transaction = Transaction {
            activity,
            snapshot: None,
            connection: None,
            has_temporary_objects: false,
            failure: None,
            last_use: None,
        };
        transactions.insert(id, Arc::new(transaction.into()));
        Ok(())
    }

    pub fn end_transaction(&self, id: Option<TransactionId>) {
        self.state.lock().transactions.remove(&id);
    }

    pub fn expire_idle_state(&self, options: &Options) {
        let has_passed =
            |time: Option<Instant>, timeout| time.is_some_and(|time| time.elapsed() > timeout);
        let state = self.state.lock();
        for mut transaction in state.transactions.values().flat_map(|lock| lock.try_lock()) {
            if has_passed(transaction.last_use, options.transaction_idle_timeout) {
                transaction.fail("it was idle for longer than --transaction-idle-timeout; if the driver opened it implicitly, turn autocommit on");
            }
            transaction.apply_cancellation();
        }
        if state.has_state() && has_passed(state.last_use, options.session_idle_timeout) {
            drop(state);
            self.close();
        }
    }
}
