//! Runs the statements of one task.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::StreamExt;
use pagelayer_core::SnapshotId;
use pagelayer_engine_protocol::types::TableName;
use pagelayer_frontend::RequestError;
use tokio::time::Instant;

use super::history::{ScanHistory, format_scan_name};
use super::jobs::{Job, MAX_SHARED_OUTPUT_COUNT, divide_members, get_edge_column, list_jobs};
use super::offers::{Offer, Offers, OwnOffer};
use super::parts::Part;
use super::progress::TaskProgress;
use super::results::OutputRows;
use super::slots::{ScanSlot, ScanSlots};
use super::sources::{LazySlice, ScanSource};
use super::statements::{StatementOutput, run_own_sql, run_shared_scan};
use super::task::{ScanError, ScanTask};
use crate::engines::Settings;
use crate::execute::Executor;

/// What all tasks share.
pub struct ScanContext {
    pub executor: Arc<Executor>,
    pub slots: Arc<ScanSlots>,
    pub slot_count: usize,
    pub history: Arc<ScanHistory>,
    pub offers: Offers<PartKey, OfferedPart>,
}

/// Equal for the parts that one shared scan can serve.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct PartKey {
    snapshot_id: SnapshotId,
    table: TableName,
    row_groups: Vec<usize>,
    settings: Settings,
    edge_column: Option<String>,
}

pub struct OfferedPart {
    progress: Arc<TaskProgress>,
    part: Part,
    /// Those of the task's first shared job.
    members: Arc<[usize]>,
}

pub struct TaskRunner<'a> {
    pub context: &'a ScanContext,
    pub progress: &'a Arc<TaskProgress>,
    /// In the order of preference.
    pub slices: Vec<&'a LazySlice<'a>>,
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

impl OfferedPart {
    /// Omits the members that have failed, or that must run alone by now.
    fn list_members(&self) -> Vec<usize> {
        let is_shared = |member: &usize| {
            let record = self.progress.check_output(*member);
            record.is_some_and(|record| !record.needs_own_sql() && !record.is_crash_suspect)
        };
        self.members.iter().copied().filter(is_shared).collect()
    }
}

impl<'a> TaskRunner<'a> {
    pub async fn scan_parts(&self, parts: &[Part]) {
        let members = match self.list_jobs(&[]).pop() {
            Some(Job::Shared { members, .. }) => Some(Arc::from(members)),
            _ => None,
        };
        let scans = Vec::from_iter(parts.iter().map(|part| {
            let offer = members
                .as_ref()
                .map(|members| self.offer_part(part, members));
            self.scan_part(part, offer)
        }));
        // A later part knows which templates have failed in the earlier ones.
        let scans = futures::stream::iter(scans).buffer_unordered(self.context.slot_count);
        scans.collect::<()>().await;
    }

    fn list_jobs(&self, finished_members: &[usize]) -> Vec<Job> {
        let outputs = &self.progress.task.outputs;
        let records = (0..outputs.len()).map(|member| {
            (self.progress.check_output(member)).filter(|_| !finished_members.contains(&member))
        });
        list_jobs(outputs, &Vec::from_iter(records))
    }

    fn offer_part(
        &self,
        part: &Part,
        members: &Arc<[usize]>,
    ) -> OwnOffer<'a, PartKey, OfferedPart> {
        let task = &self.progress.task;
        let key = PartKey {
            snapshot_id: task.snapshot.id,
            table: task.table.clone(),
            row_groups: task.row_groups[part.indexes.clone()].to_vec(),
            settings: task.settings.clone(),
            edge_column: get_edge_column(&task.outputs[members[0]]).cloned(),
        };
        let value = OfferedPart {
            progress: self.progress.clone(),
            part: part.clone(),
            members: members.clone(),
        };
        self.context.offers.add_offer(key, value)
    }

    async fn acquire_slot(&self) -> ScanSlot {
        (self.context.slots.acquire_slot(self.progress.task.priority)).await
    }

    /// Returns the members that a statement for several tasks has finished, and a slot that it has not used.
    async fn settle_offer(
        &self,
        mut offer: OwnOffer<'_, PartKey, OfferedPart>,
    ) -> (Vec<usize>, Option<ScanSlot>) {
        let slot = tokio::select! {
            biased;
            members = offer.wait_for_answer() => return (members, None),
            slot = self.acquire_slot() => slot,
        };
        let (own, mut output_count) = (self.progress, self.progress.task.outputs.len());
        let offers = offer.take_offers(|other| {
            // Further outputs take time, so they must be as urgent.
            let is_accepted = other.progress.task.priority <= own.task.priority
                && output_count + other.members.len() <= MAX_SHARED_OUTPUT_COUNT
                && ![own, &other.progress]
                    .iter()
                    .any(|progress| progress.is_separate.load(Ordering::Relaxed));
            output_count += if is_accepted { other.members.len() } else { 0 };
            is_accepted
        });
        match offers {
            Some(offers) if offers.len() == 1 => return (Vec::new(), Some(slot)),
            Some(offers) => self.scan_offers(offers).await,
            None => {}
        }
        drop(slot);
        (offer.wait_for_answer().await, None)
    }

    /// Scans the part once for all `offers`, on a slice with the columns of all. After an error, each
    /// task scans it by itself.
    async fn scan_offers(&self, offers: Vec<Offer<OfferedPart>>) {
        let member_lists = Vec::from_iter(offers.iter().map(|offer| offer.value.list_members()));
        let outputs = (offers.iter().zip(&member_lists))
            .flat_map(|(offer, members)| offer.value.progress.list_outputs(members));
        let (task, part) = (&self.progress.task, &offers[0].value.part);
        let combined_task = ScanTask {
            snapshot: task.snapshot.clone(),
            table: task.table.clone(),
            row_groups: task.row_groups[part.indexes.clone()].to_vec(),
            settings: task.settings.clone(),
            outputs: outputs.collect(),
            priority: task.priority,
        };
        let job = Job::create_shared((0..combined_task.outputs.len()).collect());
        if combined_task.outputs.is_empty() {
            return;
        }
        let progress = &TaskProgress::new(combined_task, self.context.history.clone());
        let slice = LazySlice::new(vec![&progress.task]);
        let runner = TaskRunner {
            context: self.context,
            progress,
            slices: vec![&slice],
        };
        let whole_part = Part {
            indexes: 0..part.indexes.len(),
            row_ids: part.row_ids.clone(),
        };
        let Ok(outputs) = runner.run_job(&whole_part, &job).await else {
            for offer in offers {
                (offer.value.progress.is_separate).store(true, Ordering::Relaxed);
            }
            return;
        };
        let mut outputs = outputs.into_iter();
        for (Offer { value, answer, .. }, mut members) in offers.into_iter().zip(member_lists) {
            let postponed = (value.progress).store_outputs(&value.part, &members, &mut outputs);
            members.retain(|member| !postponed.contains(member));
            // Its task can have been cancelled.
            let _ = answer.send(members);
        }
    }

    async fn scan_part(&self, part: &Part, offer: Option<OwnOffer<'_, PartKey, OfferedPart>>) {
        if self
            .progress
            .results
            .lock()
            .iter()
            .all(OutputRows::has_failed)
        {
            return;
        }
        let (finished_members, mut unused_slot) = match offer {
            Some(offer) => self.settle_offer(offer).await,
            None => (Vec::new(), None),
        };
        let mut jobs = self.list_jobs(&finished_members);
        while let Some(job) = jobs.pop() {
            let members = job.get_members();
            if (members.iter()).all(|&member| self.progress.check_output(member).is_none()) {
                continue;
            }
            let _slot = match unused_slot.take() {
                Some(slot) => slot,
                None => self.acquire_slot().await,
            };
            let mut result = self.run_job(part, &job).await;
            if let Err(JobError::Unavailable) = result {
                // The engine is replaced, and the quarantine has recorded a crash.
                result = self.run_job(part, &job).await;
            }
            match result {
                Ok(outputs) => {
                    let postponed = self
                        .progress
                        .store_outputs(part, members, outputs.into_iter());
                    jobs.extend((!postponed.is_empty()).then(|| Job::create_shared(postponed)));
                }
                Err(error) => jobs.extend(self.handle_error(&job, error)),
            }
        }
    }

    /// Returns the jobs that replace `job`.
    fn handle_error(&self, job: &Job, error: JobError) -> Vec<Job> {
        let members = job.get_members();
        let error = match (error, job) {
            (JobError::Unavailable, _) => {
                ScanError::Unavailable("the engine or the snapshot of a scan is unavailable".into())
            }
            (JobError::Quarantined, _) => {
                self.progress
                    .update_records(members, |record| record.is_crash_suspect = true);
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
                    self.progress.update_records(members, |record| {
                        record.shared_failure_at = Some(Instant::now())
                    });
                }
                return divide_members(members);
            }
        };
        self.progress.fail_outputs(members, error);
        Vec::new()
    }

    async fn run_job(&self, part: &Part, job: &Job) -> Result<Vec<StatementOutput>, JobError> {
        let (progress, members) = (self.progress, job.get_members());
        let (task, outputs) = (&progress.task, progress.list_outputs(members));
        let ids = members.iter().map(|&member| progress.template_ids[member]);
        let name = format_scan_name(ids.collect());
        let source = ScanSource::open(&self.context.executor, task, &self.slices, &name).await;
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
                progress.update_records(members, |record| {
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
