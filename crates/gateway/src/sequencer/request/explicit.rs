//! Explicit transactions.
//!
//! One holds nothing in the engine until it runs SQL or an ingest outside the append path. Until
//! then its appends stay spooled, so a slow client that only appends blocks no checkpoint.

mod long_statement;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::time::Instant;

use self::long_statement::{LongStatements, MovedStatement};
use super::memory_retry::plan_until_cancelled;
use super::name_resolution::NameResolution;
use super::writer::Writer;
use crate::engine::TableName;
use crate::sequencer::api::{KeyLifetime, Outcome, TransactionId};
use crate::sequencer::append::Load;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::{Catalog, Footprint};
use crate::sequencer::commit::{CommitLog, FACT_REQUEST, KeyCheck, KeyRecord};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::load::Loader;
use crate::sequencer::runtime::Runtime;
use crate::sequencer::session::{ConnectionLease, Session, Sessions, WeakSession};
use crate::sequencer::transaction::{
    Operation, Owner, Plan, Transaction, Transactions, hash_operation,
};

/// Beyond this, the oldest transaction that holds nothing is forgotten.
const MAX_TRANSACTIONS: usize = 16_384;
const MAX_DEFERRED_LOADS: usize = 4096;

enum Phase {
    /// Its table references are valid on every connection.
    Deferred(Vec<Load>),
    Open(Box<(Transaction, ConnectionLease)>),
    Failed(SequencerError),
}

struct Entry {
    phase: Phase,
    row_count: u64,
    /// Covers its operations other than queries, if there are any.
    values_hash: Option<u64>,
    /// The session of its last request.
    session: Option<WeakSession>,
    name_resolution: NameResolution,
    /// Set if the query of its first statement has run in a second engine.
    moved_statement: Option<MovedStatement>,
    last_used_at: Instant,
}

impl Entry {
    fn get_open(&mut self) -> Result<&mut (Transaction, ConnectionLease)> {
        match &mut self.phase {
            Phase::Open(open) => Ok(open),
            Phase::Failed(error) => Err(error.clone()),
            Phase::Deferred(_) => unreachable!("the caller opens the transaction"),
        }
    }

    /// `None` if they are unknown.
    fn list_written_names(&self) -> Option<Vec<String>> {
        match &self.phase {
            Phase::Deferred(loads) if !loads.is_empty() => {
                Some(loads.iter().map(|load| load.table.name.clone()).collect())
            }
            Phase::Open(open) => open.0.footprint.get_written().list_names(),
            _ => None,
        }
    }

    fn holds_resources(&self) -> bool {
        match &self.phase {
            Phase::Deferred(loads) => !loads.is_empty(),
            Phase::Open(_) => true,
            Phase::Failed(_) => false,
        }
    }
}

type SharedEntry = Arc<tokio::sync::Mutex<Entry>>;

struct Registration {
    entry: SharedEntry,
    /// Interrupts the running request.
    rollback: Cancellation,
    /// The client's requests that have not ended. One that the client abandons never ends.
    unfinished_request_count: usize,
}

pub struct ExplicitTransactions {
    runtime: Arc<Runtime>,
    catalog: Arc<Catalog>,
    pub(super) log: Arc<CommitLog>,
    sessions: Arc<Sessions>,
    transactions: Arc<Transactions>,
    writer: Arc<Writer>,
    long_statements: LongStatements,
    entries: Mutex<BTreeMap<TransactionId, Registration>>,
}

impl ExplicitTransactions {
    pub fn new(
        runtime: &Arc<Runtime>,
        catalog: &Arc<Catalog>,
        log: &Arc<CommitLog>,
        sessions: &Arc<Sessions>,
        transactions: &Arc<Transactions>,
        writer: &Arc<Writer>,
        loader: &Arc<Loader>,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            catalog: catalog.clone(),
            log: log.clone(),
            sessions: sessions.clone(),
            transactions: transactions.clone(),
            writer: writer.clone(),
            long_statements: LongStatements::new(loader),
            entries: Default::default(),
        })
    }

    pub fn clear(&self) {
        let entries = std::mem::take(&mut *self.entries.lock());
        drop(entries);
    }

    /// True also while a request of the transaction runs.
    pub fn holds_resources(&self, id: TransactionId) -> bool {
        (self.entries.lock().get(&id)).is_some_and(|Registration { entry, .. }| {
            (entry.try_lock().ok()).is_none_or(|entry| entry.holds_resources())
        })
    }

    fn get_entry(&self, id: TransactionId) -> Result<(SharedEntry, Cancellation)> {
        let entries = self.entries.lock();
        let registration = entries.get(&id);
        let parts = registration.map(|found| (found.entry.clone(), found.rollback.clone()));
        parts.ok_or_else(|| {
            SequencerError::Conflict(
                "the transaction is not open: it has ended, or the gateway failed over; roll back and start again".to_owned(),
            )
        })
    }

    pub fn begin_transaction(&self) -> Result<TransactionId> {
        let mut registry = self.entries.lock();
        if registry.len() >= MAX_TRANSACTIONS {
            let unused = registry
                .iter()
                .filter_map(|(id, Registration { entry, .. })| {
                    let entry = entry
                        .try_lock()
                        .ok()
                        .filter(|entry| !entry.holds_resources())?;
                    Some((entry.last_used_at, *id))
                });
            let Some((_, id)) = unused.min() else {
                return Err(SequencerError::ResourceExhausted(format!(
                    "{MAX_TRANSACTIONS} transactions are open, which is the limit"
                )));
            };
            registry.remove(&id);
        }
        let id = TransactionId(self.runtime.environment.random_u64());
        let entry = Entry {
            phase: Phase::Deferred(Vec::new()),
            row_count: 0,
            values_hash: None,
            session: None,
            name_resolution: NameResolution::default(),
            moved_statement: None,
            last_used_at: Instant::now(),
        };
        let registration = Registration {
            entry: Arc::new(entry.into()),
            rollback: Cancellation::default(),
            unfinished_request_count: 0,
        };
        registry.insert(id, registration);
        Ok(id)
    }

    /// The transaction cannot commit until [`Self::finish_request`] is called.
    pub fn start_request(&self, id: TransactionId) {
        if let Some(registration) = self.entries.lock().get_mut(&id) {
            registration.unfinished_request_count += 1;
        }
    }

    /// As in DuckDB, any `error` fails the transaction.
    pub async fn finish_request(&self, id: TransactionId, error: Option<SequencerError>) {
        if let Some(error) = error {
            self.cancel_transaction(id, error).await;
        }
        if let Some(registration) = self.entries.lock().get_mut(&id) {
            registration.unfinished_request_count -= 1;
        }
    }

    /// Runs `work` on the connection that sees the transaction's uncommitted changes.
    pub async fn use_connection<T>(
        &self,
        id: Option<TransactionId>,
        session: &Session,
        work: impl AsyncFnOnce(&mut ConnectionLease) -> Result<T>,
    ) -> Result<T> {
        if let Some((entry, _)) = id.and_then(|id| self.get_entry(id).ok())
            && let Phase::Open(open) = &mut entry.lock().await.phase
        {
            return work(&mut open.1).await;
        }
        let mut lease = self.sessions.lease_connection(session).await?;
        let result = work(&mut lease).await;
        self.sessions.release_connection(lease);
        result
    }

    /// As in DuckDB, any error fails the transaction.
    pub async fn run_in_transaction(
        &self,
        id: TransactionId,
        session: &Session,
        operations: Vec<Operation>,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let (entry, rollback) = self.get_entry(id)?;
        let mut entry = cancellation.run(entry.lock()).await?;
        entry.session = Some(session.downgrade());
        let mut total = Outcome::default();
        let work = async {
            for operation in operations {
                let values_hash = hash_operation(entry.values_hash, &operation)?;
                let outcome = self
                    .run_operation(&mut entry, session, operation, values_hash, cancellation)
                    .await?;
                if outcome.row_count.is_some() {
                    entry.values_hash = Some(values_hash);
                }
                total.append(outcome);
            }
            Ok(())
        };
        let result: Result<()> = cancellation.run_linked(&rollback, work).await;
        entry.last_used_at = Instant::now();
        entry.row_count += total.row_count.unwrap_or(0);
        match result {
            Ok(()) => Ok(total),
            Err(error) => Err(self.fail_transaction(&mut entry, error).await),
        }
    }

    async fn run_operation(
        &self,
        entry: &mut Entry,
        session: &Session,
        mut operation: Operation,
        values_hash: u64,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        if let Phase::Deferred(loads) = &mut entry.phase {
            if let Operation::Load(load) = &mut operation
                && loads.len() < MAX_DEFERRED_LOADS
                && let table = load.table.clone()
                && cancellation
                    .run(self.writer.appender.prepare_deferral(session, load))
                    .await??
            {
                let schema = load.table.schema.as_deref().unwrap_or_default();
                entry.name_resolution.add_load(values_hash, &table, schema);
                loads.push(load.clone());
                return Ok(Outcome {
                    row_count: Some(load.rows.row_count()),
                    ..Outcome::default()
                });
            }
            let deferred = loads.clone();
            let lease = cancellation
                .run(self.sessions.lease_connection(session))
                .await??;
            let (may_move, owner) = (
                deferred.is_empty() && !lease.has_state(),
                Owner::new(&self.log),
            );
            entry.phase = self
                .open_transaction(lease, &owner, &deferred, &operation, cancellation)
                .await?;
            if may_move {
                return self
                    .run_first_operation(entry, &owner, &operation, values_hash, cancellation)
                    .await;
            }
            for load in deferred {
                self.run_in_open(entry, &Operation::Load(load), None, cancellation)
                    .await?;
            }
        }
        self.run_in_open(entry, &operation, Some(values_hash), cancellation)
            .await
    }

    async fn open_transaction(
        &self,
        mut lease: ConnectionLease,
        owner: &Owner,
        deferred: &[Load],
        first: &Operation,
        cancellation: &Cancellation,
    ) -> Result<Phase> {
        let begin = async {
            let plan = plan_until_cancelled(first, &mut lease, &self.catalog, cancellation);
            let mut expected: Footprint = plan.await?.footprint;
            expected.has_unknown_statements = true;
            for Load { table, .. } in deferred {
                if let (Some(catalog), Some(schema)) = (&table.catalog, &table.schema) {
                    (expected.inserted.names).insert(TableName::new(catalog, schema, &table.name));
                }
            }
            // Its commit may record a key.
            self.log.create_protected_tables().await?;
            self.transactions
                .begin(&mut *lease, owner, &expected, cancellation)
                .await
        };
        match begin.await {
            Ok(mut transaction) => {
                transaction.release_checkpoint_lock();
                lease.mark_in_transaction();
                Ok(Phase::Open(Box::new((transaction, lease))))
            }
            Err(error) => {
                self.sessions.release_connection(lease);
                Err(error)
            }
        }
    }

    /// `values_hash` is `None` for an operation that the entry covers already.
    async fn run_in_open(
        &self,
        entry: &mut Entry,
        operation: &Operation,
        values_hash: Option<u64>,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let plan = self.plan_in_open(entry, operation, values_hash).await?;
        self.run_planned(entry, operation, &plan, cancellation)
            .await
    }

    async fn plan_in_open(
        &self,
        entry: &mut Entry,
        operation: &Operation,
        values_hash: Option<u64>,
    ) -> Result<Plan> {
        let (transaction, lease) = match &mut entry.phase {
            Phase::Open(open) => &mut **open,
            Phase::Failed(error) => return Err(error.clone()),
            Phase::Deferred(_) => unreachable!("the caller opens the transaction"),
        };
        let resolution = &mut entry.name_resolution;
        if matches!(operation, Operation::Statement(_)) {
            resolution.load_search_path(lease).await?;
        }
        let plan = transaction.plan(lease, operation, None).await?;
        match (values_hash, operation, &plan.analysis, &plan.table) {
            (Some(hash), _, Some(analysis), _) => resolution.add_statement(hash, analysis),
            (Some(hash), Operation::Load(load), _, Some(table)) => {
                resolution.add_load(hash, &load.table, &table.schema)
            }
            _ => {}
        }
        if plan.footprint.changes_session {
            self.sessions.bind_connection(lease)?;
            lease.mark_in_transaction();
        }
        Ok(plan)
    }

    async fn run_planned(
        &self,
        entry: &mut Entry,
        operation: &Operation,
        plan: &Plan,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        if let Some(moved) = &entry.moved_statement {
            self.check_later_reads(moved, plan)?;
        }
        let (transaction, lease) = entry.get_open()?;
        let result = transaction
            .run(&mut **lease, operation, plan, cancellation)
            .await;
        if plan.footprint.uses_sequences {
            self.log.log_sequences(&plan.footprint.sequences).await?;
        }
        result
    }

    /// Rolls back, and makes every later request of the transaction fail. Returns `error`.
    async fn fail_transaction(&self, entry: &mut Entry, error: SequencerError) -> SequencerError {
        if matches!(entry.phase, Phase::Failed(_)) {
            return error;
        }
        let later_error = match &error {
            SequencerError::Invalid(_)
            | SequencerError::Denied(_)
            | SequencerError::Cancelled(_) => SequencerError::Invalid(format!(
                "the transaction has failed, so roll it back; the cause was: {error}"
            )),
            error => error.clone(),
        };
        if let Phase::Open(open) = std::mem::replace(&mut entry.phase, Phase::Failed(later_error)) {
            let (transaction, mut lease) = *open;
            if transaction.rollback(&mut *lease).await.is_ok() {
                self.sessions.release_connection(lease);
            }
        }
        error
    }

    /// Ends the transaction, also on an error. The outcome is not yet confirmed.
    pub async fn commit_transaction(
        &self,
        id: TransactionId,
        key: Option<&str>,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let is_incomplete = (self.entries.lock().get(&id))
            .is_some_and(|registration| registration.unfinished_request_count > 0);
        if is_incomplete {
            let reason = "the client did not complete one of its statements or ingests";
            let error = SequencerError::Cancelled(reason.to_owned());
            self.cancel_transaction(id, error).await;
        }
        let result = self.try_commit_transaction(id, key, cancellation).await;
        self.rollback_transaction(id).await;
        result
    }

    /// It may leave the transaction open.
    async fn try_commit_transaction(
        &self,
        id: TransactionId,
        key: Option<&str>,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        // The retry of a commit may name a transaction that has ended, or that has failed on the
        // rows of the first attempt.
        let (mut values_hash, mut table_names) = (None, None);
        if let (Some(key), Ok((entry, _))) = (key, self.get_entry(id)) {
            let entry = cancellation.run(entry.lock()).await?;
            values_hash = (entry
                .values_hash
                .or(entry.name_resolution.sequence_queries_hash))
            .filter(|_| entry.holds_resources())
            .map(|hash| entry.name_resolution.to_values_hash(key, hash));
            table_names = entry.list_written_names();
        }
        let claim = match cancellation
            .run(self.log.keys.claim(key, "commit", values_hash))
            .await??
        {
            KeyCheck::New(claim) => claim,
            KeyCheck::Duplicate(outcome) => {
                self.log
                    .keys
                    .check_not_discarded(key, &outcome, |restored| {
                        (table_names.as_ref()).is_none_or(|names| {
                            names.iter().any(|name| restored.may_be(None, name))
                        })
                    })?;
                return Ok(outcome);
            }
        };
        let Some(Registration { entry, .. }) = self.entries.lock().remove(&id) else {
            return Err(SequencerError::OutcomeUnknown(
                "the transaction is not open: an earlier commit may have ended it, or the gateway failed over".to_owned(),
            ));
        };
        let mut entry = entry.lock().await;
        let ended = Phase::Failed(SequencerError::Invalid(
            "the transaction has ended".to_owned(),
        ));
        match std::mem::replace(&mut entry.phase, ended) {
            Phase::Failed(error) => Err(error),
            Phase::Deferred(loads) if loads.is_empty() => Ok(Outcome::default()),
            Phase::Deferred(loads) => {
                self.runtime.check_writable()?;
                // A cancellation does not stop a commit that has started.
                cancellation
                    .run(self.writer.commit_loads(Session::default(), loads, claim))
                    .await
                    .map_err(SequencerError::with_unknown_outcome)?
            }
            Phase::Open(open) => {
                let (transaction, mut lease) = *open;
                let keys = Vec::from_iter(
                    claim
                        .as_ref()
                        .map(|claim| claim.create_record(entry.row_count)),
                );
                let result = transaction.commit(&mut *lease, keys, cancellation).await;
                let result = result.inspect_err(|error| lease.record_commit_error(error));
                self.sessions.release_connection(lease);
                Ok(Outcome {
                    commit_sequence: result?,
                    ..Outcome::default()
                })
            }
        }
    }

    /// Commits a transaction that holds only `key`. The outcome is not yet confirmed.
    pub async fn record_key(
        &self,
        key: &str,
        lifetime: KeyLifetime,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let claim = match cancellation
            .run(self.log.keys.claim(Some(key), FACT_REQUEST, None))
            .await??
        {
            KeyCheck::New(claim) => claim,
            KeyCheck::Duplicate(outcome) => return Ok(outcome),
        };
        let mut keys = Vec::from_iter(claim.iter().map(|claim| claim.create_record(0)));
        if let (KeyLifetime::Session, Some(claim)) = (lifetime, &claim) {
            self.log.keys.check_session_key_limit()?;
            keys.push(claim.create_session_record(key));
        }
        self.commit_keys(keys, cancellation).await
    }

    /// Commits a transaction that holds only `keys`. The outcome is not yet confirmed.
    pub async fn commit_keys(
        &self,
        keys: Vec<KeyRecord>,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let footprint = Footprint {
            writes_database: true,
            ..Footprint::default()
        };
        let mut connection = cancellation
            .run(self.runtime.connections.acquire())
            .await??;
        let owner = &Owner::new(&self.log);
        let mut transaction = self
            .transactions
            .begin(&mut *connection, owner, &footprint, cancellation)
            .await?;
        transaction.footprint = footprint;
        let commit_sequence = transaction
            .commit(&mut *connection, keys, cancellation)
            .await?;
        self.runtime.connections.release(connection);
        Ok(Outcome {
            commit_sequence,
            ..Outcome::default()
        })
    }

    /// Interrupts the transaction's running statement. An unknown transaction is rolled back already.
    pub async fn rollback_transaction(&self, id: TransactionId) {
        let Some(Registration {
            entry, rollback, ..
        }) = self.entries.lock().remove(&id)
        else {
            return;
        };
        let error = SequencerError::Cancelled("the transaction was rolled back".to_owned());
        rollback.cancel(error.clone());
        self.fail_transaction(&mut *entry.lock().await, error).await;
    }

    /// Interrupts the transaction's running statement, rolls back, and fails its later requests.
    pub async fn cancel_transaction(&self, id: TransactionId, error: SequencerError) {
        if let Ok((entry, rollback)) = self.get_entry(id) {
            rollback.cancel(error.clone());
            self.fail_transaction(&mut *entry.lock().await, error).await;
        }
    }

    /// Rolls back the transactions that are idle for too long, cancelled, or without a client.
    pub async fn expire_transactions(&self) {
        let entries: Vec<_> = self
            .entries
            .lock()
            .values()
            .map(|registration| registration.entry.clone())
            .collect();
        for entry in entries {
            if let Ok(mut entry) = entry.try_lock()
                && let Some(error) = self.get_expiry_error(&entry)
            {
                tracing::warn!(%error, "rolling back a transaction");
                self.fail_transaction(&mut entry, error).await;
            }
        }
    }

    fn get_expiry_error(&self, entry: &Entry) -> Option<SequencerError> {
        let (option, timeout) = match &entry.phase {
            _ if !entry.holds_resources() => return None,
            Phase::Open(open) => match open.0.get_cancellation().check() {
                Ok(()) => (
                    "--transaction-idle-timeout",
                    self.runtime.options.transaction_idle_timeout,
                ),
                Err(error) => return Some(error),
            },
            _ => (
                "--session-idle-timeout",
                self.runtime.options.session_idle_timeout,
            ),
        };
        let reason = if entry.session.as_ref().is_some_and(WeakSession::is_closed) {
            "its session was closed".to_owned()
        } else if entry.last_used_at.elapsed() >= timeout {
            format!("it was idle for {option} ({timeout:?})")
        } else {
            return None;
        };
        Some(SequencerError::Conflict(format!(
            "the transaction was rolled back because {reason}"
        )))
    }
}
