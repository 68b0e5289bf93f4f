//! Keeps row groups full at a bounded cost (journal/checkpoints-and-vacuum.md).
//!
//! A checkpoint handles one table at a time, so its vacuum gets a time budget, and the gateway
//! merges the small row groups of appends itself, in parallel, with [`Vacuum::rewrite_last_rows`].

#![allow(clippy::disallowed_methods, reason = "the engine is never simulated")]

mod large_values;
mod merges;

use std::collections::BTreeMap;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use arrow::datatypes::{DataType, Field, Schema};
use pagelayer_engine_protocol::frame::Rows;
use pagelayer_engine_protocol::types::{EngineError, EngineResult, TableName, VacuumMode};
use parking_lot::Mutex;

use self::large_values::LargeValues;
use crate::duckdb::{Connection, Input, Instance};
use crate::writer::tables::find_insert_target;

/// DuckDB reads this setting when a checkpoint reaches each table.
pub const VACUUM_SETTING: &str = "max_vacuum_tasks";
const MIN_BUDGET: Duration = Duration::from_millis(50);
/// The budget does not grow with a longer time between two vacuums.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(60);
/// Its multiples cover the unit interval evenly.
const GOLDEN_RATIO: f64 = 0.618_033_988_75;
/// The most row ids that a search for the last one scans.
const MAX_SCANNED_ROW_IDS: u64 = 1 << 23;
const MAX_REMEMBERED_TABLES: usize = 65_536;

pub struct Vacuum {
    /// The budget as a fraction of the time between two vacuums.
    share: f64,
    /// For one table in one checkpoint, so that they all run at once.
    task_count: usize,
    schedule: Mutex<Schedule>,
    large_values: Mutex<LargeValues>,
    /// No vacuum runs before it, which keeps the reads of [`LargeValues`] within `share`.
    resumes_at: Mutex<Instant>,
    /// Where the search for each table's last row starts.
    row_id_hints: Mutex<BTreeMap<TableName, u64>>,
}

struct Schedule {
    /// Where the window lies in the checkpoint, from 0 to 1.
    phase: f64,
    last_started_at: Instant,
    last_duration: Duration,
}

impl Vacuum {
    pub fn new(share: f64, thread_count: Option<usize>, memory_limit_bytes: u64) -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            share,
            task_count: thread_count.unwrap_or(core_count) * usize::from(share > 0.0),
            schedule: Mutex::new(Schedule {
                phase: 0.0,
                last_started_at: Instant::now(),
                last_duration: Duration::ZERO,
            }),
            large_values: Mutex::new(LargeValues::new(memory_limit_bytes)),
            resumes_at: Mutex::new(Instant::now()),
            row_id_hints: Mutex::default(),
        }
    }

    /// Runs CHECKPOINT. With [`VacuumMode::Run`] it vacuums the tables that it reaches during a window
    /// of the budget's length. The window moves each time, so that it covers every table in turn.
    pub fn run_checkpoint(
        &self,
        instance: &Instance,
        connection: &Connection,
        mode: VacuumMode,
    ) -> EngineResult<()> {
        let set_task_count = |connection: &Connection, task_count: usize| {
            connection.run(&format!("SET GLOBAL {VACUUM_SETTING} = {task_count}"))
        };
        let Some(read_duration) = self.admit_vacuum(instance, connection, mode) else {
            set_task_count(connection, 0)?;
            return connection.run("CHECKPOINT").map(drop);
        };
        let mut schedule = self.schedule.lock();
        let interval = schedule.last_started_at.elapsed().min(MAX_COUNTED_INTERVAL);
        // A merge that the window misses is read again before a later vacuum.
        let budget = interval.mul_f64(self.share).max(MIN_BUDGET) + read_duration;
        let delay = (schedule.last_duration.mul_f64(schedule.phase)).saturating_sub(budget);
        set_task_count(connection, self.task_count * usize::from(delay.is_zero()))?;
        let started_at = Instant::now();
        let (end_sender, end_receiver) = mpsc::channel::<()>();
        let result = std::thread::scope(|scope| {
            let window = std::thread::Builder::new().spawn_scoped(scope, move || {
                for (timeout, task_count) in [(delay, self.task_count), (budget, 0)] {
                    if end_receiver.recv_timeout(timeout) != Err(RecvTimeoutError::Timeout) {
                        break;
                    }
                    set_task_count(&instance.connect()?, task_count)?;
                }
                EngineResult::Ok(())
            });
            let Ok(window) = window else {
                return self.run_checkpoint(instance, connection, VacuumMode::Skip);
            };
            let result = connection.run("CHECKPOINT");
            drop(end_sender);
            result.and(window.join().expect("changing a setting does not panic"))
        });
        if result.is_ok() {
            *schedule = Schedule {
                phase: (schedule.phase + GOLDEN_RATIO).fract(),
                last_started_at: started_at,
                last_duration: started_at.elapsed(),
            };
        }
        result
    }

    /// If the checkpoint that follows may vacuum, returns the time spent on reading large values.
    fn admit_vacuum(
        &self,
        instance: &Instance,
        connection: &Connection,
        mode: VacuumMode,
    ) -> Option<Duration> {
        if self.task_count == 0 {
            return None;
        }
        let mut large_values = self.large_values.lock();
        large_values.detect_new_values(connection);
        let mut resumes_at = self.resumes_at.lock();
        if mode == VacuumMode::Skip || Instant::now() < *resumes_at {
            return None;
        }
        let has_unmergeable_table = large_values.has_unmergeable_table(instance);
        let read_duration = large_values.take_read_duration();
        *resumes_at = Instant::now() + read_duration.div_f64(self.share);
        (!has_unmergeable_table).then_some(read_duration)
    }

    /// Deletes the rows with the last `row_count` row ids and inserts them again, in order, and
    /// returns their count. The next full checkpoint drops the row groups that become empty.
    pub fn rewrite_last_rows(
        &self,
        connection: &Connection,
        name: &TableName,
        row_count: u64,
    ) -> EngineResult<u64> {
        let table = find_insert_target(connection, name)?.to_sql();
        let schema = connection.query(&format!("FROM {table} LIMIT 0"))?.schema;
        // A column of this name hides the row id.
        if (schema.fields().iter()).any(|field| field.name().eq_ignore_ascii_case("rowid")) {
            return Ok(0);
        }
        let hint = self.row_id_hints.lock().get(name).copied().unwrap_or(0);
        let last_row_id = match find_last_row_id(connection, &table, hint)? {
            None if hint > 0 => find_last_row_id(connection, &table, 0)?,
            row_id => row_id,
        };
        let Some(last_row_id) = last_row_id else {
            return Ok(0);
        };
        let mut hints = self.row_id_hints.lock();
        if hints.len() >= MAX_REMEMBERED_TABLES {
            hints.clear();
        }
        hints.insert(name.clone(), last_row_id);
        drop(hints);
        let first_row_id = (last_row_id + 1).saturating_sub(row_count);
        let rows = format!("FROM {table} WHERE rowid BETWEEN {first_row_id} AND {last_row_id}");
        // A table scan alone would be inserted in parallel, which closes a row group that is 90%
        // full. A serial source without rows prevents that.
        let empty_schema = Schema::new(vec![Field::new("unused", DataType::Int32, true)]);
        let serial_input = Input::register(Rows::empty(empty_schema.into()))?;
        let inserted_count = connection.run(&format!(
            "INSERT INTO {table} {rows} UNION ALL SELECT target.* FROM {} LEFT JOIN {table} AS target ON false",
            serial_input.to_sql()
        ))?;
        let deleted_count = connection.run(&format!("DELETE {rows}"))?;
        if inserted_count != deleted_count {
            return Err(EngineError::fatal(format!(
                "rewriting the last rows of {table} inserted {inserted_count} and deleted {deleted_count}"
            )));
        }
        Ok(inserted_count)
    }
}

/// Searches from `first_row_id` on in growing steps, because `max(rowid)` scans every row.
fn find_last_row_id(
    connection: &Connection,
    table: &str,
    mut first_row_id: u64,
) -> EngineResult<Option<u64>> {
    let query_row_id = |expression: &str, first_row_id: u64| {
        let sql = format!("SELECT {expression} FROM {table} WHERE rowid >= {first_row_id} LIMIT 1");
        let text = connection.query_value(&sql, &[])?;
        EngineResult::Ok(text.and_then(|text| text.parse::<u64>().ok()))
    };
    let mut step = MAX_SCANNED_ROW_IDS;
    while step >= MAX_SCANNED_ROW_IDS {
        match query_row_id("rowid", first_row_id + step)? {
            Some(row_id) => (first_row_id, step) = (row_id, step * 2),
            None => step /= 2,
        }
    }
    query_row_id("system.main.max(rowid)", first_row_id)
}
