//! Runs a request as one transaction, and retries it after a conflict.
//!
//! Short writes to one table share a transaction. DuckDB has no savepoints, so when one of them
//! fails, the others run again without it, and it runs alone: it fails only on committed state.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::settings::SavedSettings;
use crate::engine::StatementKind;
use crate::sequencer::activity;
use crate::sequencer::api::Outcome;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::{Footprint, LockOwner, TableSet};
use crate::sequencer::commit::{KeyClaim, KeyRecord};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::load::{DEFAULT_COPY_RATIO, LongQuery, MAX_COPY_RATIO, StagingSource};
use crate::sequencer::session::{ConnectionLease, Session};
use crate::sequencer::state::State;
use crate::sequencer::transaction::{EXCLUSION_TIMEOUT, Operation, Plan, Transaction};

const MAX_ATTEMPTS: usize = 16;
const MAX_MERGED_WRITES: usize = 64;
const MAX_QUEUED_WRITES: usize = 4096;
/// A larger load has a transaction of its own.
const MAX_MERGED_LOAD_BYTES: u64 = 16 << 20;

/// Operations that commit together or not at all.
pub struct WriteRequest {
    pub operations: Vec<Operation>,
    /// The claim on the request's key, or why it must not write.
    pub claim: Result<Option<KeyClaim>>,
    pub cancellation: Cancellation,
}

/// The waiting writes, by their table and whether they take its barrier. A queue exists while its
/// task runs.
#[derive(Default)]
pub struct MergeQueues(Mutex<BTreeMap<QueueKey, VecDeque<QueuedWrite>>>);

type QueueKey = (TableSet, bool);

struct QueuedWrite {
    statement: Option<Arc<activity::Statement>>,
    request: WriteRequest,
    plan: Plan,
    reply: oneshot::Sender<Result<Outcome>>,
}

impl MergeQueues {
    pub fn clear(&self) {
        self.0.lock().clear();
    }
}

impl State {
    /// Returns the last operation's rows and the sum of the row counts, not yet confirmed.
    pub async fn run_autocommit(
        self: &Arc<Self>,
        session: &Session,
        request: WriteRequest,
    ) -> Result<Outcome> {
        let mut lease = request
            .cancellation
            .run(self.lease_connection(session))
            .await??;
        let result = match request.operations[0].plan(&mut lease, &self.catalog).await {
            Ok(plan) if !lease.has_state() && is_mergeable(&request, &plan) => {
                self.release_connection(lease);
                return self.enqueue_write(request, plan).await;
            }
            Ok(plan) => {
                self.run_with_retries(&mut lease, &request, Some(plan))
                    .await
            }
            Err(error) => Err(error),
        };
        self.release_connection(lease);
        result
    }

    async fn run_with_retries(
        self: &Arc<Self>,
        lease: &mut ConnectionLease,
        request: &WriteRequest,
        first_plan: Option<Plan>,
    ) -> Result<Outcome> {
        let (owner, mut long_query) = (self.locks.create_owner(), None);
        let mut saved_settings = None;
        let mut result = self
            .run_attempts(
                lease,
                request,
                owner,
                first_plan,
                &mut long_query,
                &mut saved_settings,
            )
            .await;
        if let Some(settings) = saved_settings {
            settings.discard(&mut **lease).await?;
        }
        if result
            .as_ref()
            .is_err_and(|error| *error == self.create_wal_limit_error())
        {
            let staged =
                self.try_staged_load(lease, request, owner, long_query.as_ref(), MAX_COPY_RATIO);
            result = staged.await.transpose().unwrap_or(result);
        }
        if let Some(long_query) = long_query {
            long_query.finish(lease).await;
        }
        result
    }

    /// Sets `long_query` if a seal interrupts the statement.
    async fn run_attempts(
        self: &Arc<Self>,
        lease: &mut ConnectionLease,
        request: &WriteRequest,
        owner: LockOwner,
        mut first_plan: Option<Plan>,
        long_query: &mut Option<LongQuery>,
        saved_settings: &mut Option<SavedSettings>,
    ) -> Result<Outcome> {
        let (mut operations, cancellation) =
            (Cow::from(&request.operations), &request.cancellation);
        let mut expected = Footprint::default();
        if operations.len() > 1 {
            // Later operations can be planned only after the earlier ones have run.
            let is_statement = |operation| matches!(operation, &Operation::Statement(_));
            expected.read.is_all = operations.iter().any(is_statement);
            expected.writes_database = matches!(request.claim, Ok(Some(_)));
        }
        if !expected.read.is_all {
            for operation in &operations[1..] {
                expected.extend(&operation.plan(lease, &self.catalog).await?.footprint);
            }
        }
        let mut attempts_left = MAX_ATTEMPTS + operations.len();
        if StagingSource::from_loads(self, &request.operations).is_some() {
            let staged = self.try_staged_load(lease, request, owner, None, DEFAULT_COPY_RATIO);
            if let Some(outcome) = staged.await? {
                return Ok(outcome);
            }
            first_plan = None;
        }
        loop {
            let check_long_query = || {
                long_query
                    .iter()
                    .try_for_each(|query| query.check_definitions(self))
            };
            check_long_query()?;
            let plan = match first_plan.take() {
                Some(plan) => plan,
                None => operations[0].plan(lease, &self.catalog).await?,
            };
            expected.extend(&plan.footprint);
            let mut transaction =
                Transaction::begin(self, &mut **lease, owner, &expected, cancellation).await?;
            let plan = transaction.plan(lease, &operations[0], Some(plan)).await;
            let plan = match check_long_query().and(plan) {
                Ok(plan) => plan,
                Err(error) => return transaction.rollback(&mut **lease).await.and(Err(error)),
            };
            let candidate = (long_query.is_none() && !lease.has_state())
                .then(|| LongQuery::prepare(self, &transaction, &operations, &plan));
            let result = self
                .run_operations(
                    &mut transaction,
                    lease,
                    request,
                    &operations,
                    plan,
                    saved_settings,
                )
                .await;
            if let Some(Some(candidate)) = candidate {
                transaction.ticket.set_restartable(false);
                if transaction.ticket.must_restart() {
                    let query = long_query.insert(candidate);
                    let Some(operation) = query.run(self, transaction, lease, cancellation).await?
                    else {
                        continue;
                    };
                    let staged = self.try_staged_load(
                        lease,
                        request,
                        owner,
                        Some(query),
                        DEFAULT_COPY_RATIO,
                    );
                    if let Some(outcome) = staged.await? {
                        return Ok(outcome);
                    }
                    (operations, expected) = (vec![operation].into(), Footprint::default());
                    continue;
                }
            }
            // A retry takes all the barriers that this attempt found before its snapshot.
            expected.extend(&transaction.footprint);
            let committed_at = tokio::time::Instant::now();
            let result = match result {
                Ok(outcome) => commit_request(transaction, lease, request, outcome).await,
                Err(error) => transaction.rollback(&mut **lease).await.and(Err(error)),
            };
            attempts_left -= 1;
            let is_retryable = matches!(result, Err(SequencerError::Conflict(_)));
            // Later attempts would wait for the same long transaction.
            let has_timed_out =
                expected.needs_checkpoint && committed_at.elapsed() >= EXCLUSION_TIMEOUT;
            if let Some(settings) = saved_settings.as_ref().filter(|_| is_retryable) {
                settings.restore(&mut **lease).await?;
            }
            if attempts_left == 0 || !is_retryable || has_timed_out {
                // `currval` may return a value that a failed statement has taken.
                if expected.uses_sequences && result.is_err() {
                    self.log_sequences().await?;
                }
                return result;
            }
            metrics::counter!("pagelayer_gateway_conflict_retries_total").increment(1);
            if attempts_left < MAX_ATTEMPTS {
                expected.barrier = expected.get_written();
            }
        }
    }

    async fn run_operations(
        &self,
        transaction: &mut Transaction,
        lease: &mut ConnectionLease,
        request: &WriteRequest,
        operations: &[Operation],
        first_plan: Plan,
        saved_settings: &mut Option<SavedSettings>,
    ) -> Result<Outcome> {
        let mut first_plan = Some(first_plan);
        let mut total = Outcome::default();
        for operation in operations {
            let plan = match first_plan.take() {
                Some(plan) => plan,
                None => transaction.plan(lease, operation, None).await?,
            };
            if plan.footprint.writes_database {
                request.claim.as_ref().map_err(Clone::clone)?;
            }
            if plan.footprint.changes_session {
                self.bind_connection(lease)?;
            }
            if plan.get_kind() == Some(StatementKind::Session)
                && operations.len() > 1
                && saved_settings.is_none()
            {
                *saved_settings = Some(SavedSettings::save(&mut **lease).await?);
            }
            let outcome = transaction
                .run(&mut **lease, operation, &plan, &request.cancellation)
                .await?;
            total.append(outcome);
        }
        Ok(total)
    }

    async fn enqueue_write(self: &Arc<Self>, request: WriteRequest, plan: Plan) -> Result<Outcome> {
        let queue_key = (
            plan.footprint.get_written(),
            !plan.footprint.barrier.is_empty(),
        );
        let (reply, receiver) = oneshot::channel();
        {
            let mut queues = self.merge_queues.0.lock();
            let queue = queues.entry(queue_key.clone()).or_insert_with(|| {
                drop(self.run_task(self.clone().run_queue(queue_key.clone())));
                VecDeque::new()
            });
            if queue.len() >= MAX_QUEUED_WRITES {
                return Err(SequencerError::ResourceExhausted(format!(
                    "{MAX_QUEUED_WRITES} writes are waiting for {}, which is the limit",
                    queue_key.0
                )));
            }
            activity::record_queue(&queue_key.0);
            queue.push_back(QueuedWrite {
                statement: activity::get_current_statement(),
                request,
                plan,
                reply,
            });
        }
        let reply = receiver.await;
        activity::record_queue(&TableSet::default());
        reply.map_err(|_| SequencerError::OutcomeUnknown("the sequencer stopped".to_owned()))?
    }

    async fn run_queue(self: Arc<Self>, queue_key: QueueKey) -> Result<()> {
        loop {
            self.admission.wait_until_available().await;
            let writes = {
                let mut queues = self.merge_queues.0.lock();
                match queues.get_mut(&queue_key).filter(|queue| !queue.is_empty()) {
                    Some(queue) => queue.drain(..queue.len().min(MAX_MERGED_WRITES)).collect(),
                    None => {
                        queues.remove(&queue_key);
                        return Ok(());
                    }
                }
            };
            // The groups that remain, last first.
            let mut groups: Vec<Vec<QueuedWrite>> = vec![writes];
            while let Some(group) = groups.pop() {
                let run = activity::run_as(group[0].statement.clone(), self.run_group(group));
                groups.extend(run.await.into_iter().rev());
            }
        }
    }

    /// Replies to the writes, or returns them as smaller groups to run in order.
    async fn run_group(self: &Arc<Self>, mut writes: Vec<QueuedWrite>) -> Vec<Vec<QueuedWrite>> {
        let session = Session::default();
        let mut lease = match self.lease_connection(&session).await {
            Ok(lease) => lease,
            Err(error) => {
                writes
                    .into_iter()
                    .for_each(|write| drop(write.reply.send(Err(error.clone()))));
                return Vec::new();
            }
        };
        let mut groups = Vec::new();
        if writes.len() == 1 {
            let QueuedWrite {
                request,
                plan,
                reply,
                ..
            } = writes.remove(0);
            let result = self
                .run_with_retries(&mut lease, &request, Some(plan))
                .await;
            drop(reply.send(result));
        } else {
            match self.run_merged(&mut lease, &writes).await {
                Ok(outcomes) => {
                    metrics::counter!("pagelayer_gateway_merged_writes_total")
                        .increment(writes.len() as u64);
                    for (write, outcome) in writes.into_iter().zip(outcomes) {
                        drop(write.reply.send(Ok(outcome)));
                    }
                }
                Err(Some(failed_index)) => {
                    let later_writes = writes.split_off(failed_index + 1);
                    let failed_write = writes.split_off(failed_index);
                    groups = vec![writes, failed_write, later_writes];
                    groups.retain(|group| !group.is_empty());
                }
                Err(None) => groups = writes.into_iter().map(|write| vec![write]).collect(),
            }
        }
        self.release_connection(lease);
        groups
    }

    /// The error is the index of the write that failed, if it is known.
    async fn run_merged(
        self: &Arc<Self>,
        lease: &mut ConnectionLease,
        writes: &[QueuedWrite],
    ) -> Result<Vec<Outcome>, Option<usize>> {
        let uncancelled = Cancellation::default();
        let mut expected = Footprint::default();
        for write in writes {
            expected.extend(&write.plan.footprint);
        }
        let owner = self.locks.create_owner();
        let transaction = Transaction::begin(self, &mut **lease, owner, &expected, &uncancelled);
        let mut transaction = transaction.await.map_err(|_| None)?;
        let mut outcomes = Vec::new();
        let mut keys = Vec::new();
        for QueuedWrite { request, plan, .. } in writes {
            let operation = &request.operations[0];
            let plan = transaction.plan(lease, operation, Some(plan.clone())).await;
            let Some(plan) = plan.ok().filter(|plan| is_mergeable(request, plan)) else {
                break;
            };
            let result = transaction
                .run(&mut **lease, operation, &plan, &request.cancellation)
                .await;
            let Ok(outcome) = result else { break };
            keys.extend(request.create_key_record(&outcome));
            outcomes.push(outcome);
        }
        let connection = &mut **lease;
        let failed_index = (outcomes.len() < writes.len()).then_some(outcomes.len());
        let is_cancelled = |write: &QueuedWrite| write.request.cancellation.check().is_err();
        if let Some(index) = failed_index.or_else(|| writes.iter().position(is_cancelled)) {
            transaction.rollback(connection).await.map_err(|_| None)?;
            return Err(Some(index));
        }
        // After an unknown outcome the sequencer has failed, so nothing runs twice.
        let commit_sequence = transaction
            .commit(connection, keys, &uncancelled)
            .await
            .map_err(|_| None)?;
        for outcome in &mut outcomes {
            outcome.commit_sequence = commit_sequence;
        }
        Ok(outcomes)
    }
}

impl WriteRequest {
    fn create_key_record(&self, outcome: &Outcome) -> Option<KeyRecord> {
        let claim = self.claim.as_ref().ok()?.as_ref()?;
        Some(claim.create_record(outcome.row_count.unwrap_or(0)))
    }
}

pub async fn commit_request(
    transaction: Transaction,
    lease: &mut ConnectionLease,
    request: &WriteRequest,
    mut outcome: Outcome,
) -> Result<Outcome> {
    let keys = Vec::from_iter(request.create_key_record(&outcome));
    outcome.commit_sequence = transaction
        .commit(&mut **lease, keys, &request.cancellation)
        .await?;
    Ok(outcome)
}

/// Whether the request is one write to one table that delays no write but those it would anyway.
fn is_mergeable(request: &WriteRequest, plan: &Plan) -> bool {
    let footprint = &plan.footprint;
    let written = footprint.get_written();
    let is_short = match request.operations.as_slice() {
        [Operation::Load(load)] => load.rows.size_bytes() <= MAX_MERGED_LOAD_BYTES,
        // An INSERT without parameters may generate any number of rows.
        [Operation::Statement(statement)] => {
            plan.get_kind() == Some(StatementKind::Modify) || !statement.parameters.is_empty()
        }
        _ => false,
    };
    is_short
        && request.claim.is_ok()
        && written.names.len() == 1
        && !written.is_all
        && footprint.read.is_subset(&written)
        && !footprint.changes_catalog
        && !footprint.changes_session
}
