//! Computes the partial rows of row groups (docs/internals/incremental-refresh.md).
//!
//! - One template's error or crash fails no other, and no result has DuckDB's message.
//! - Only outputs with equal settings share a statement.

mod history;
mod jobs;
mod offers;
mod parts;
mod progress;
mod results;
mod runner;
mod slots;
mod sources;
mod statements;
mod task;

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::join_all;

use self::history::ScanHistory;
use self::offers::Offers;
use self::parts::list_parts;
use self::progress::TaskProgress;
use self::runner::{ScanContext, TaskRunner};
use self::slots::ScanSlots;
use self::sources::LazySlice;
pub use self::task::{Grain, ScanError, ScanOutput, ScanPriority, ScanTask};
use crate::execute::Executor;

const CORES_PER_BACKGROUND_SLOT: usize = 2;

pub struct Scanner(ScanContext);

impl Scanner {
    pub fn new(executor: Arc<Executor>, core_count: usize) -> Self {
        // Background work leaves a slot to the others.
        let background_slot_count = core_count.div_ceil(CORES_PER_BACKGROUND_SLOT);
        let slot_count = core_count.max(background_slot_count + 1);
        Self(ScanContext {
            executor,
            slots: ScanSlots::new(slot_count, background_slot_count),
            slot_count,
            history: Arc::new(ScanHistory::new()),
            offers: Offers::new(),
        })
    }

    /// Returns a result for each output of each task. Dropping the future cancels the work.
    pub async fn run_scans(
        &self,
        tasks: Vec<ScanTask>,
    ) -> Vec<Vec<Result<RecordBatch, ScanError>>> {
        let start_task = |task| TaskProgress::new(task, self.0.history.clone());
        let tasks = Vec::from_iter(tasks.into_iter().map(start_task));
        let mut tasks_by_snapshot = BTreeMap::<_, Vec<_>>::new();
        for task in tasks.iter().map(|progress| &progress.task) {
            (tasks_by_snapshot.entry(task.snapshot.id).or_default()).push(task);
        }
        let slices = (tasks_by_snapshot.into_iter()).map(|(id, tasks)| (id, LazySlice::new(tasks)));
        let slices = BTreeMap::from_iter(slices);
        let get_slice = |progress: &TaskProgress| &slices[&progress.task.snapshot.id];
        join_all((tasks.iter()).map(|progress| self.run_task(progress, get_slice(progress)))).await
    }

    async fn run_task(
        &self,
        progress: &Arc<TaskProgress>,
        common_slice: &LazySlice<'_>,
    ) -> Vec<Result<RecordBatch, ScanError>> {
        let (task, table) = (&progress.task, &progress.task.table);
        let layout = (task.snapshot).get_table_layout(&table.schema, &table.name, &[""; 0]);
        let parts = match layout.await {
            Ok(layout) => list_parts(&layout.row_groups, &task.row_groups),
            Err(error) => {
                return vec![Err(ScanError::Unavailable(error.to_string())); task.outputs.len()];
            }
        };
        // One table can make the common slice be refused.
        let own_slice = (common_slice.count_tasks() > 1).then(|| LazySlice::new(vec![task]));
        let runner = TaskRunner {
            context: &self.0,
            progress,
            slices: [common_slice].into_iter().chain(&own_slice).collect(),
        };
        runner.scan_parts(&parts).await;
        let mut results = progress.results.lock();
        Vec::from_iter(results.iter_mut().map(|rows| rows.finish(parts.len())))
    }
}
