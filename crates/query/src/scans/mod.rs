//! Computes the partial rows of row groups (docs/internals/incremental-refresh.md).
//!
//! - One template's error or crash fails no other, and no result has DuckDB's message.
//! - Only the outputs of one task share a statement, so they have equal settings.

mod history;
mod jobs;
mod parts;
mod results;
mod slots;
mod sources;
mod statements;
mod task;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::StreamExt;
use futures::future::join_all;
use pagelayer_frontend::RequestError;
use parking_lot::Mutex;
use tokio::time::Instant;

use self::history::{ScanHistory, TemplateId, TemplateRecord, format_scan_name};
use self::jobs::{Job, divide_members, list_jobs};
use self::parts::{Part, list_parts};
use self::results::OutputRows;
use self::slots::ScanSlots;
use self::sources::{LazySlice, ScanSource};
use self::statements::{StatementOutput, run_own_sql, run_shared_scan};
pub use self::task::{Grain, ScanError, ScanOutput, ScanPriority, ScanTask};
use crate::execute::Executor;

const CORES_PER_BACKGROUND_SLOT: usize = 2;

pub struct Scanner {
    executor: Arc<Executor>,
    slots: Arc<ScanSlots>,
    slot_count: usize,
    history: ScanHistory,
}

/// A task in progress.
struct TaskScan<'a> {
    scanner: &'a Scanner,
    task: &'a ScanTask,
    /// In the order of preference.
    slices: Vec<&'a LazySlice<'a>>,
    /// One for each output.
    template_ids: Vec<TemplateId>,
    results: Mutex<Vec<OutputRows>>,
}

enum JobError {
    /// The quarantine refuses the statement, because it was running when an engine crashed.
    Quarantined,
    /// DuckDB or the native aggregation has refused a value, or has reached a limit.
    Failed,
    /// Other statements can have taken the engine's memory.
    OutOfMemory,
    Unavailable,
}

fn convert_error(error: RequestError, otherwise: JobError) -> JobError {
    tracing::debug!(%error, "a scan has failed");
    match error {
        RequestError::Unavailable(_) | RequestError::Cancelled(_) => JobError::Unavailable,
        RequestError::ResourceExhausted(_) => JobError::OutOfMemory,
        _ => otherwise,
    }
}

impl Scanner {
    pub fn new(executor: Arc<Executor>, core_count: usize) -> Self {
        // Background work leaves a slot to the others.
        let background_slot_count = core_count.div_ceil(CORES_PER_BACKGROUND_SLOT);
        let slot_count = core_count.max(background_slot_count + 1);
        Self {
            executor,
            slots: ScanSlots::new(slot_count, background_slot_count),
            slot_count,
            history: ScanHistory::new(),
        }
    }

    /// Returns a result for each output of each task. Dropping the future cancels the work.
    pub async fn run_scans(
        &self,
        tasks: Vec<ScanTask>,
    ) -> Vec<Vec<Result<RecordBatch, ScanError>>> {
        let mut tasks_by_snapshot = BTreeMap::<_, Vec<_>>::new();
        for task in &tasks {
            tasks_by_snapshot
                .entry(task.snapshot.id)
                .or_default()
                .push(task);
        }
        let slices = (tasks_by_snapshot.into_iter()).map(|(id, tasks)| (id, LazySlice::new(tasks)));
        let slices = BTreeMap::from_iter(slices);
        join_all((tasks.iter()).map(|task| self.run_task(task, &slices[&task.snapshot.id]))).await
    }

    async fn run_task(
        &self,
        task: &ScanTask,
        common_slice: &LazySlice<'_>,
    ) -> Vec<Result<RecordBatch, ScanError>> {
        assert!(!task.row_groups.is_empty(), "a task needs a row group");
        let (table, outputs) = (&task.table, task.outputs.iter());
        let layout = (task.snapshot).get_table_layout(&table.schema, &table.name, &[""; 0]);
        let parts = match layout.await {
            Ok(layout) => list_parts(&layout.row_groups, &task.row_groups),
            Err(error) => {
                return vec![Err(ScanError::Unavailable(error.to_string())); outputs.len()];
            }
        };
        let results = outputs
            .clone()
            .map(|output| OutputRows::new(output.max_row_count));
        // One table can make the common slice be refused.
        let own_slice = (common_slice.count_tasks() > 1).then(|| LazySlice::new(vec![task]));
        let scan = TaskScan {
            slices: [common_slice].into_iter().chain(&own_slice).collect(),
            scanner: self,
            task,
            template_ids: outputs
                .map(|output| TemplateId::new(task, output))
                .collect(),
            results: Mutex::new(results.collect()),
        };
        // A later part knows which templates have failed in the earlier ones.
        let scans = Vec::from_iter(parts.iter().map(|part| scan.scan_part(part)));
        let scans = futures::stream::iter(scans).buffer_unordered(self.slot_count);
        scans.collect::<()>().await;
        let results = scan.results.into_inner().into_iter();
        results.map(|rows| rows.finish(parts.len())).collect()
    }
}

impl TaskScan<'_> {
    fn update_records(&self, members: &[usize], update: impl Fn(&mut TemplateRecord)) {
        for &member in members {
            (self.scanner.history).update_record(self.template_ids[member], &update);
        }
    }

    fn fail_outputs(&self, part: &Part, members: &[usize], error: ScanError) {
        for &member in members {
            self.results.lock()[member].add_result(part, Err(error.clone()));
        }
    }

    /// `None` if the output needs no further statement.
    fn check_output(&self, part: &Part, member: usize) -> Option<TemplateRecord> {
        let record = self.scanner.history.get_record(self.template_ids[member]);
        if self.task.priority == ScanPriority::Publication
            && (record.is_costly || record.is_crash_suspect)
        {
            self.fail_outputs(part, &[member], ScanError::Deferred);
        }
        (!self.results.lock()[member].has_failed()).then_some(record)
    }

    async fn scan_part(&self, part: &Part) {
        let outputs = &self.task.outputs;
        let records = (0..outputs.len()).map(|member| self.check_output(part, member));
        let mut jobs = list_jobs(outputs, &Vec::from_iter(records));
        while let Some(job) = jobs.pop() {
            let members = job.get_members();
            if (members.iter()).all(|&member| self.check_output(part, member).is_none()) {
                continue;
            }
            let _slot = self.scanner.slots.acquire_slot(self.task.priority).await;
            let mut result = self.run_job(part, &job).await;
            if let Err(JobError::Unavailable) = result {
                // The engine is replaced, and the quarantine has recorded a crash.
                result = self.run_job(part, &job).await;
            }
            match result {
                Ok(outputs) => jobs.extend(self.store_outputs(part, members, outputs)),
                Err(error) => jobs.extend(self.handle_error(part, &job, error)),
            }
        }
    }

    /// Returns a job for the postponed outputs.
    fn store_outputs(
        &self,
        part: &Part,
        members: &[usize],
        outputs: Vec<StatementOutput>,
    ) -> Option<Job> {
        self.update_records(members, |record| record.is_crash_suspect = false);
        let (mut results, mut postponed) = (self.results.lock(), Vec::new());
        for (&member, output) in members.iter().zip(outputs) {
            match output {
                StatementOutput::Rows(batch) => results[member].add_result(part, Ok(batch)),
                StatementOutput::TooLarge => {
                    results[member].add_result(part, Err(ScanError::TooManyRows));
                }
                StatementOutput::Postponed => postponed.push(member),
            }
        }
        (!postponed.is_empty()).then(|| Job::create_shared(postponed))
    }

    /// Returns the jobs that replace `job`.
    fn handle_error(&self, part: &Part, job: &Job, error: JobError) -> Vec<Job> {
        let members = job.get_members();
        let error = match (error, job) {
            (JobError::Unavailable, _) => {
                ScanError::Unavailable("the engine or the snapshot of a scan is unavailable".into())
            }
            (JobError::Quarantined, _) => {
                self.update_records(members, |record| record.is_crash_suspect = true);
                if members.len() > 1 {
                    let create_job = |&member| Job::create_shared(vec![member]);
                    return members.iter().map(create_job).collect();
                }
                ScanError::Quarantined
            }
            (JobError::Failed | JobError::OutOfMemory, Job::OwnSql(_)) => ScanError::Failed,
            (JobError::OutOfMemory, Job::Shared { .. }) => return divide_members(members),
            (JobError::Failed, Job::Shared { .. }) => {
                metrics::counter!("pagelayer_query_shared_scan_failures_total").increment(1);
                if members.len() == 1 {
                    self.update_records(members, |record| {
                        record.shared_failure_at = Some(Instant::now())
                    });
                }
                return divide_members(members);
            }
        };
        self.fail_outputs(part, members, error);
        Vec::new()
    }

    async fn run_job(&self, part: &Part, job: &Job) -> Result<Vec<StatementOutput>, JobError> {
        let (task, members) = (self.task, job.get_members());
        let outputs = Vec::from_iter(members.iter().map(|&member| ScanOutput {
            max_row_count: self.results.lock()[member].free_row_count,
            ..task.outputs[member].clone()
        }));
        let name = format_scan_name(
            members
                .iter()
                .map(|&member| self.template_ids[member])
                .collect(),
        );
        let source = ScanSource::open(&self.scanner.executor, task, &self.slices, &name).await;
        let mut source = source.map_err(|error| convert_error(error, JobError::Quarantined))?;
        source.prefetch_part(task, part, &outputs).await;
        let (table, started_at) = (&task.table, Instant::now());
        let (method, result) = match *job {
            Job::Shared { is_search, .. } => {
                let result = run_shared_scan(&mut source, table, part, &outputs, !is_search);
                ("shared", result.await)
            }
            Job::OwnSql(_) => {
                let result = run_own_sql(&mut source, table, part, &outputs[0]).await;
                let (duration, row_count) = (started_at.elapsed(), part.count_rows());
                self.update_records(members, |record| {
                    record.record_duration(duration, row_count)
                });
                ("own_sql", result.map(|output| vec![output]))
            }
        };
        metrics::counter!("pagelayer_query_scanned_rows_total", "method" => method)
            .increment(part.count_rows());
        let outputs = result.map_err(|error| convert_error(error, JobError::Failed))?;
        source.execution.release();
        Ok(outputs)
    }
}
