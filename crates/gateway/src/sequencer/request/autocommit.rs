//! Runs a write until it commits or fails for good: the one retry loop.

use std::borrow::Cow;
use std::ops::ControlFlow;
use std::sync::Arc;

use tokio::time::Instant;

use super::memory_retry::{MemoryRetry, plan_with_retries};
use super::settings::SavedSettings;
use super::write_path::WritePath;
use crate::engine::{ObjectType, StatementKind};
use crate::sequencer::api::Outcome;
use crate::sequencer::catalog::{Catalog, Footprint, TableSet};
use crate::sequencer::commit::CommitLog;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::load::{DEFAULT_COPY_RATIO, Loader, LongQuery, MAX_COPY_RATIO, Restartable};
use crate::sequencer::session::{ConnectionLease, Sessions};
use crate::sequencer::transaction::{
    AbortReason, EXCLUSION_TIMEOUT, Operation, Owner, Plan, SHORT_TRANSACTION_AGE, Transaction,
    Transactions, WriteRequest,
};

const MAX_ATTEMPTS: usize = 16;
/// Planning a longer script twice costs more than beginning it with unknown statements.
const MAX_PREDICTED_STATEMENT_COUNT: usize = 16;

pub struct Autocommit {
    catalog: Arc<Catalog>,
    log: Arc<CommitLog>,
    sessions: Arc<Sessions>,
    transactions: Arc<Transactions>,
    loader: Arc<Loader>,
}

impl Autocommit {
    pub fn new(
        catalog: &Arc<Catalog>,
        log: &Arc<CommitLog>,
        sessions: &Arc<Sessions>,
        transactions: &Arc<Transactions>,
        loader: &Arc<Loader>,
    ) -> Arc<Self> {
        Arc::new(Self {
            catalog: catalog.clone(),
            log: log.clone(),
            sessions: sessions.clone(),
            transactions: transactions.clone(),
            loader: loader.clone(),
        })
    }

    /// Returns the last operation's rows and the sum of the row counts, not yet confirmed. `plan` is
    /// that of the first operation.
    pub async fn run(
        &self,
        lease: &mut ConnectionLease,
        request: &WriteRequest,
        path: WritePath,
        plan: Plan,
    ) -> Result<Outcome> {
        let mut write = Write {
            autocommit: self,
            expected: self.predict_footprint(lease, request, &plan).await?,
            has_earlier_state: lease.has_state(),
            lease,
            request,
            owner: Owner::new(&self.log),
            operations: Cow::from(&request.operations),
            first_plan: Some(plan),
            attempts_left: MAX_ATTEMPTS + request.operations.len(),
            memory_retry: MemoryRetry::default(),
            long_query: None,
            saved_settings: None,
        };
        let result = write.run(path).await;
        if let Some(settings) = write.saved_settings {
            // The client may send a failed script again, and it must start from the same settings.
            if result.is_err() && settings.restore(&mut **write.lease).await.is_err() {
                (write.lease).record_commit_error(&SequencerError::SessionLost);
            }
            // The write may be committed, so this error must not replace its outcome.
            if let Err(error) = settings.discard(&mut **write.lease).await {
                tracing::warn!(%error, "cannot remove the copies of a session's variables");
            }
        }
        if let Some(long_query) = write.long_query {
            long_query.finish(&mut **write.lease).await;
        }
        result
    }

    /// Covers the operations after the first.
    async fn predict_footprint(
        &self,
        lease: &mut ConnectionLease,
        request: &WriteRequest,
        first_plan: &Plan,
    ) -> Result<Footprint> {
        let (operations, mut expected) = (&request.operations, Footprint::default());
        expected.writes_database = operations.len() > 1 && matches!(request.claim, Ok(Some(_)));
        let is_statement = |operation| matches!(operation, &Operation::Statement(_));
        if operations.len() > 1 && operations.iter().any(is_statement) {
            let prediction = self
                .predict_script(lease, operations, first_plan, &mut expected.sequences)
                .await;
            expected.has_unknown_statements = prediction.is_none();
            if let Some(footprint) = prediction {
                expected.read = footprint.get_used();
                expected.needs_checkpoint = footprint.needs_checkpoint;
            }
            return Ok(expected);
        }
        for operation in &operations[1..] {
            expected.extend(&operation.plan(lease, &self.catalog).await?.footprint);
        }
        Ok(expected)
    }

    /// What a script is likely to do, unless its own definitions may change its tables. A
    /// statement that uses another table conflicts, and the script starts again (I15).
    /// Adds the sequences of the statements that it plans to `sequences`, even if it returns `None`.
    async fn predict_script(
        &self,
        lease: &mut ConnectionLease,
        operations: &[Operation],
        first_plan: &Plan,
        sequences: &mut TableSet,
    ) -> Option<Footprint> {
        if operations.len() > MAX_PREDICTED_STATEMENT_COUNT {
            return None;
        }
        let (mut plan, mut footprint) = (first_plan.clone(), first_plan.footprint.clone());
        for operation in &operations[1..] {
            // A new view, macro or trigger hides tables. A second attempt skips values of a sequence.
            let mut objects = plan
                .analysis
                .iter()
                .flat_map(|analysis| &analysis.defined_objects);
            if plan.footprint.uses_sequences || objects.any(|(kind, _)| *kind != ObjectType::Index)
            {
                return None;
            }
            plan = operation.plan(lease, &self.catalog).await.ok()?;
            footprint.extend(&plan.footprint);
            sequences.extend(&plan.footprint.sequences);
        }
        Some(footprint)
    }
}

struct Write<'a> {
    autocommit: &'a Autocommit,
    lease: &'a mut ConnectionLease,
    /// Whether the session had temporary objects or settings before the request.
    has_earlier_state: bool,
    request: &'a WriteRequest,
    owner: Owner,
    /// Those of `request`, or the statement that reads the result of `long_query`.
    operations: Cow<'a, [Operation]>,
    first_plan: Option<Plan>,
    /// What the next transaction locks and applies before its snapshot.
    expected: Footprint,
    attempts_left: usize,
    memory_retry: MemoryRetry,
    /// Set once a seal has interrupted the statement.
    long_query: Option<LongQuery>,
    saved_settings: Option<SavedSettings>,
}

impl Write<'_> {
    async fn run(&mut self, mut path: WritePath) -> Result<Outcome> {
        loop {
            if path == WritePath::StagedLoad
                && let Some(outcome) = self.try_staged_load(DEFAULT_COPY_RATIO).await?
            {
                return Ok(outcome);
            }
            self.owner.take_abort_reason();
            path = match (self.try_transaction().await, self.owner.take_abort_reason()) {
                (Ok(ControlFlow::Continue(path)), _) => path,
                (Ok(ControlFlow::Break(outcome)), _) => return Ok(outcome),
                (
                    Err(error @ SequencerError::ResourceExhausted(_)),
                    Some(AbortReason::WalLimit),
                ) => {
                    return self.try_staged_load(MAX_COPY_RATIO).await?.ok_or(error);
                }
                (Err(error), _) => return Err(error),
            };
        }
    }

    async fn try_staged_load(&mut self, copy_ratio: u64) -> Result<Option<Outcome>> {
        self.first_plan = None;
        let (loader, query) = (&self.autocommit.loader, self.long_query.as_ref());
        let load = loader.try_staged_load(self.lease, self.request, &self.owner, query, copy_ratio);
        load.await
    }

    /// Runs one transaction. Returns its outcome, or the path of the next attempt.
    async fn try_transaction(&mut self) -> Result<ControlFlow<Outcome, WritePath>> {
        let Autocommit { log, loader, .. } = self.autocommit;
        let (mut transaction, plan) = self.begin().await?;
        let began_at = Instant::now();
        let mut candidate = None;
        if self.long_query.is_none() && !self.lease.has_state() {
            candidate = loader.prepare_long_query(&transaction, &self.operations, &plan);
        }
        let result = self.run_operations(&mut transaction, plan).await;
        let is_restartable = transaction.ticket.forbid_restart();
        let competitor_count = transaction.ticket.count_other_long_transactions();
        let is_starved = competitor_count > 0 && self.is_out_of_memory(&result);
        if let Some(candidate) = candidate
            && (self.owner.has_abort_reason(AbortReason::Restart) || is_restartable && is_starved)
        {
            return self.restart(candidate, transaction).await;
        }
        if is_starved {
            transaction.ticket.restart_long_statements();
        }
        let result = match result {
            Ok(outcome) => {
                (transaction.check_updated_inserts(&mut **self.lease).await).map(|()| outcome)
            }
            error => error,
        };
        // A retry takes all the exclusive locks that this attempt found before its snapshot.
        self.expected.extend(&transaction.footprint);
        let committed_at = Instant::now();
        let result = match result {
            Ok(outcome) => self.commit(transaction, outcome).await,
            Err(error) => (transaction.rollback(&mut **self.lease).await).and(Err(error)),
        };
        self.attempts_left -= 1;
        let is_conflict = matches!(result, Err(SequencerError::Conflict(_)));
        let mut is_retryable = is_conflict;
        if self.is_out_of_memory(&result) {
            let cancellation = &self.request.cancellation;
            is_retryable = self
                .memory_retry
                .wait_for_retry(began_at, cancellation)
                .await;
        }
        // Later attempts would wait for the same long transaction.
        let has_timed_out =
            self.expected.needs_checkpoint && committed_at.elapsed() >= EXCLUSION_TIMEOUT;
        if let Some(settings) = self.saved_settings.as_ref().filter(|_| is_retryable) {
            settings.restore(&mut **self.lease).await?;
        }
        if self.attempts_left == 0 || !is_retryable || has_timed_out {
            // `currval` may return a value that a failed statement has taken.
            if self.expected.uses_sequences && result.is_err() {
                log.log_sequences(&self.expected.sequences).await?;
            }
            return result.map(ControlFlow::Break).map_err(|error| match error {
                SequencerError::ResourceExhausted(reason) if is_starved => {
                    SequencerError::ResourceExhausted(format!(
                        "{competitor_count} long transactions share the engine's memory with this one: see `pagelayer statement list`, and cancel one or retry later; {reason}"
                    ))
                }
                error => error,
            });
        }
        metrics::counter!("pagelayer_gateway_conflict_retries_total").increment(is_conflict.into());
        // The next attempt skips no table's appends.
        self.expected.reads_unknown_rows |= is_conflict && self.expected.has_unknown_statements;
        // After repeated conflicts, or a commit that timed out on a lock, the locks come first.
        if is_conflict
            && (self.attempts_left < MAX_ATTEMPTS
                || committed_at.elapsed() >= SHORT_TRANSACTION_AGE)
        {
            self.expected.exclusive = self.expected.get_written();
        }
        Ok(ControlFlow::Continue(WritePath::Transaction))
    }

    /// A failed commit keeps its changes to temporary objects. If the request has created all of the
    /// session's state, a new connection undoes them.
    async fn commit(&mut self, mut transaction: Transaction, outcome: Outcome) -> Result<Outcome> {
        let is_disposable =
            transaction.footprint.writes_temporary_objects && !self.has_earlier_state;
        transaction.is_connection_disposable = is_disposable;
        let result = self.request.commit(transaction, self.lease, outcome).await;
        if is_disposable && result.is_err() {
            self.saved_settings = None;
            let replacement = self
                .autocommit
                .sessions
                .replace_connection(self.lease)
                .await;
            // Only these errors are retried. Any other one must keep its outcome.
            if let Err(SequencerError::Conflict(_) | SequencerError::ResourceExhausted(_)) = result
            {
                replacement.map_err(|_| SequencerError::SessionLost)?;
            }
        }
        result
    }

    /// Also true for the spill and spool space, which other statements share too.
    fn is_out_of_memory(&self, result: &Result<Outcome>) -> bool {
        matches!(result, Err(SequencerError::ResourceExhausted(_)))
            && self.request.claim.is_ok()
            && !self.owner.has_abort_reason(AbortReason::WalLimit)
            && !self.owner.has_abort_reason(AbortReason::LowSpace)
    }

    /// Rolls `transaction` back, and runs its query in a second engine.
    async fn restart(
        &mut self,
        statement: Restartable,
        transaction: Transaction,
    ) -> Result<ControlFlow<Outcome, WritePath>> {
        let cancellation = &self.request.cancellation;
        let query = match statement {
            Restartable::Select(start, statement) => {
                transaction.rollback(&mut **self.lease).await?;
                let outcome = start.run_select(&statement, cancellation).await?;
                return Ok(ControlFlow::Break(outcome));
            }
            Restartable::Write(query) => self.long_query.insert(query),
        };
        let Some(operation) = query.run(transaction, self.lease, cancellation).await? else {
            return Ok(ControlFlow::Continue(WritePath::Transaction));
        };
        (self.operations, self.expected) = (vec![operation].into(), Footprint::default());
        Ok(ControlFlow::Continue(WritePath::StagedLoad))
    }

    /// Also returns the plan of the first operation.
    async fn begin(&mut self) -> Result<(Transaction, Plan)> {
        let Autocommit {
            catalog,
            transactions,
            ..
        } = self.autocommit;
        let (lease, cancellation) = (&mut *self.lease, &self.request.cancellation);
        let check_long_query = || {
            self.long_query
                .iter()
                .try_for_each(LongQuery::check_definitions)
        };
        check_long_query()?;
        let plan = match self.first_plan.take() {
            Some(plan) => plan,
            None => plan_with_retries(&self.operations[0], lease, catalog, cancellation).await?,
        };
        self.expected.extend(&plan.footprint);
        let begin = transactions.begin(&mut **lease, &self.owner, &self.expected, cancellation);
        let mut transaction = begin.await?;
        transaction.set_retryable();
        let plan = transaction
            .plan(lease, &self.operations[0], Some(plan))
            .await;
        match check_long_query().and(plan) {
            Ok(plan) => Ok((transaction, plan)),
            Err(error) => transaction.rollback(&mut **lease).await.and(Err(error)),
        }
    }

    async fn run_operations(
        &mut self,
        transaction: &mut Transaction,
        plan: Plan,
    ) -> Result<Outcome> {
        let (lease, request) = (&mut *self.lease, self.request);
        let (mut first_plan, mut total) = (Some(plan), Outcome::default());
        for operation in self.operations.iter() {
            let plan = match first_plan.take() {
                Some(plan) => plan,
                None => transaction.plan(lease, operation, None).await?,
            };
            if plan.footprint.writes_database {
                request.claim.as_ref().map_err(Clone::clone)?;
            }
            if plan.footprint.changes_session {
                self.autocommit.sessions.bind_connection(lease)?;
            }
            if plan.get_kind() == Some(StatementKind::Session)
                && self.operations.len() > 1
                && self.saved_settings.is_none()
            {
                self.saved_settings = Some(SavedSettings::save(&mut **lease).await?);
            }
            let run = transaction.run(&mut **lease, operation, &plan, &request.cancellation);
            total.append(run.await?);
        }
        Ok(total)
    }
}
