//! Answers an analysed query from a cached result, from cells, or by a cheaper scan.
//!
//! - I25: the caller has authorized the query on the snapshot, and has checked its lease.
//! - I24: any error of a generated statement is a refusal, after which the client's SQL runs.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagelayer_analysis::{Decomposition, FactScan, TableStatistics, Unsupported};
use pagelayer_duckdb_format::Fingerprint;
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::reader::{Determinism, GeneratedOutput, format_input_table};
use pagelayer_engine_protocol::types::TableName;
use pagelayer_frontend::{ExecutionKind, RequestError};

use super::analyser::Analysis;
use super::joined_tables::JoinedTables;
use super::short_scans::{ScanCost, ShortScanRequest, ShortScans, is_row_query};
use crate::admission::Slot;
use crate::cache::{ResultCache, is_small_enough};
use crate::cells::{CellRequest, Cells, get_layout};
use crate::engines::Worker;
use crate::execute::{CrashSuspect, Execution, Executor, Output, Query, Requester};
use crate::options::Options;
use crate::snapshot::Snapshot;
use crate::stages::{Stage, enter_stage};
use crate::statements::convert_error;

/// The key of a whole result needs the fingerprints of all rows, also of those that a query skips.
const MAX_KEYED_ROW_COUNT: u64 = 500_000_000;
/// A request that waits longer for its cells waits for scans, which have slots of their own.
const MAX_MERGE_DURATION: Duration = Duration::from_millis(10);

/// One query on one snapshot.
pub struct Subject<'a> {
    pub snapshot: &'a Arc<Snapshot>,
    pub query: &'a Query,
    pub requester: &'a Requester,
    /// Its execution slot, once it has one and while no [`Execution`] holds that.
    pub slot: Option<Slot>,
    /// Identifies the result across snapshots, for the time at which the query was analysed.
    pub result_key: Option<Fingerprint>,
}

pub enum Failure {
    /// The client's SQL must run.
    Refusal(Unsupported),
    /// The client gets this error.
    Request(RequestError),
}

impl From<Unsupported> for Failure {
    fn from(reason: Unsupported) -> Self {
        Self::Refusal(reason)
    }
}

type Result<T> = std::result::Result<T, Failure>;

fn refuse_after_error(error: RequestError) -> Failure {
    metrics::counter!("pagelayer_query_reuse_failures_total").increment(1);
    Unsupported(format!("the rewritten query failed: {error}")).into()
}

pub struct Reuse {
    pub short_scans: ShortScans,
    executor: Arc<Executor>,
    cells: Arc<Cells>,
    joined_tables: JoinedTables,
}

impl Reuse {
    pub fn new(executor: Arc<Executor>, cells: Arc<Cells>, options: &Options) -> Self {
        Self {
            short_scans: ShortScans::new(executor.clone()),
            executor,
            cells,
            joined_tables: JoinedTables::new(options.get_joined_table_bytes()),
        }
    }

    /// The output has its report.
    pub async fn answer_query(
        &self,
        subject: &mut Subject<'_>,
        analysis: &Analysis,
        results: &ResultCache,
    ) -> Result<Output> {
        // Its scan takes less time than the fingerprints of a result's key can.
        let is_row_query = is_row_query(&analysis.plan);
        if is_row_query
            && let Some(output) = self
                .try_short_scan(subject, analysis, results, ScanCost::Normal)
                .await?
        {
            return Ok(output);
        }
        let sql = analysis.plan.to_sql()?;
        subject.result_key = compute_result_key(subject.snapshot, analysis, &sql).await;
        if let Some(rows) = (subject.result_key).and_then(|key| results.get_by_content(&key)) {
            subject.result_key = None;
            let output = Output::from_rows(Some(Rows::clone(&rows)));
            return Ok(output.with_report(ExecutionKind::Cached, None));
        }
        let catalog = (subject.snapshot.get_catalog().await).map_err(convert_error)?;
        let get_statistics = |name: &TableName| TableStatistics {
            row_count: (catalog.find_table(&name.schema, &name.name))
                .map_or(0, |table| table.row_count),
            is_stable: self.cells.is_dimension_stable(name),
        };
        let mut scan_sql = analysis.has_converted_bounds.then_some(sql);
        let mut scan_cost = ScanCost::Normal;
        let reason = match analysis.plan.decompose(&get_statistics) {
            Ok(decomposition) => match self.merge_cells(subject, analysis, &decomposition).await {
                Err(Failure::Refusal(reason)) => {
                    if (decomposition.scans.iter()).any(|scan| scan.query.groups_by_minute()) {
                        let scans = Vec::from_iter(decomposition.scans.iter().map(list_full_scans));
                        scan_sql = Some(decomposition.to_sql(&scans)?);
                        scan_cost = ScanCost::TimeZoneFunctions;
                    }
                    reason
                }
                result => return result,
            },
            Err(reason) => reason,
        };
        if !is_row_query
            && let Some(output) = self
                .try_short_scan(subject, analysis, results, scan_cost)
                .await?
        {
            return Ok(output.with_report(ExecutionKind::Full, Some(reason.0.into())));
        }
        let Some(sql) = scan_sql else {
            return Err(reason.into());
        };
        let (execution, rows) = self
            .run_on_snapshot(subject, analysis, sql, Vec::new())
            .await?;
        // An error after the first rows could no longer lead to the client's SQL (I24).
        if execution.has_open_result() {
            subject.slot = execution.into_slot();
            return Err(Unsupported("the result is too large for reuse".to_owned()).into());
        }
        Ok((execution.into_output(rows)).with_report(ExecutionKind::Full, Some(reason.0.into())))
    }

    /// The output has the report of a query without an aggregation.
    async fn try_short_scan(
        &self,
        subject: &mut Subject<'_>,
        analysis: &Analysis,
        results: &ResultCache,
        cost: ScanCost,
    ) -> Result<Option<Output>> {
        let _stage = enter_stage(Stage::Scan);
        let slot = self.take_slot(subject).await?;
        if subject.slot.insert(slot).is_bulk {
            return Ok(None);
        }
        let request = ShortScanRequest {
            query: subject.query,
            analysis,
            cost,
            is_client: subject.requester.is_client(),
        };
        let answer = self
            .short_scans
            .try_short_scan(subject.snapshot, request, results);
        let Ok(answer) = Box::pin(answer)
            .await
            .inspect_err(|reason| tracing::debug!(%reason, "no short scan"))
        else {
            return Ok(None);
        };
        if analysis.determinism != Determinism::Deterministic {
            // The key has the time of this request.
            subject.result_key = None;
        }
        let output = Output {
            is_prepared: answer.is_prepared,
            ..Output::from_rows(Some(answer.rows))
        };
        Ok(Some(match answer.is_cached {
            true => output.with_report(ExecutionKind::Cached, None),
            false => output.with_report(
                ExecutionKind::Full,
                Some("the query has no aggregation".into()),
            ),
        }))
    }

    async fn merge_cells(
        &self,
        subject: &mut Subject<'_>,
        analysis: &Analysis,
        decomposition: &Decomposition,
    ) -> Result<Output> {
        let (snapshot, query) = (subject.snapshot, subject.query);
        let _stage = enter_stage(Stage::Cells);
        let request = CellRequest {
            request_count: subject.requester.is_client().into(),
            text_hash: query.template_hash,
            shared_work: query.shared_work.as_deref(),
        };
        let slot = self.take_slot(subject).await?;
        let slot = subject.slot.insert(slot);
        let get_rows =
            |scan| (self.cells).get_partial_rows(snapshot, scan, &analysis.settings, request);
        let mut merges = pin!(join_all(decomposition.scans.iter().map(get_rows)));
        let results = match tokio::time::timeout(MAX_MERGE_DURATION, &mut merges).await {
            Ok(results) => results,
            Err(_) => {
                slot.suspend();
                merges.await
            }
        };
        let (mut inputs, mut sources, mut reason) = (Vec::new(), Vec::new(), None);
        for (scan, result) in decomposition.scans.iter().zip(results) {
            match result {
                Ok(rows) => {
                    sources.push(vec![format!("FROM {}", format_input_table(inputs.len()))]);
                    inputs.push(Rows::from(rows));
                }
                Err(error) => {
                    sources.push(list_full_scans(scan));
                    reason.get_or_insert(error);
                }
            }
        }
        let final_query = match reason {
            Some(reason) if inputs.is_empty() => return Err(reason.into()),
            Some(_) => None,
            None => self.prepare_final_query(snapshot, decomposition).await.ok(),
        };
        let (execution, rows) = match final_query {
            Some((sql, tables)) => {
                inputs.extend(tables);
                self.run_in_worker(subject, analysis, sql, &inputs).await?
            }
            None => {
                let sql = decomposition.to_sql(&sources)?;
                self.run_on_snapshot(subject, analysis, sql, inputs).await?
            }
        };
        Ok((execution.into_output(rows)).with_report(ExecutionKind::Incremental, None))
    }

    /// Returns the SQL, and the inputs that follow the partial rows.
    async fn prepare_final_query(
        &self,
        snapshot: &Arc<Snapshot>,
        decomposition: &Decomposition,
    ) -> Result<(String, Vec<Rows>)> {
        let (final_query, mut tables) = (decomposition.to_final_query()?, Vec::new());
        for input in final_query.tables {
            tables.push((self.joined_tables.get_rows(&self.executor, snapshot, input)).await?);
        }
        Ok((final_query.sql, tables))
    }

    async fn take_slot(&self, subject: &mut Subject<'_>) -> Result<Slot> {
        let slot =
            (self.executor).resume_slot(subject.slot.take(), subject.query, subject.requester);
        slot.await.map_err(Failure::Request)
    }

    async fn run_in_worker(
        &self,
        subject: &mut Subject<'_>,
        analysis: &Analysis,
        sql: String,
        inputs: &[Rows],
    ) -> Result<(Execution, Option<Rows>)> {
        tracing::trace!(sql, "running a final statement");
        let _stage = enter_stage(Stage::Final);
        let slot = self.take_slot(subject).await?;
        subject.slot = Some(slot);
        let suspect = CrashSuspect::Rewrite(&subject.query.key.sql);
        let execution =
            (self.executor).start_worker_execution(Worker::Request, &analysis.settings, suspect);
        let mut execution = execution.await.map_err(refuse_after_error)?;
        let rows = execution.run_prepared_query(sql, inputs, get_output(analysis), is_small_enough);
        let rows = rows.await.map_err(refuse_after_error)?;
        execution.set_slot(subject.slot.take());
        Ok((execution, rows))
    }

    async fn run_on_snapshot(
        &self,
        subject: &mut Subject<'_>,
        analysis: &Analysis,
        sql: String,
        inputs: Vec<Rows>,
    ) -> Result<(Execution, Option<Rows>)> {
        tracing::trace!(sql, "running a generated query");
        let _stage = enter_stage(Stage::Scan);
        let slot = self.take_slot(subject).await?;
        let execution = (self.executor).connect_in_slot(subject.snapshot, &analysis.settings, slot);
        let mut execution = execution.await.map_err(Failure::Request)?;
        let run = async {
            execution.start_rewritten_query(&subject.query.key.sql)?;
            (execution.run_generated_query(sql, inputs, get_output(analysis), is_small_enough))
                .await
        };
        match Box::pin(run).await {
            Ok(rows) => Ok((execution, rows)),
            Err(error @ RequestError::Unavailable(_)) => Err(Failure::Request(error)),
            Err(error) => {
                subject.slot = execution.into_slot();
                Err(refuse_after_error(error))
            }
        }
    }
}

fn get_output(analysis: &Analysis) -> GeneratedOutput {
    GeneratedOutput::Final {
        expected_types: Some(analysis.column_types.clone()),
    }
}

fn list_full_scans(scan: &FactScan) -> Vec<String> {
    let format_scan = |table| scan.query.get_scan_sql(table, None, &scan.window);
    Vec::from_iter(scan.tables.iter().map(format_scan))
}

/// I24: `sql` has the resolved definitions, the parameters and the evaluated clock.
async fn compute_result_key(
    snapshot: &Snapshot,
    analysis: &Analysis,
    sql: &str,
) -> Option<Fingerprint> {
    let texts = analysis.settings.iter().map(String::as_str).chain([sql]);
    let mut parts = Vec::from_iter(texts.map(|text| Fingerprint::compute(text.as_bytes())));
    let (catalog, mut row_budget) = (snapshot.get_catalog().await.ok()?, MAX_KEYED_ROW_COUNT);
    let reads = analysis.plan.list_reads();
    for table in reads.keys() {
        row_budget =
            row_budget.checked_sub(catalog.find_table(&table.schema, &table.name)?.row_count)?;
    }
    for (table, columns) in reads {
        let layout = get_layout(snapshot, &table, &Vec::from_iter(columns)).await;
        parts.push(layout.ok()?.get_digest());
    }
    Some(Fingerprint::combine(parts))
}
