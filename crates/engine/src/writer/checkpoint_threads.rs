//! Runs the checkpoints of a large database on few threads (journal/rolling-partitions.md).
//!
//! DuckDB schedules one task for each row group, also an unchanged one. With many idle threads,
//! waking one for each task takes longer than the tasks.

use std::time::Duration;

use pagelayer_engine_protocol::types::EngineResult;
use parking_lot::{RwLock, RwLockReadGuard};

use crate::catalog::query_number;
use crate::duckdb::Connection;

pub const THREADS_SETTING: &str = "threads";
const CHECKPOINT_THREAD_COUNT: usize = 4;
/// About 65,000 row groups of 16 columns.
const MIN_METADATA_BLOCK_COUNT: usize = 512;
const LOCK_TIMEOUT: Duration = Duration::from_millis(20);

pub struct CheckpointThreads {
    usual_count: usize,
    /// A change of the count waits for every running task, so it happens only between calls.
    calls: RwLock<()>,
}

impl CheckpointThreads {
    pub fn new(connection: &Connection) -> EngineResult<Self> {
        Ok(Self {
            usual_count: get_thread_count(connection)?,
            calls: RwLock::default(),
        })
    }

    /// Held by each call that may run a statement, other than a checkpoint.
    pub fn start_call(&self) -> RwLockReadGuard<'_, ()> {
        self.calls.read()
    }

    pub fn run_checkpoint(
        &self,
        connection: &Connection,
        checkpoint: impl FnOnce() -> EngineResult<()>,
    ) -> EngineResult<()> {
        if self.usual_count <= CHECKPOINT_THREAD_COUNT {
            return checkpoint();
        }
        let sql = format!(
            "SELECT 1 FROM system.main.pragma_metadata_info() HAVING count(*) >= {MIN_METADATA_BLOCK_COUNT}"
        );
        if connection.has_rows(&sql, &[])? {
            self.try_set_count(connection, CHECKPOINT_THREAD_COUNT)?;
        }
        let result = checkpoint();
        // If a call prevents this, the next checkpoint tries again.
        result.and(self.try_set_count(connection, self.usual_count))
    }

    fn try_set_count(&self, connection: &Connection, thread_count: usize) -> EngineResult<()> {
        if get_thread_count(connection)? != thread_count
            && let Some(_calls) = self.calls.try_write_for(LOCK_TIMEOUT)
        {
            // The statement after SET restarts the threads.
            connection.run(&format!(
                "SET GLOBAL {THREADS_SETTING} = {thread_count}; SELECT 1"
            ))?;
        }
        Ok(())
    }
}

fn get_thread_count(connection: &Connection) -> EngineResult<usize> {
    let sql = format!("SELECT system.main.current_setting('{THREADS_SETTING}')");
    Ok(query_number(connection, &sql)? as usize)
}
