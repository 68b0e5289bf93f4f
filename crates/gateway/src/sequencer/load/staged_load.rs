//! Commits a large load without a long transaction, which would block checkpoints
//! (journal/staged-loads.md).
//!
//! - Short steps fill a staging table. Each holds the commit lock, so none spans a checkpoint. They
//!   change no user's table, so recovery may keep or lose them.
//! - One ordinary transaction, under the target's exclusive lock, attaches the staging table. It
//!   has the commit sequence and the idempotency key.
//! - A plain table is replaced, so the staging table gets its rows too. The copied rows are a prefix
//!   of the table for as long as it only gains rows: any other write starts the load again.

use std::sync::Arc;

use tokio::time::Instant;

use super::long_query::{LongQuery, QueryStart, Restartable};
use super::source::{StagingSource, StagingTarget};
use super::staging_tables::StagingTables;
use crate::engine::{EngineResult, StagingCommand, TableName};
use crate::sequencer::activity::track_wait;
use crate::sequencer::api::Outcome;
use crate::sequencer::append::Backlog;
use crate::sequencer::catalog::{Catalog, Footprint, TableSet, WriteTime};
use crate::sequencer::commit::{CommitLog, LockMode};
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::rows::{ROW_GROUP_ROWS, compute_step_rows};
use crate::sequencer::runtime::Runtime;
use crate::sequencer::seal::Seals;
use crate::sequencer::session::ConnectionLease;
use crate::sequencer::transaction::{
    Operation, Owner, Plan, Statement, Transaction, Transactions, WriteRequest,
    get_loads_of_one_table,
};
use crate::volume::store::Pending;

/// The most rows that are copied from a plain table for each row of the load.
pub const DEFAULT_COPY_RATIO: u64 = 1;
/// The same, once the WAL limit has cancelled the load's single transaction.
pub const MAX_COPY_RATIO: u64 = 10;
const MAX_ATTEMPTS: usize = 3;
/// The most rounds in which the rows that a plain table gained are copied outside its exclusive
/// lock.
const MAX_CATCH_UP_ROUNDS: usize = 4;

pub struct Loader {
    runtime: Arc<Runtime>,
    catalog: Arc<Catalog>,
    log: Arc<CommitLog>,
    backlog: Arc<Backlog>,
    transactions: Arc<Transactions>,
    seals: Arc<Seals>,
    staging_tables: Arc<StagingTables>,
}

impl Loader {
    pub fn new(
        runtime: &Arc<Runtime>,
        catalog: &Arc<Catalog>,
        log: &Arc<CommitLog>,
        backlog: &Arc<Backlog>,
        transactions: &Arc<Transactions>,
        seals: &Arc<Seals>,
        staging_tables: &Arc<StagingTables>,
    ) -> Arc<Self> {
        Arc::new(Self {
            runtime: runtime.clone(),
            catalog: catalog.clone(),
            log: log.clone(),
            backlog: backlog.clone(),
            transactions: transactions.clone(),
            seals: seals.clone(),
            staging_tables: staging_tables.clone(),
        })
    }

    pub fn prepare_long_query(
        &self,
        transaction: &Transaction,
        operations: &[Operation],
        plan: &Plan,
    ) -> Option<Restartable> {
        let start = self.create_query_start();
        Restartable::prepare(start, &self.catalog, transaction, operations, plan)
    }

    /// For the first statement of an explicit transaction, whose connection has no state.
    pub fn prepare_long_write(
        &self,
        transaction: &Transaction,
        statement: &Statement,
        plan: &Plan,
    ) -> Option<LongQuery> {
        let start = self.create_query_start();
        Restartable::prepare_write(start, &self.catalog, transaction, statement, plan)
    }

    fn create_query_start(&self) -> QueryStart {
        QueryStart {
            runtime: self.runtime.clone(),
            seals: self.seals.clone(),
            last_commit_sequence: self.log.get_last_commit_sequence(),
        }
    }

    /// Writes the result of `long_query`, or else the loads of `request`. Returns `None` if that had
    /// no effect, because the write is small or its table does not allow staging.
    pub async fn try_staged_load(
        &self,
        lease: &mut ConnectionLease,
        request: &WriteRequest,
        owner: &Owner,
        long_query: Option<&LongQuery>,
        copy_ratio: u64,
    ) -> Result<Option<Outcome>> {
        let threshold = self.runtime.options.staging_threshold.as_u64();
        let source = match long_query {
            Some(query) => StagingSource::from_query(&self.runtime, lease, query).await?,
            None => get_loads_of_one_table(&request.operations)
                .filter(|loads| {
                    loads.iter().map(|load| load.rows.size_bytes()).sum::<u64>() > threshold
                })
                .map(StagingSource::Loads),
        };
        let Some(source) = source else {
            return Ok(None);
        };
        let _retention = self.catalog.retain_change_times();
        for _ in 0..MAX_ATTEMPTS {
            let Some(StagingTarget { table, .. }) =
                source.find_target(&self.catalog, lease).await?
            else {
                return Ok(None);
            };
            // Concurrent loads into a plain table would make each other start again. The holder
            // of an exclusive lock must not wait for a load that needs it.
            let is_exclusive = !long_query.is_some_and(LongQuery::holds_exclusive_lock);
            let staging = self.staging_tables.reserve(&table, is_exclusive);
            let staging = track_wait(request.cancellation.run(staging)).await?;
            // The previous load may have created the table.
            let planned_at = self.catalog.get_time();
            let target = source.find_target(&self.catalog, lease).await?;
            let Some(target) = target.filter(|target| target.table == table) else {
                return Ok(None);
            };
            let mut load = StagedLoad {
                loader: self,
                request,
                owner,
                source: &source,
                tables: TableSet::from_name(&target.table),
                target,
                staging: staging.name.clone(),
                max_initial_row_count: source.count_rows() * copy_ratio,
                planned_at,
                prefix_counted_at: None,
                copied_row_count: 0,
                upload: None,
            };
            match load.run(lease).await {
                Ok(Some(outcome)) => return Ok(Some(outcome)),
                Err(error @ SequencerError::OutcomeUnknown(_)) => return Err(error),
                Err(SequencerError::Conflict(_)) => {}
                _ if load.may_be_redefined() || load.check_copied_rows().is_err() => {}
                result => return result.map_err(|error| load.hide_staging_name(error)),
            }
            request.cancellation.check()?;
            metrics::counter!("pagelayer_gateway_conflict_retries_total").increment(1);
        }
        Ok(None)
    }
}

struct StagedLoad<'a> {
    loader: &'a Loader,
    request: &'a WriteRequest,
    owner: &'a Owner,
    source: &'a StagingSource<'a>,
    target: StagingTarget,
    tables: TableSet,
    staging: TableName,
    /// A plain table with more rows is not copied.
    max_initial_row_count: u64,
    planned_at: WriteTime,
    /// When the target first had rows that the staging table needs.
    prefix_counted_at: Option<WriteTime>,
    copied_row_count: u64,
    /// The blocks of the previous step.
    upload: Option<Pending<()>>,
}

impl StagedLoad<'_> {
    async fn run(&mut self, lease: &mut ConnectionLease) -> Result<Option<Outcome>> {
        let is_append = self.target.creation.is_none();
        if !is_append {
            self.create_new_table(lease).await?;
        } else if !self.create_copy_of_target(lease).await? {
            return Ok(None);
        } else if let StagingSource::Loads(loads) = self.source
            && loads[0].expected_schema.is_some()
            && let Some(target) = lease
                .describe_table(&self.target.table.to_reference())
                .await?
            && loads[0].check_column_types(&target).is_err()
        {
            // The single transaction reports it. `Attach` refuses a later change of the target.
            return Ok(None);
        }
        self.write_source_rows(lease).await?;
        for _ in 0..MAX_CATCH_UP_ROUNDS * usize::from(is_append) {
            match self.count_target_rows(lease, ROW_GROUP_ROWS).await? {
                Some(row_count) if row_count < self.copied_row_count + ROW_GROUP_ROWS => break,
                Some(row_count) if self.copy_target_rows(lease, row_count).await? => {}
                _ => return Ok(None),
            }
        }
        self.wait_for_upload().await?;
        self.loader
            .runtime
            .crash_point("staging.before_attach")
            .await;
        // A conflict, or a cancellation at the WAL limit, leaves the staging table as it was.
        for _ in 1..MAX_ATTEMPTS {
            match self.commit(lease).await {
                Err(SequencerError::Conflict(_) | SequencerError::ResourceExhausted(_)) => {}
                result => return result,
            }
        }
        self.commit(lease).await
    }

    /// Also true after DDL without an effect, or whose tables are unknown.
    fn may_be_redefined(&self) -> bool {
        !self.target.replaces_table
            && (self.loader.catalog).is_redefined_since(&self.tables, self.planned_at)
    }

    /// Fails if the copied rows may no longer be the first rows of the target.
    fn check_copied_rows(&self) -> Result<()> {
        let is_modified = |time| self.loader.catalog.is_modified_since(&self.tables, time);
        match self.prefix_counted_at {
            Some(time) if is_modified(time) || self.may_be_redefined() => {
                Err(self.create_conflict())
            }
            _ => Ok(()),
        }
    }

    /// Fails unless a new table is still missing, and any other has no rows that need a copy.
    /// `Attach` compares the definitions.
    async fn check_redefined_target(&mut self, lease: &mut ConnectionLease) -> Result<()> {
        let table = self.target.table.clone();
        let is_unchanged = match self.target.creation {
            Some(_) => lease.describe_table(&table.to_reference()).await?.is_none(),
            None => {
                lease
                    .run_staging_command(StagingCommand::CountRows { table }, None)
                    .await?
                    == Some(0)
            }
        };
        is_unchanged
            .then_some(())
            .ok_or_else(|| self.create_conflict())
    }

    fn create_conflict(&self) -> SequencerError {
        SequencerError::Conflict(format!(
            "{} was changed while a load into it was staged",
            self.tables
        ))
    }

    fn hide_staging_name(&self, error: SequencerError) -> SequencerError {
        match error {
            SequencerError::Invalid(message) => SequencerError::Invalid(
                message.replace(&self.staging.name, &self.target.table.name),
            ),
            error => error,
        }
    }

    /// Runs one engine call that commits by itself, while the previous step's blocks upload.
    async fn run_step<T>(&mut self, call: impl Future<Output = EngineResult<T>>) -> Result<T> {
        let (loader, cancellation) = (self.loader, &self.request.cancellation);
        let lock = loader
            .staging_tables
            .lock_all(self.owner.lock_owner, LockMode::Insert);
        let lock = track_wait(cancellation.run(lock)).await?;
        let guard = track_wait(cancellation.run(loader.log.order.lock_shared())).await?;
        loader.runtime.check_writable()?;
        loader.runtime.check_space()?;
        self.check_copied_rows()?;
        let step = loader.runtime.start_engine_step();
        let value = call.await?;
        drop((step, guard, lock));
        let upload = loader.log.log_files().await?;
        self.wait_for_upload().await?;
        self.upload = Some(upload);
        loader.runtime.crash_point("staging.after_step").await;
        Ok(value)
    }

    async fn wait_for_upload(&mut self) -> Result<()> {
        if let Some(upload) = self.upload.take() {
            self.request.cancellation.run(upload).await??;
        }
        Ok(())
    }

    async fn create_new_table(&mut self, lease: &mut ConnectionLease) -> Result<()> {
        match self.source {
            StagingSource::Loads(loads) => {
                let command = StagingCommand::CreateFromSchema {
                    staging: self.staging.clone(),
                };
                let schema = Some(loads[0].rows.get_table_schema());
                self.run_step(lease.run_staging_command(command, schema))
                    .await
                    .map(drop)
            }
            StagingSource::Query { query, target, .. } => {
                let (staging, result) = (self.staging.to_sql(), query.get_result().0);
                let sql = format!(
                    "CREATE TABLE {staging} {} FROM {result} LIMIT 0",
                    target.clauses
                );
                self.run_step(lease.execute_trusted(&sql, None))
                    .await
                    .map(drop)
            }
        }
    }

    /// Returns false if the target cannot be copied, or has too many rows.
    async fn create_copy_of_target(&mut self, lease: &mut ConnectionLease) -> Result<bool> {
        let row_count = self.count_target_rows(lease, 1).await?;
        let Some(row_count) = row_count.filter(|count| *count <= self.max_initial_row_count) else {
            return Ok(false);
        };
        let command = StagingCommand::CreateLike {
            table: self.target.table.clone(),
            staging: self.staging.clone(),
        };
        match self
            .run_step(lease.run_staging_command(command, None))
            .await
        {
            Ok(Some(_)) => self.copy_target_rows(lease, row_count).await,
            // DuckDB cannot parse every definition that it prints.
            Ok(None) | Err(SequencerError::Invalid(_)) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Counts the rows of every acknowledged write. The caller copies them if there are at least
    /// `min_row_count`.
    async fn count_target_rows(
        &mut self,
        lease: &mut ConnectionLease,
        min_row_count: u64,
    ) -> Result<Option<u64>> {
        let transaction = self.begin_transaction(lease).await?;
        // A rewrite of the counted rows could move them behind a concurrent insert.
        self.loader.backlog.forget_tails(&self.tables);
        let command = StagingCommand::CountRows {
            table: self.target.table.clone(),
        };
        let row_count = lease.run_staging_command(command, None).await;
        if row_count
            .as_ref()
            .is_ok_and(|count| *count >= Some(min_row_count))
        {
            self.prefix_counted_at
                .get_or_insert(transaction.snapshot_time);
        }
        transaction.rollback(&mut **lease).await?;
        Ok(row_count?)
    }

    /// Returns whether the staging table then has the target's first `row_count` rows.
    async fn copy_target_rows(
        &mut self,
        lease: &mut ConnectionLease,
        row_count: u64,
    ) -> Result<bool> {
        let mut step_rows = ROW_GROUP_ROWS;
        while self.copied_row_count < row_count {
            let end = row_count.min(self.copied_row_count + step_rows);
            let command = StagingCommand::CopyRows {
                table: self.target.table.clone(),
                staging: self.staging.clone(),
                positions: self.copied_row_count..end,
            };
            let call = resize_step(&mut step_rows, lease.run_staging_command(command, None));
            if self.run_step(call).await?.is_none() {
                return Ok(false);
            }
            self.copied_row_count = end;
        }
        Ok(true)
    }

    async fn write_source_rows(&mut self, lease: &mut ConnectionLease) -> Result<()> {
        let (loader, staging) = (self.loader, self.staging.clone());
        match self.source {
            StagingSource::Loads(loads) => {
                for load in loads {
                    let max_bytes = loader.runtime.options.staging_threshold.as_u64() as usize;
                    let mut calls = (loader.runtime.row_group_writer)
                        .split_into_calls(load.rows.read_chunks(), max_bytes);
                    calls.max_row_count = ROW_GROUP_ROWS;
                    while let Some(batches) = calls.take_rows(0).await? {
                        let call = lease.append(&staging, batches);
                        self.run_step(resize_step(&mut calls.max_row_count, call))
                            .await?;
                    }
                }
            }
            StagingSource::Query {
                query,
                target,
                row_count,
            } => {
                let clauses = if self.target.creation.is_some() {
                    ""
                } else {
                    &target.clauses
                };
                let (mut start, mut step_rows) = (0, ROW_GROUP_ROWS);
                while start < *row_count {
                    let sql = format!(
                        "INSERT INTO {} {clauses} SELECT * FROM {} WHERE rowid >= {start} AND rowid < {}",
                        staging.to_sql(),
                        query.get_result().0,
                        start + step_rows
                    );
                    start += step_rows;
                    self.run_step(resize_step(
                        &mut step_rows,
                        lease.execute_trusted(&sql, None),
                    ))
                    .await?;
                }
            }
        }
        Ok(())
    }

    /// Takes the target's exclusive lock, and applies its pending appends.
    async fn begin_transaction(&mut self, lease: &mut ConnectionLease) -> Result<Transaction> {
        let footprint = Footprint {
            read: self.target.read_tables.clone(),
            exclusive: self.tables.clone(),
            swapped: self.tables.clone(),
            changes_catalog: true,
            writes_database: true,
            ..Footprint::default()
        };
        let cancellation = &self.request.cancellation;
        let transaction =
            self.loader
                .transactions
                .begin(&mut **lease, self.owner, &footprint, cancellation);
        let mut transaction = transaction.await?;
        transaction.footprint = footprint;
        Ok(transaction)
    }

    async fn commit(&mut self, lease: &mut ConnectionLease) -> Result<Option<Outcome>> {
        let mut transaction = self.begin_transaction(lease).await?;
        let row_count = self.source.count_rows();
        let result = self.attach(&mut transaction, lease).await;
        if result != Ok(Some(row_count)) {
            transaction.rollback(&mut **lease).await?;
            tracing::info!(?result, row_count, table = %self.target.table, "cannot attach a staged load");
            return result.map(|_| None);
        }
        let outcome = Outcome {
            row_count: Some(row_count),
            ..Outcome::default()
        };
        let outcome = self.request.commit(transaction, lease, outcome).await?;
        metrics::counter!("pagelayer_gateway_staged_loads_total").increment(1);
        self.loader
            .runtime
            .crash_point("staging.after_attach")
            .await;
        Ok(Some(outcome))
    }

    /// Returns the number of rows that the target gains.
    async fn attach(
        &mut self,
        transaction: &mut Transaction,
        lease: &mut ConnectionLease,
    ) -> Result<Option<u64>> {
        self.check_copied_rows()?;
        if self.may_be_redefined() {
            self.check_redefined_target(lease).await?;
        }
        if let Some(query) = self.source.get_query() {
            query.check_definitions()?;
        }
        if let Some(operation) = &self.target.creation {
            // The empty table has the name's spelling, and its errors are those of the whole write.
            let plan = transaction.plan(lease, operation, None).await?;
            let cancellation = &self.request.cancellation;
            transaction
                .run(&mut **lease, operation, &plan, cancellation)
                .await?;
        }
        let command = StagingCommand::Attach {
            table: self.target.table.clone(),
            staging: self.staging.clone(),
            copied_row_count: self.copied_row_count,
        };
        Ok(lease.run_staging_command(command, None).await?)
    }
}

/// Runs `call`, which writes `step_rows` rows, and sets that count for the next step.
async fn resize_step<T>(step_rows: &mut u64, call: impl Future<Output = T>) -> T {
    let started_at = Instant::now();
    let value = call.await;
    *step_rows = compute_step_rows(*step_rows, started_at.elapsed());
    value
}
