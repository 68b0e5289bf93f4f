//! Computes the partial rows of row groups (docs/internals/incremental-refresh.md).

mod own_sql;
mod parts;
mod slots;
mod task;

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::future::{join_all, try_join_all};

use self::parts::{Part, concatenate_results, convert_arrow_error, list_parts};
use self::slots::ScanSlots;
pub use self::task::{Grain, ScanError, ScanOutput, ScanPriority, ScanTask};
use crate::execute::Executor;

pub struct Scanner {
    executor: Arc<Executor>,
    slots: Arc<ScanSlots>,
}

impl Scanner {
    pub fn new(executor: Arc<Executor>, core_count: usize) -> Self {
        let slots = ScanSlots::new(core_count.max(2), executor.admission.background_slot_count);
        Self { executor, slots }
    }

    /// Returns a result for each output of each task. Dropping the future cancels the work.
    pub async fn run_scans(
        &self,
        tasks: Vec<ScanTask>,
    ) -> Vec<Vec<Result<RecordBatch, ScanError>>> {
        join_all(tasks.iter().map(|task| {
            join_all((task.outputs.iter()).map(|output| self.scan_output(task, output)))
        }))
        .await
    }

    async fn scan_output(
        &self,
        task: &ScanTask,
        output: &ScanOutput,
    ) -> Result<RecordBatch, ScanError> {
        assert!(!task.row_groups.is_empty(), "a task needs a row group");
        let (table, columns) = (&task.table, output.query.get_columns());
        let layout = (task.snapshot).get_table_layout(&table.schema, &table.name, columns);
        let layout = (layout.await).map_err(|error| ScanError::Unavailable(error.to_string()))?;
        let parts = list_parts(&layout.row_groups, &task.row_groups);
        let scans = parts.iter().map(|part| self.scan_part(task, part, output));
        let batch = concatenate_results(&parts, try_join_all(scans).await?);
        let batch = batch.map_err(convert_arrow_error)?;
        (batch.num_rows() <= output.max_row_count)
            .then_some(batch)
            .ok_or(ScanError::TooManyRows)
    }

    async fn scan_part(
        &self,
        task: &ScanTask,
        part: &Part,
        output: &ScanOutput,
    ) -> Result<RecordBatch, ScanError> {
        let _slot = self.slots.acquire_slot(task.priority).await;
        let name = format!("{:?}", output.query);
        let execution = (self.executor).start_scan_execution(&task.snapshot, &task.settings, &name);
        let mut execution = execution.await?;
        let batch = own_sql::run_own_sql(&mut execution, &task.table, part, output).await?;
        execution.release();
        Ok(batch)
    }
}
