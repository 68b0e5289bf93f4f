//! Moves the query of a long `CREATE TABLE AS` or `INSERT ... SELECT` out of the engine, where its
//! transaction would block checkpoints.
//!
//! The statement starts in the engine. The first seal that meets it cancels it, and its query
//! starts again in a second engine, on that seal's snapshot or a later one. The statement then
//! runs once more, and reads the stored result instead.
//!
//! - The snapshot holds every write that was acknowledged before the statement began.
//! - If the query reads a table whose exclusive lock the statement holds, that lock is never
//!   released in between.

use std::path::Path;
use std::sync::Arc;

use pagelayer_core::CommitSequence;

use crate::engine::{QueryResult, RESULT_TABLE, SourceQuery, StatementKind, quote_string};
use crate::sequencer::cancellation::Cancellation;
use crate::sequencer::catalog::{Catalog, ChangeTimeRetention, Grant, TableSet, WriteTime};
use crate::sequencer::commit::TableLock;
use crate::sequencer::error::{Result, SequencerError};
use crate::sequencer::runtime::Runtime;
use crate::sequencer::seal::Seals;
use crate::sequencer::session::ConnectionLease;
use crate::sequencer::transaction::{Operation, Plan, Statement, Transaction};

/// A statement whose query can run in a second engine.
pub struct LongQuery {
    runtime: Arc<Runtime>,
    catalog: Arc<Catalog>,
    seals: Arc<Seals>,
    statement: String,
    grant: Grant,
    pub query: SourceQuery,
    used_tables: TableSet,
    began_at: WriteTime,
    last_commit_sequence: CommitSequence,
    exclusive_locks: Vec<TableLock>,
    /// The catalog name under which the engine has attached the result.
    result: Option<(String, QueryResult)>,
    _retention: ChangeTimeRetention,
}

impl LongQuery {
    /// Call it once `transaction` has begun. Lets a seal cancel it, unless it returns `None`.
    pub fn prepare(
        runtime: &Arc<Runtime>,
        catalog: &Arc<Catalog>,
        seals: &Arc<Seals>,
        last_commit_sequence: CommitSequence,
        transaction: &Transaction,
        operations: &[Operation],
        plan: &Plan,
    ) -> Option<Self> {
        let ([Operation::Statement(statement)], Some(analysis)) = (operations, &plan.analysis)
        else {
            return None;
        };
        let is_eligible = runtime.query_runner.is_some()
            && statement.parameters.is_empty()
            && analysis.writes_database
            && !(analysis.uses_temporary_objects
                || analysis.uses_sequences
                || analysis.uses_connection_state);
        let query = analysis.source_query.clone().filter(|_| is_eligible)?;
        let mut used_tables = plan.footprint.get_written();
        used_tables
            .names
            .extend(plan.footprint.read.names.iter().cloned());
        transaction.ticket.set_restartable(true);
        Some(Self {
            runtime: runtime.clone(),
            catalog: catalog.clone(),
            seals: seals.clone(),
            statement: statement.sql.clone(),
            grant: statement.grant.clone(),
            query,
            used_tables,
            began_at: transaction.snapshot_time,
            last_commit_sequence,
            exclusive_locks: Vec::new(),
            result: None,
            _retention: catalog.retain_change_times(),
        })
    }

    /// Rolls `transaction` back and runs the query. Returns the statement to run instead, or
    /// `None` if the query cannot run alone. Call `finish` afterwards, also after an error.
    pub async fn run(
        &mut self,

        mut transaction: Transaction,
        lease: &mut ConnectionLease,
        cancellation: &Cancellation,
    ) -> Result<Option<Operation>> {
        let exclusive_tables = transaction.footprint.exclusive.clone();
        let exclusive_locks = std::mem::take(&mut transaction.exclusive_locks);
        transaction.rollback(&mut **lease).await?;
        let analysis = lease
            .analyze(&self.query.sql)
            .await
            .map(|query| query.analysis);
        let (Ok(analysis), Some(runner)) = (analysis, &self.runtime.query_runner) else {
            return Ok(None);
        };
        if analysis.kind != StatementKind::Query || analysis.writes_database {
            return Ok(None);
        }
        let read_tables = TableSet::new(&analysis.read_tables, analysis.reads_unknown_tables);
        self.exclusive_locks = Vec::from_iter(
            exclusive_locks
                .into_iter()
                .filter(|_| read_tables.intersects(&exclusive_tables)),
        );

        metrics::counter!("pagelayer_gateway_long_queries_total").increment(1);
        let name = format!("long_query_{:016x}", self.runtime.environment.random_u64());
        let run_query = async {
            self.seals
                .wait_for_snapshot(self.last_commit_sequence)
                .await?;
            Ok::<_, SequencerError>(
                runner
                    .run_query(&name, &self.query.sql, &self.grant)
                    .await?,
            )
        };
        let result = cancellation
            .run(self.runtime.refusal.run(run_query))
            .await???;
        let path = quote_string(&result.path.to_string_lossy());
        lease
            .execute_trusted(&format!("ATTACH {path} AS {name} (READ_ONLY)"), None)
            .await?;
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

    pub async fn finish(self, lease: &mut ConnectionLease) {
        if let Some((name, _)) = &self.result
            && let Err(error) = lease.execute_trusted(&format!("DETACH {name}"), None).await
        {
            tracing::warn!(%error, name, "cannot detach the result of a long query");
        }
    }
}
