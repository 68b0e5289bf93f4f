//! Orders the writes of one gateway term. docs/internals/write-path.md explains it.
//!
//! - I4: a write's commit sequence is the log position of the record that commits it, and it is
//!   acknowledged when the log is durable up to there. A snapshot holds exactly a prefix (`seal`),
//!   and recovery applies each acknowledged write exactly once (`append`).
//! - I5: whatever could reject an append is checked before it is logged (`append`), and its table
//!   cannot change until it is applied (`transaction`).
//! - Every other reply that derives from engine state waits until that state is durable and the
//!   epoch is confirmed.
//!
//! Each module imports only later ones of `request`, `load`, `seal`, `transaction`, `append`,
//! `commit`, `catalog`, `runtime` and `rows`.
//!
//! Dropping the future of a call cancels it, unless its commit has started.

mod activity;
mod api;
mod append;
mod cancellation;
mod catalog;
mod commit;
mod components;
mod connections;
mod dropped_indexes;
mod dropped_writes;
mod error;
mod execution;
mod load;
mod options;
mod replacement;
mod request;
mod rows;
mod runtime;
mod seal;
mod second_engines;
mod session;
mod table_copy;
mod transaction;

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::SchemaRef;
use pagelayer_core::{CommitSequence, Epoch, SnapshotRecord, TableSummary};
use pagelayer_rpc::protocol::gateway::{RestoreTable, RestoredTable};
use pagelayer_rpc::protocol::health::{DroppedIndex, StatementInfo, TermHealth};

pub use self::api::*;
use self::cancellation::Cancellation;
pub use self::catalog::Grant;
use self::commit::count_user_objects;
use self::components::Components;
pub use self::dropped_writes::get_next_generation_start;
pub use self::error::{Result, SequencerError};
pub use self::options::Options;
use self::request::{create_missing_session_error, restore_table};
pub use self::runtime::{Rejection, SequencerContext};
pub use self::second_engines::{ForkLauncher, QueryRunner, SnapshotSource};
pub use self::session::{Session, SessionScope};
pub use self::table_copy::TableCopy;
use crate::engine::{TableDescription, TableReference};

/// Its tasks run until [`Sequencer::stop`] or a failure.
#[derive(Clone)]
pub struct Sequencer(Arc<Components>);

impl Sequencer {
    /// Returns once the recovered appends are queued; they are applied in the background. A new
    /// database is sealed at once.
    pub async fn start(context: SequencerContext) -> Result<Self> {
        Ok(Self(Components::start(context).await?))
    }

    /// Fails every call in progress with `OutcomeUnknown`, and returns once no task is left.
    pub async fn stop(&self) {
        self.0.stop().await;
    }

    /// Returns the cause once the sequencer has failed or stopped. The term must then end.
    pub async fn wait_for_failure(&self) -> SequencerError {
        self.0.runtime.failure.wait().await
    }

    /// The age of the oldest unfinished apply, commit or checkpoint. Clients' statements do not count.
    pub fn get_stall_duration(&self) -> Duration {
        self.0.runtime.get_stall_duration()
    }

    pub fn get_health(&self) -> TermHealth {
        let parts = &self.0;
        TermHealth {
            serving_duration: parts.started_at.elapsed(),
            data_age: parts.unpublished_writes.get_age(),
            seal_interval: parts.runtime.seal_interval,
            are_seals_suspended: false,
            stall_duration: parts.runtime.get_stall_duration(),
            is_disk_full: parts.runtime.store.get_load().is_disk_full,
            statements: self.list_statements(),
        }
    }

    pub fn list_statements(&self) -> Vec<StatementInfo> {
        self.0.remove_ended_transactions();
        let (exclusive_locks, waits) = self.0.log.table_locks.list_claims();
        self.0.activity.list_statements(&exclusive_locks, &waits)
    }

    /// Returns before the statement has ended.
    pub fn cancel_statement(&self, id: &str) -> Result<()> {
        self.0.remove_ended_transactions();
        if let (Some(transaction_id), error) = self.0.activity.cancel_statement(id)? {
            let explicit = self.0.explicit.clone();
            drop(self.0.runtime.run_task(async move {
                explicit.cancel_transaction(transaction_id, error).await;
                Ok(())
            }));
        }
        Ok(())
    }

    /// Refuses new writes for good, cancels open transactions, and waits for the commits in
    /// progress. `seal` and `is_empty` still work.
    pub async fn quiesce(&self) {
        let error = SequencerError::OutcomeUnknown("the gateway is ending its term".to_owned());
        self.0.runtime.refusal.cancel(error.clone());
        self.0.admission.cancel_all(&error);
        self.0.backlog.wait_for_pushes();
        drop(self.0.log.order.lock_exclusively().await);
    }

    /// Whether the database has no object that a user created, and so no pending append either.
    pub async fn is_empty(&self) -> Result<bool> {
        self.run_call(async {
            let mut connection = self.0.runtime.connections.acquire().await?;
            Ok(count_user_objects(&mut *connection).await? == 0)
        })
        .await
    }

    pub fn get_epoch(&self) -> Epoch {
        self.0.runtime.store.epoch()
    }

    pub fn generate_id(&self) -> u64 {
        self.0.runtime.environment.random_u64()
    }

    /// Commits `idempotency_key` without a write, unless it is committed already.
    pub async fn record_key(&self, idempotency_key: String, lifetime: KeyLifetime) -> Result<()> {
        let commit = self.run_request(async move |parts, cancellation| {
            parts
                .explicit
                .record_key(&idempotency_key, lifetime, &cancellation)
                .await
        });
        self.run_confirmed("commit", commit).await.map(drop)
    }

    /// Whether `idempotency_key` is committed and has not expired.
    pub fn has_key(&self, idempotency_key: &str) -> bool {
        self.0.log.keys.is_committed(idempotency_key)
    }

    pub fn has_session_key(&self, key: &str) -> bool {
        self.0.log.keys.has_session_key(key)
    }

    pub fn release_session_key(&self, key: &str) {
        self.0.log.keys.release_session_key(key);
    }

    /// Keeps `idempotency_key` from expiring until the result is dropped. Fails if its commit within
    /// the last `age` may be forgotten already.
    pub fn pin_key(&self, idempotency_key: &str, age: Duration) -> Result<KeyPin> {
        self.0.log.keys.pin(idempotency_key, age)
    }

    /// Whether no request with `idempotency_key` has changed the database or `session`.
    pub async fn is_key_unused(&self, session: &Session, idempotency_key: &str) -> Result<bool> {
        self.run_call(async {
            self.0.log.keys.wait_until_unclaimed(idempotency_key).await;
            let is_used = self.has_key(idempotency_key) || session.has_key(idempotency_key);
            self.0.log.confirm_visible_state().await?;
            Ok(!is_used)
        })
        .await
    }

    /// A replaced gateway must begin none: its successor, having seen the previous transaction end,
    /// would commit the client's next ingest by itself.
    pub async fn begin_transaction(&self) -> Result<TransactionId> {
        self.run_call(async {
            self.0.runtime.store.confirm_epoch().await?;
            self.0.explicit.begin_transaction()
        })
        .await
    }

    /// Ends the transaction, also on an error. Returns `None` if it wrote nothing.
    pub async fn commit_transaction(
        &self,
        transaction_id: TransactionId,
        idempotency_key: Option<String>,
    ) -> Result<Option<CommitSequence>> {
        let commit = self.run_request(async move |parts, cancellation| {
            parts
                .explicit
                .commit_transaction(transaction_id, idempotency_key.as_deref(), &cancellation)
                .await
        });
        let commit = async |cancellation: Result<()>| {
            if let Err(error) = cancellation {
                self.0
                    .explicit
                    .cancel_transaction(transaction_id, error)
                    .await;
            }
            self.run_confirmed("commit", commit).await
        };
        Ok(self
            .0
            .activity
            .track_commit(transaction_id, commit)
            .await?
            .commit_sequence)
    }

    pub fn start_request(&self, transaction_id: TransactionId) {
        self.0.explicit.start_request(transaction_id);
    }

    pub async fn finish_request(
        &self,
        transaction_id: TransactionId,
        error: Option<SequencerError>,
    ) {
        if error.is_none() {
            return self.0.explicit.finish_request(transaction_id, None).await;
        }
        let finish = self.run_request(async move |parts, _| {
            parts.explicit.finish_request(transaction_id, error).await;
            Ok(())
        });
        // It fails only if the term has ended, and the transaction with it.
        drop(finish.await);
    }

    pub async fn rollback_transaction(&self, transaction_id: TransactionId) -> Result<()> {
        self.run_request(async move |parts, _| {
            parts.explicit.rollback_transaction(transaction_id).await;
            Ok(())
        })
        .await
    }

    /// `None` if no stored table has that name. The table may change right afterwards.
    pub async fn describe_table(
        &self,
        table: &TableReference,
    ) -> Result<Option<Arc<TableDescription>>> {
        self.run_call(async {
            let description = self.0.appender.describe_table(table).await?;
            self.0.log.confirm_visible_state().await?;
            Ok(description.map(|(description, _)| description))
        })
        .await
    }

    /// Writes all of `batches` or none. Columns are matched by name.
    pub async fn ingest(
        &self,
        context: &RequestContext,
        target: IngestTarget,
        schema: SchemaRef,
        batches: BatchStream,
    ) -> Result<Outcome> {
        self.ingest_files(context, target, schema, batches, None)
            .await
    }

    /// The outcome of the ingest that has committed the key of `context` for the same files.
    pub async fn find_loaded_files(
        &self,
        context: &RequestContext,
        target: &IngestTarget,
        file_hash: u64,
    ) -> Result<Option<Outcome>> {
        self.run_call(async {
            let result = (self.0.requests)
                .find_loaded_files(context, target, file_hash)
                .await;
            match result.transpose() {
                Some(result) => self.0.log.confirm_reply(result).await.map(Some),
                None => Ok(None),
            }
        })
        .await
    }

    /// Like [`Self::ingest`], for rows that may come from `files`.
    pub async fn ingest_files(
        &self,
        context: &RequestContext,
        target: IngestTarget,
        schema: SchemaRef,
        batches: BatchStream,
        files: Option<IngestedFiles>,
    ) -> Result<Outcome> {
        // As in SQL, a single qualifier may name a catalog.
        let qualifier = (target.catalog.iter().chain(&target.schema)).find(|name| !name.is_empty());
        let is_temporary =
            target.is_temporary || qualifier.is_some_and(|name| name.eq_ignore_ascii_case("temp"));
        if is_temporary && context.session.get_scope() != SessionScope::Persistent {
            return Err(create_missing_session_error());
        }
        let prefix = target.schema.as_ref().map(|schema| format!("{schema}."));
        let description = format!("ingest into {}{}", prefix.unwrap_or_default(), target.table);
        let ingest = self
            .0
            .requests
            .ingest(context, target, schema, batches, files);
        let ingest = Box::pin(self.run_confirmed("ingest", ingest));
        let outcome = self
            .0
            .activity
            .track_request(context, &description, ingest)
            .await?;
        if let (Some(row_count), false) = (outcome.row_count, outcome.is_duplicate) {
            metrics::counter!("pagelayer_gateway_ingested_rows_total").increment(row_count);
        }
        Ok(outcome)
    }

    pub async fn restore_table(&self, request: RestoreTable) -> Result<RestoredTable> {
        let description = format!(
            "table restore {}.{} --from {} --idempotency-key {}",
            request.schema, request.table, request.snapshot_id, request.idempotency_key
        );
        let restore = self.run_request(async move |parts, cancellation| {
            let result = restore_table(
                &parts.runtime,
                &parts.log,
                &parts.writer,
                &request,
                &cancellation,
            )
            .await;
            result.map_err(|error| match error {
                SequencerError::Invalid(reason) => SequencerError::Invalid(format!(
                    "cannot restore table {}.{} from snapshot {}: {reason}",
                    request.schema, request.table, request.snapshot_id
                )),
                error => error,
            })
        });
        let context = RequestContext::default();
        let restore = self.run_confirmed("restore_table", restore);
        let outcome = tokio::select! {
            biased;
            result = self.0.activity.track_request(&context, &description, restore) => result?,
            // A restore that outlives its command would discard the writes after the command's end.
            () = pagelayer_rpc::listener::wait_for_disconnection() => {
                return Err(SequencerError::OutcomeUnknown("the caller has disconnected".to_owned()));
            }
        };
        Ok(RestoredTable {
            row_count: outcome.row_count.unwrap_or_default(),
            commit_sequence: outcome.commit_sequence.unwrap_or_default(),
        })
    }

    /// The sizes may lag by one seal.
    pub async fn list_tables(&self) -> Result<Vec<TableSummary>> {
        let list_tables = self.run_request(async |parts, _| parts.partitions.list_tables().await);
        self.run_call(list_tables).await
    }

    pub async fn list_dropped_indexes(&self) -> Result<Vec<DroppedIndex>> {
        let list_indexes = self.run_request(async |parts, _| {
            (parts.dropped_indexes)
                .list(&parts.runtime, &parts.log)
                .await
        });
        self.run_call(list_indexes).await
    }

    pub fn get_grant(&self, context: &RequestContext) -> Grant {
        self.0.requests.get_grant(context)
    }

    /// `None` once the sequencer has stopped, because an import or a restore may then be sealing.
    pub fn get_next_cut_time(&self) -> Option<pagelayer_core::Timestamp> {
        let time = self.0.seals.get_next_cut_time();
        self.0.runtime.failure.check().is_ok().then_some(time)
    }

    pub fn get_rejection(&self) -> Option<Rejection> {
        self.0.runtime.get_rejection()
    }

    /// Returns a published snapshot that holds every write acknowledged before the call.
    pub async fn seal(&self) -> Result<SnapshotRecord> {
        self.run_call(self.0.seals.request_seal()).await
    }

    /// Returns a published snapshot that holds `commit_sequence`.
    pub async fn wait_for_snapshot(
        &self,
        commit_sequence: CommitSequence,
    ) -> Result<SnapshotRecord> {
        self.run_call(self.0.seals.wait_for_snapshot(commit_sequence))
            .await
    }

    async fn run_request<T, F>(
        &self,
        request: impl FnOnce(Arc<Components>, Cancellation) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let request = |cancellation| request(self.0.clone(), cancellation);
        self.0.runtime.run_request(request).await
    }

    async fn run_call<T>(&self, call: impl Future<Output = Result<T>>) -> Result<T> {
        tokio::select! {
            biased;
            result = self.0.runtime.failure.run(call) => result?,
            error = self.0.runtime.wait_for_full_disks() => Err(error),
        }
    }

    async fn run_confirmed(
        &self,
        call_name: &'static str,
        call: impl Future<Output = Result<Outcome>>,
    ) -> Result<Outcome> {
        let started_at = tokio::time::Instant::now();
        let result = self
            .run_call(async { self.0.log.confirm_reply(call.await).await })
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
