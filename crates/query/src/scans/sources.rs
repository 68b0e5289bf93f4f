//! Chooses where a task's statements run: on a slice in the scan worker, or else in the engine of the
//! task's snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pagelayer_duckdb_format::FormatError;
use pagelayer_engine_protocol::types::TableName;
use pagelayer_frontend::Result;

use super::parts::Part;
use super::task::{ScanOutput, ScanTask};
use crate::engines::{Instance, Worker};
use crate::execute::{CrashSuspect, Execution, Executor};
use crate::slices::{AttachedSlice, SliceTable};
use crate::snapshot::Snapshot;

/// 64 MiB of default-size blocks.
const MAX_PREFETCHED_BLOCK_COUNT: usize = 256;

/// A slice for some tasks of one snapshot. The first statement opens it.
pub struct LazySlice<'a> {
    tasks: Vec<&'a ScanTask>,
    state: tokio::sync::Mutex<SliceState>,
}

enum SliceState {
    Closed,
    Open(AttachedSlice),
    Refused,
}

/// The columns and the row groups of each table.
type Selections<'a> = BTreeMap<&'a TableName, (BTreeSet<&'a String>, BTreeSet<usize>)>;

impl<'a> LazySlice<'a> {
    pub fn new(tasks: Vec<&'a ScanTask>) -> Self {
        let state = SliceState::Closed.into();
        Self { tasks, state }
    }

    pub fn count_tasks(&self) -> usize {
        self.tasks.len()
    }

    async fn list_tables(&self, snapshot: &Snapshot) -> Result<Vec<SliceTable>, FormatError> {
        let (mut selections, mut dimensions) = (Selections::new(), BTreeSet::new());
        for task in &self.tasks {
            let (columns, row_groups) = selections.entry(&task.table).or_default();
            columns.extend(
                task.outputs
                    .iter()
                    .flat_map(|output| output.query.get_columns()),
            );
            row_groups.extend(&task.row_groups);
            for read in task
                .outputs
                .iter()
                .flat_map(|output| output.query.get_dimensions())
            {
                selections
                    .entry(&read.table)
                    .or_default()
                    .0
                    .extend(&read.columns);
                dimensions.insert(&read.table);
            }
        }
        let mut tables = Vec::new();
        for (table, (columns, mut row_groups)) in selections {
            if dimensions.contains(table) {
                let layout = snapshot.get_table_layout(&table.schema, &table.name, &[""; 0]);
                row_groups.extend(0..layout.await?.row_groups.len());
            }
            tables.push(SliceTable {
                table: table.clone(),
                columns: columns.into_iter().cloned().collect(),
                row_groups: row_groups.into_iter().collect(),
                keeps_index: false,
            });
        }
        Ok(tables)
    }

    /// `None` if it is refused. A worker that has replaced another attaches it again.
    async fn attach(&self, executor: &Executor, worker: &Arc<Instance>) -> Option<AttachedSlice> {
        let mut state = self.state.lock().await;
        match &*state {
            SliceState::Refused => return None,
            SliceState::Open(slice) if slice.is_usable(worker) => return Some(slice.clone()),
            _ => {}
        }
        let snapshot = &self.tasks[0].snapshot;
        let slice = match self.list_tables(snapshot).await {
            Ok(tables) => (executor.slices.open_slice(snapshot, tables, worker).await).ok(),
            Err(_) => None,
        };
        *state = slice.clone().map_or(SliceState::Refused, SliceState::Open);
        slice
    }
}

/// A connection that can read the tables of a task.
pub struct ScanSource {
    pub execution: Execution,
    slice: Option<AttachedSlice>,
}

impl ScanSource {
    /// Takes the first of `slices` that is not refused. Fails if the quarantine refuses `name`.
    pub async fn open(
        executor: &Executor,
        task: &ScanTask,
        slices: &[&LazySlice<'_>],
        name: &str,
    ) -> Result<Self> {
        let suspect = CrashSuspect::Background(name);
        let execution =
            (executor.start_worker_execution(Worker::Scan, &task.settings, suspect)).await?;
        let worker = execution.get_instance().clone();
        for slice in slices {
            if let slice @ Some(_) = slice.attach(executor, &worker).await {
                return Ok(Self { execution, slice });
            }
        }
        execution.release();
        let execution = executor.start_scan_execution(&task.snapshot, &task.settings, name);
        Ok(Self {
            execution: execution.await?,
            slice: None,
        })
    }

    /// The name by which a statement reads `table`.
    pub fn get_table_name(&self, table: &TableName) -> TableName {
        (self.slice.as_ref()).map_or_else(|| table.clone(), |slice| slice.get_table_name(table))
    }

    /// DuckDB reads a row group's blocks one after another, so each cold one would cost a round trip.
    /// The mount reads ahead in a slice by itself.
    pub async fn prefetch_part(&self, task: &ScanTask, part: &Part, outputs: &[ScanOutput]) {
        if self.slice.is_some() {
            return;
        }
        let columns =
            BTreeSet::from_iter(outputs.iter().flat_map(|output| output.query.get_columns()));
        let (table, columns) = (&task.table, Vec::from_iter(columns));
        if let Ok(layout) = (task
            .snapshot
            .get_table_layout(&table.schema, &table.name, &columns))
        .await
        {
            let row_groups = &task.row_groups[part.indexes.clone()];
            let block_ids = (layout.columns.iter())
                .flat_map(|column| column.list_blocks(|index| row_groups.contains(&index)));
            (task.snapshot).prefetch_blocks(block_ids.take(MAX_PREFETCHED_BLOCK_COUNT).collect());
        }
    }
}
