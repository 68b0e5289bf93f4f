//! Moves a long `SELECT`, or the query of a long `CREATE TABLE AS` or `INSERT ... SELECT`, out of the
//! engine, where its transaction would block checkpoints and take the memory of other statements.
//!
//! The statement starts in the engine. The first seal that meets it cancels it, and its query
//! starts again in a second engine, on that seal's snapshot or a later one. A write then
//! runs once more, and reads the stored result instead. A `SELECT` streams from the second engine.
//!
//! - The snapshot holds every write that was acknowledged before the statement began.
//! - The statement's exclusive locks are never released in between, so that its result overwrites no
//!   newer write.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::{CommitSequence, SnapshotSelector};

use crate::engine::{
    EngineConnection, QueryResult, RESULT_TABLE, SourceQuery, StatementKind, quote_string,
};
use crate::sequencer::activity::track_wait;
use crate::sequencer::api::Outcome;
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::{Catalog, ChangeTimeRetention, Grant, TableSet, WriteTime};
use crate::sequencer::commit::TableLock;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;
use crate::sequencer::seal::Seals;
use crate::sequencer::second_engines::{QueryRunner, SnapshotSource};
use crate::sequencer::session::ConnectionLease;
use crate::sequencer::transaction::{Operation, Plan, Statement, Transaction};

/// A restart loses the work done, and waits for a seal. A shorter `SELECT` costs the seal one fork at most.
const SELECT_RESTART_AGE: Duration = Duration::from_secs(10);

/// A statement that can start again outside the engine.
pub enum Restartable {
    Select(QueryStart, Statement),
    Write(LongQuery),
}

impl Restartable {
    /// Call it once `transaction` has begun. Lets a seal cancel it, unless it returns `None`.
    pub fn prepare(
        start: QueryStart,
        catalog: &Arc<Catalog>,
        transaction: &Transaction,
        operations: &[Operation],
        plan: &Plan,
    ) -> Option<Self> {
        let ([Operation::Statement(statement)], Some(analysis)) = (operations, &plan.analysis)
        else {
            return None;
        };
        if start.runtime.query_runner.is_none()
            || analysis.uses_temporary_objects
            || analysis.uses_sequences
            || analysis.uses_connection_state
        {
            return None;
        }
        // The catalog's table functions describe the engine that runs them.
        if plan.is_read_only() && !analysis.reads_unknown_tables {
            transaction.ticket.allow_restart(SELECT_RESTART_AGE);
            return Some(Self::Select(start, statement.clone()));
        }
        (analysis.writes_database)
            .then(|| Self::prepare_write(start, catalog, transaction, statement, plan))?
            .map(Self::Write)
    }

    /// As [`Self::prepare`], for a write that may also create a temporary table. Its connection must
    /// have no state.
    pub fn prepare_write(
        start: QueryStart,
        catalog: &Arc<Catalog>,
        transaction: &Transaction,
        statement: &Statement,
        plan: &Plan,
    ) -> Option<LongQuery> {
        let analysis = plan.analysis.as_ref()?;
        let query = analysis.source_query.clone().filter(|_| {
            start.runtime.query_runner.is_some()
                && statement.parameters.is_empty()
                && !(analysis.uses_sequences || analysis.uses_connection_state)
        })?;
        let mut used_tables = plan.footprint.get_written();
        used_tables
            .names
            .extend(plan.footprint.read.names.iter().cloned());
        transaction.ticket.allow_restart(Duration::ZERO);
        Some(LongQuery {
            start,
            catalog: catalog.clone(),
            statement: statement.sql.clone(),
            grant: statement.grant.clone(),
            query,
            used_tables,
            began_at: transaction.snapshot_time,
            exclusive_locks: Vec::new(),
            result: None,
            _retention: catalog.retain_change_times(),
        })
    }
}

/// The start of a statement, which its snapshot must not precede.
pub struct QueryStart {
    pub runtime: Arc<Runtime>,
    pub seals: Arc<Seals>,
    pub last_commit_sequence: CommitSequence,
}

impl QueryStart {
    /// Runs a `SELECT` in a second engine.
    pub async fn run_select(
        &self,
        statement: &Statement,
        cancellation: &Cancellation,
    ) -> Result<Outcome> {
        let select = async {
            let (runner, name) = self.wait_for_snapshot().await?;
            (self.stream_rows(runner, &name, statement).await).map_err(|error| match error {
                SequencerError::OutcomeUnknown(reason) => SequencerError::ResourceExhausted(
                    format!("the engine of a long query failed: {reason}"),
                ),
                error => error,
            })
        };
        cancellation.run(self.runtime.refusal.run(select)).await??
    }

    async fn stream_rows(
        &self,
        runner: &dyn QueryRunner,
        name: &str,
        statement: &Statement,
    ) -> Result<Outcome> {
        let source = SnapshotSource::Pinned(SnapshotSelector::Latest);
        let second = runner.launch_engine(name, source).await?;
        let mut connection = second.engine.connect().await?;
        // The guard and the grant decide on this snapshot's views and macros.
        let plan = statement.plan(&mut *connection, None).await?;
        if !plan.is_read_only() {
            return Err(SequencerError::Conflict(
                "a view or macro of the query was replaced while it ran".to_owned(),
            ));
        }
        let spool_space = &self.runtime.spool_space;
        statement
            .run(&plan, &mut *connection, spool_space, || Ok(()))
            .await
    }

    /// Returns the runner and a unique name for the query, once the latest snapshot is new enough.
    async fn wait_for_snapshot(&self) -> Result<(&dyn QueryRunner, String)> {
        metrics::counter!("pagelayer_gateway_long_queries_total").increment(1);
        // A read-only engine does not replay an imported WAL exactly as the main one has (I13).
        track_wait((self.seals).ensure_checkpointed_snapshot(self.last_commit_sequence)).await?;
        let runner = (self.runtime.query_runner.as_deref()).expect("`prepare` has checked it");
        let number = self.runtime.environment.random_u64();
        Ok((runner, format!("long_query_{number:016x}")))
    }
}

/// A write whose query can run in a second engine.
pub struct LongQuery {
    start: QueryStart,
    catalog: Arc<Catalog>,
    statement: String,
    grant: Grant,
    pub query: SourceQuery,
    used_tables: TableSet,
    pub began_at: WriteTime,
    exclusive_locks: Vec<TableLock>,
    /// The catalog name under which the engine has attached the result.
    result: Option<(String, QueryResult)>,
    _retention: ChangeTimeRetention,
}

impl LongQuery {
    /// Rolls `transaction` back and runs the query. Returns the statement to run instead, or
    /// `None` if the query cannot run alone. Call `finish` afterwards, also after an error.
    pub async fn run(
        &mut self,
        mut transaction: Transaction,
        lease: &mut ConnectionLease,
        cancellation: &Cancellation,
    ) -> Result<Option<Operation>> {
        let exclusive_locks = std::mem::take(&mut transaction.exclusive_locks);
        transaction.rollback(&mut **lease).await?;
        let analysis = lease
            .analyze(&self.query.sql)
            .await
            .map(|query| query.analysis);
        let Ok(analysis) = analysis else {
            return Ok(None);
        };
        if analysis.kind != StatementKind::Query || analysis.writes_database {
            return Ok(None);
        }
        self.exclusive_locks = exclusive_locks;

        let run_query = async {
            let (runner, name) = self.start.wait_for_snapshot().await?;
            let result = runner
                .run_query(&name, &self.query.sql, &self.grant)
                .await?;
            Result::<_>::Ok((name, result))
        };
        let run_query = self.start.runtime.refusal.run(run_query);
        let (name, result) = cancellation.run(run_query).await???;
        let path = quote_string(&result.path.to_string_lossy());
        // `HIDDEN` omits it from the catalog functions of every session.
        let sql = format!("ATTACH {path} AS {name} (READ_ONLY, HIDDEN)");
        lease.execute_trusted(&sql, None).await?;
        self.grant = self.grant.with_result(&name);
        self.result = Some((name, result));
        Ok(Some(self.create_operation("")))
    }

    /// The attached table and its file, once `run` has returned a statement.
    pub fn get_result(&self) -> (String, &Path) {
        let (name, result) = self.result.as_ref().expect("the query has run");
        (format!("{name}.main.{RESULT_TABLE}"), &result.path)
    }

    /// The statement with a query of the stored result, which ends with `clause`.
    pub fn create_operation(&self, clause: &str) -> Operation {
        let mut sql = self.statement.clone();
        let query = format!(" SELECT * FROM {} {clause} ", self.get_result().0);
        sql.replace_range(self.query.range.clone(), &query);
        Operation::Statement(Statement::new(sql, self.grant.clone()))
    }

    pub fn has_result(&self) -> bool {
        self.result.is_some()
    }

    pub fn holds_exclusive_lock(&self) -> bool {
        !self.exclusive_locks.is_empty()
    }

    /// Call it once the transaction that writes the result has begun.
    pub fn check_definitions(&self) -> Result<()> {
        if self.has_result()
            && self
                .catalog
                .is_redefined_since(&self.used_tables, self.began_at)
        {
            return Err(SequencerError::Conflict(format!(
                "{} was altered, replaced or dropped while the query ran",
                self.used_tables
            )));
        }
        Ok(())
    }

    pub async fn finish(self, connection: &mut dyn EngineConnection) {
        if let Some((name, _)) = &self.result
            && let Err(error) = connection
                .execute_trusted(&format!("DETACH {name}"), None)
                .await
        {
            tracing::warn!(%error, name, "cannot detach the result of a long query");
        }
    }
}
