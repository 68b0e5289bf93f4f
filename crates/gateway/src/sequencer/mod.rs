//! Orders the writes of one gateway term. docs/internals/write-path.md explains it.
//!
//! - I4: a write's commit sequence is the log position of the record that commits it, and it is
//!   acknowledged when the log is durable up to there. A snapshot holds exactly a prefix (`seal`),
//!   and recovery applies each acknowledged write exactly once (`apply`, `recovery`).
//! - I5: whatever could reject an append is checked before it is logged (`ingest`), and its table
//!   cannot change until it is applied (`transaction`).
//! - Every other reply that derives from engine state waits until that state is durable and the
//!   epoch is confirmed.
//!
//! Dropping the future of a call cancels it, unless its commit has started.

mod activity;
mod api;
mod append;
mod cancellation;
mod catalog;
mod commit;
mod connections;
mod error;
mod load;
mod options;
mod request;
mod rows;
mod seal;
mod session;
mod state;
mod transaction;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pagelayer_core::disk::Disk;
use pagelayer_core::{CommitSequence, Environment, Epoch, SnapshotRecord};
use pagelayer_rpc::protocol::health::{StatementInfo, TermHealth};
use tokio::sync::OnceCell;

pub use self::api::*;
pub use self::append::Rejection;
use self::append::{Backlog, recover};
pub(crate) use self::append::{encode_discard, parse_append};
pub use self::catalog::Grant;
pub(crate) use self::commit::PROTECTED_TABLES;
pub(crate) use self::commit::get_batch_bytes;
use self::commit::{Keys, ProtectedTables, Sequences, count_user_objects};
use self::connections::ConnectionPool;
pub use self::error::{Result, SequencerError};
pub use self::options::Options;
use self::request::create_missing_session_error;
use self::rows::SpoolSpace;
pub(crate) use self::rows::check_decompressed_size;
use self::seal::{SealDeadline, Sealer};
pub use self::session::{Session, SessionScope};
use self::state::State;
use crate::engine::{Engine, QueryRunner, TableDescription, TableReference};
use crate::store::Store;

/// The time between checks for idle transactions, idle sessions and expired keys.
const EXPIRY_INTERVAL: Duration = Duration::from_millis(100);

pub struct SequencerContext {
    pub environment: Environment,
    pub store: Arc<dyn Store>,
    /// Open on the store's database file.
    pub engine: Arc<dyn Engine>,
    pub query_runner: Option<Arc<dyn QueryRunner>>,
    /// A local directory for loads and results that do not fit in memory.
    pub spool_disk: Arc<dyn Disk>,
    pub seal_interval: Duration,
    pub publication_delay: Duration,
    pub options: Options,
    /// An earlier term has failed to apply the recovered appends.
    pub has_rejected_appends: bool,
}

/// Its tasks run until [`Sequencer::stop`] or a failure.
#[derive(Clone)]
pub struct Sequencer(Arc<State>);

impl Sequencer {
    /// Returns once the recovered appends are queued; they are applied in the background. A new
    /// database is sealed at once.
    pub async fn start(context: SequencerContext) -> Result<Self> {
        let SequencerContext {
            environment,
            store,
            engine,
            query_runner,
            spool_disk,
            seal_interval,
            publication_delay,
            options,
            has_rejected_appends,
        } = context;
        let connections = ConnectionPool::new(engine.clone());
        let mut connection = connections.acquire().await?;
        let protected = ProtectedTables::new(&mut *connection, store.lineage()).await?;
        let backlog = Backlog::new(options.max_backlog_size.as_u64() as usize);
        let recovered = recover(
            &environment,
            &*store,
            &mut *connection,
            &protected,
            &backlog,
        )
        .await?;
        let sequences = Sequences::new(&mut *connection).await?;
        connections.release(connection);
        let sequencer = Self(Arc::new(State {
            spool_space: SpoolSpace::new(environment.clone(), spool_disk),
            has_protected_tables: OnceCell::new_with(recovered.has_protected_tables.then_some(())),
            keys: Keys::new(&options, recovered.keys, recovered.unsequenced_keys),
            last_suspect_position: has_rejected_appends.then_some(recovered.last_commit_sequence),
            last_commit_sequence: recovered.last_commit_sequence.0.into(),
            environment,
            options,
            store,
            engine,
            query_runner,
            connections,
            protected,
            backlog,
            catalog: Default::default(),
            locks: Default::default(),
            row_group_writer: Default::default(),
            admission: Default::default(),
            activity: Default::default(),
            unpublished_writes: Default::default(),
            started_at: tokio::time::Instant::now(),
            seal_interval,
            sequences,
            commit_gate: Default::default(),
            commit_order: Default::default(),
            capture_lock: Default::default(),
            unlogged_commit_count: Default::default(),
            merge_queues: Default::default(),
            transactions: Default::default(),
            sessions: Default::default(),
            partitions: Default::default(),
            staging_tables: Default::default(),
            seals: Default::default(),
            lifecycle: Default::default(),
        }));
        let deadline = SealDeadline::new(publication_delay);
        let sealer = Sealer::run(sequencer.0.clone(), seal_interval, deadline);
        sequencer.start_service("seal", sealer);
        sequencer.start_service("apply", sequencer.0.clone().run_applier());
        sequencer.start_service("merge", sequencer.0.clone().run_merger(seal_interval));
        sequencer.start_service("staging", sequencer.0.clone().run_staging_cleanup());
        sequencer.start_service("expiry", run_expiry(sequencer.0.clone()));
        sequencer.0.record_recovered_writes();
        drop(
            sequencer
                .0
                .run_task(sequencer.0.clone().follow_publication()),
        );
        Ok(sequencer)
    }

    fn start_service(
        &self,
        name: &'static str,
        service: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let state = self.0.clone();
        drop(self.0.run_task(async move {
            service
                .await
                .map_err(|error| state.reject_files(name, &error))
        }));
    }

    /// Fails every call in progress with `OutcomeUnknown`, and returns once no task is left.
    pub async fn stop(&self) {
        let state = &self.0;
        state.fail("the gateway is no longer active".to_owned());
        state.lifecycle.tasks.close();
        state.lifecycle.tasks.wait().await;
        state.transactions.clear();
        state.merge_queues.clear();
        state.close_sessions(true);
        state.connections.clear();
        state.backlog.clear();
        metrics::gauge!("pagelayer_gateway_data_age_seconds").set(0);
    }

    /// Returns the cause once the sequencer has failed or stopped. The term must then end.
    pub async fn wait_for_failure(&self) -> SequencerError {
        self.0.lifecycle.failure.wait().await
    }

    /// The age of the oldest unfinished apply, commit or checkpoint. Clients' statements do not count.
    pub fn get_stall_duration(&self) -> Duration {
        self.0.get_stall_duration()
    }

    pub fn get_health(&self) -> TermHealth {
        let state = &self.0;
        TermHealth {
            serving_duration: state.started_at.elapsed(),
            data_age: state.unpublished_writes.get_age(),
            seal_interval: state.seal_interval,
            are_seals_suspended: state.seals.is_suspended(),
            stall_duration: state.get_stall_duration(),
            is_disk_full: state.store.get_load().is_disk_full,
            statements: self.list_statements(),
        }
    }

    pub fn list_statements(&self) -> Vec<StatementInfo> {
        self.0.list_statements()
    }

    /// Returns before the statement has ended.
    pub fn cancel_statement(&self, id: &str) -> Result<()> {
        self.0.cancel_statement(id)
    }

    /// Refuses new writes for good, cancels open transactions, and waits for the commits in
    /// progress. `seal` and `is_empty` still work.
    pub async fn quiesce(&self) {
        let error = SequencerError::OutcomeUnknown("the gateway is ending its term".to_owned());
        self.0.lifecycle.refusal.cancel(error.clone());
        self.0.admission.cancel_all(&error);
        self.0.backlog.wait_for_pushes();
        drop(self.0.commit_gate.write().await);
    }

    /// Whether the database has no object that a user created, and so no pending append either.
    pub async fn is_empty(&self) -> Result<bool> {
        self.run_call(async {
            let mut connection = self.0.connections.acquire().await?;
            Ok(count_user_objects(&mut *connection).await? == 0)
        })
        .await
    }

    pub fn get_epoch(&self) -> Epoch {
        self.0.store.epoch()
    }

    pub fn generate_id(&self) -> u64 {
        self.0.environment.random_u64()
    }

    /// Commits `idempotency_key` without a write, unless it is committed already.
    pub async fn record_key(&self, idempotency_key: String) -> Result<()> {
        let commit = self.0.run_request(async move |state, cancellation| {
            state.record_key(&idempotency_key, &cancellation).await
        });
        self.run_confirmed("commit", commit).await.map(drop)
    }

    /// Whether `idempotency_key` is committed and has not expired.
    pub fn has_key(&self, idempotency_key: &str) -> bool {
        self.0.keys.is_committed(idempotency_key)
    }

    pub async fn begin_transaction(&self) -> Result<TransactionId> {
        self.run_call(async { self.0.begin_transaction() }).await
    }

    /// Ends the transaction, also on an error. Returns `None` if it wrote nothing.
    pub async fn commit_transaction(
        &self,
        transaction_id: TransactionId,
        idempotency_key: Option<String>,
    ) -> Result<Option<CommitSequence>> {
        let commit = self.0.run_request(async move |state, cancellation| {
            state
                .commit_transaction(transaction_id, idempotency_key.as_deref(), &cancellation)
                .await
        });
        let commit = self.run_confirmed("commit", commit);
        Ok(self
            .0
            .track_commit(transaction_id, commit)
            .await?
            .commit_sequence)
    }

    pub async fn rollback_transaction(&self, transaction_id: TransactionId) -> Result<()> {
        self.0
            .run_request(async move |state, _| {
                state.rollback_transaction(transaction_id).await;
                Ok(())
            })
            .await
    }

    /// Binds `sql` without running it. A script of several statements has empty schemas.
    pub async fn describe(&self, context: &RequestContext, sql: &str) -> Result<Description> {
        let (context, sql) = (context.clone(), sql.to_owned());
        let description = self
            .0
            .run_request(async move |state, _| state.describe(&context, sql).await)
            .await;
        self.run_call(self.0.confirm_visible_state()).await?;
        description
    }

    /// `None` if no stored table has that name. The table may change right afterwards.
    pub async fn describe_table(
        &self,
        table: &TableReference,
    ) -> Result<Option<Arc<TableDescription>>> {
        self.run_call(async {
            let description = self.0.describe_table(table).await?;
            self.0.confirm_visible_state().await?;
            Ok(description.map(|(description, _)| description))
        })
        .await
    }

    /// Runs a statement, once for each row of `parameters`, or a script. Outside a transaction its
    /// writes are durable on return.
    pub async fn execute(
        &self,
        context: &RequestContext,
        sql: &str,
        parameters: Vec<RecordBatch>,
    ) -> Result<Outcome> {
        let (owned_context, owned_sql) = (context.clone(), sql.to_owned());
        let execution = self.0.run_request(async move |state, cancellation| {
            state
                .execute_in_session(&owned_context, &owned_sql, parameters, &cancellation)
                .await
        });
        let execution = self.run_confirmed("execute", execution);
        self.0.track_request(context, sql, execution).await
    }

    /// Writes all of `batches` or none. Columns are matched by name.
    pub async fn ingest(
        &self,
        context: &RequestContext,
        target: IngestTarget,
        schema: SchemaRef,
        batches: BatchStream,
    ) -> Result<Outcome> {
        if target.is_temporary && context.session.get_scope() != SessionScope::Persistent {
            return Err(create_missing_session_error());
        }
        let prefix = target.schema.as_ref().map(|schema| format!("{schema}."));
        let description = format!("ingest into {}{}", prefix.unwrap_or_default(), target.table);
        let ingest = self.0.ingest(context, target, schema, batches);
        let ingest = Box::pin(self.run_confirmed("ingest", ingest));
        let outcome = self.0.track_request(context, &description, ingest).await?;
        if let (Some(row_count), false) = (outcome.row_count, outcome.is_duplicate) {
            metrics::counter!("pagelayer_gateway_ingested_rows_total").increment(row_count);
        }
        Ok(outcome)
    }

    /// Returns a published snapshot that holds every write acknowledged before the call.
    pub async fn seal(&self) -> Result<SnapshotRecord> {
        self.run_call(self.0.request_seal()).await
    }

    /// Returns a published snapshot that holds `commit_sequence`.
    pub async fn wait_for_snapshot(
        &self,
        commit_sequence: CommitSequence,
    ) -> Result<SnapshotRecord> {
        self.run_call(self.0.wait_for_snapshot(commit_sequence))
            .await
    }

    async fn run_call<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            result = self.0.lifecycle.failure.run(call) => result?,
            error = self.0.wait_for_full_disks() => Err(error),
        }
    }

    async fn run_confirmed(
        &self,
        call_name: &'static str,
        call: impl Future<Output = Result<Outcome>>,
    ) -> Result<Outcome> {
        let started_at = tokio::time::Instant::now();
        let result = self
            .run_call(async { self.0.confirm_reply(call.await).await })
            .await;
        metrics::histogram!("pagelayer_gateway_call_seconds", "call" => call_name)
            .record(started_at.elapsed());
        if let Some(outcome) = result.as_ref().ok().filter(|outcome| !outcome.is_duplicate) {
            activity::record_rows(
                outcome.row_count.unwrap_or(0),
                outcome.commit_sequence.is_some(),
            );
            if let Some(commit_sequence) = outcome.commit_sequence {
                (self.0.unpublished_writes).record_write(commit_sequence, Duration::ZERO);
                metrics::histogram!("pagelayer_gateway_acknowledgment_seconds")
                    .record(started_at.elapsed());
            }
        }
        result
    }
}

async fn run_expiry(state: Arc<State>) -> Result<()> {
    loop {
        tokio::time::sleep(EXPIRY_INTERVAL).await;
        state.expire_transactions().await;
        state.close_sessions(false);
        state.keys.remove_expired();
        state.remove_ended_transactions();
        metrics::gauge!("pagelayer_gateway_data_age_seconds")
            .set(state.unpublished_writes.get_age());
        metrics::gauge!("pagelayer_gateway_backlog_bytes")
            .set(state.backlog.get_size_bytes() as f64);
    }
}
