//! Sets `max_temp_directory_size`.
//!
//! - DuckDB sets it once, to 90% of the space that is free at the first spill. It is raised when disk
//!   space returns.
//! - It is 0 while a [`SpillSuspension`] exists, so DuckDB evicts no block of undo data.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::SystemTime;

use pagelayer_engine_protocol::types::{EngineError, EngineErrorKind, EngineResult};
use parking_lot::Mutex;

use crate::catalog::query_number;
use crate::duckdb::Instance;
use crate::interrupt::CallState;

pub const SPILL_LIMIT_SETTING: &str = "max_temp_directory_size";
const DEFAULT_SPILL_LIMIT: &str = "90% of available disk space";
/// The spill directory keeps this modification time until DuckDB creates or removes a file in it.
const UNUSED_DIRECTORY_TIME: SystemTime = SystemTime::UNIX_EPOCH;

pub struct SpillLimit {
    spill_directory: PathBuf,
    state: Mutex<LimitState>,
}

#[derive(Default)]
struct LimitState {
    has_been_reached: bool,
    /// The value that [`SpillLimit::refresh`] has set, or 0.
    limit_bytes: u64,
    /// The connection of each [`SpillSuspension`].
    suspending_calls: Vec<Arc<CallState>>,
    /// The calls that have failed because of a suspension.
    failure_count: u64,
    generation: u64,
}

/// DuckDB spills nothing until it is dropped.
pub struct SpillSuspension<'a> {
    limit: &'a SpillLimit,
    instance: &'a Instance,
    calls: Arc<CallState>,
    start_failure_count: u64,
    /// Two suspensions have the same generation only if nothing was spilled between them.
    pub generation: u64,
}

impl SpillSuspension<'_> {
    /// Whether a call of any connection has had to spill.
    pub fn has_failed_call(&self) -> bool {
        self.limit.state.lock().failure_count != self.start_failure_count
    }
}

impl Drop for SpillSuspension<'_> {
    fn drop(&mut self) {
        let mut state = self.limit.state.lock();
        (state.suspending_calls).retain(|calls| !Arc::ptr_eq(calls, &self.calls));
        state.restore_limit(self.instance);
    }
}

impl LimitState {
    fn restore_limit(&mut self, instance: &Instance) {
        if self.suspending_calls.is_empty() {
            self.limit_bytes = 0;
            let result = instance.set_option(SPILL_LIMIT_SETTING, DEFAULT_SPILL_LIMIT);
            self.has_been_reached |= result.is_err();
        }
    }
}

impl SpillLimit {
    pub fn new(spill_directory: PathBuf) -> Self {
        Self {
            spill_directory,
            state: Mutex::default(),
        }
    }

    /// Interrupts the connections that suspend spilling, so that a retry of the failed call succeeds.
    pub fn record_error(&self, error: &EngineError) {
        if !error.message.contains("failed to offload data block") {
            return;
        }
        let mut state = self.state.lock();
        state.has_been_reached |= state.suspending_calls.is_empty();
        state.failure_count += 1;
        for calls in &state.suspending_calls {
            calls.interrupt_running_call();
        }
    }

    /// Call it before each request that may spill.
    pub fn refresh(&self, instance: &Instance) {
        let mut state = self.state.lock();
        if !state.has_been_reached || !state.suspending_calls.is_empty() {
            return;
        }
        let mut disks = (self.spill_directory.ancestors()).flat_map(rustix::fs::statvfs);
        let limit_bytes = (disks.next()).map_or(0, |disk| disk.f_bavail * disk.f_frsize / 10 * 9);
        // DuckDB refuses a limit below what running queries have spilled. A later call repeats it.
        if limit_bytes > state.limit_bytes
            && (instance.set_option(SPILL_LIMIT_SETTING, &format!("{limit_bytes}B"))).is_ok()
        {
            state.limit_bytes = limit_bytes;
        }
    }

    /// Returns `None` if anything is spilled: DuckDB reuses the space of its files whatever the limit.
    pub fn suspend<'a>(
        &'a self,
        instance: &'a Instance,
        calls: &Arc<CallState>,
    ) -> EngineResult<Option<SpillSuspension<'a>>> {
        let mut state = self.state.lock();
        if state.suspending_calls.is_empty() {
            match instance.set_option(SPILL_LIMIT_SETTING, "0B") {
                Err(error) if error.is_fatal() => return Err(error),
                Err(_) => return Ok(None),
                Ok(()) => {}
            }
            match self.check_directory(instance, &mut state) {
                Ok(true) => {}
                result => {
                    state.restore_limit(instance);
                    return result.map(|_| None);
                }
            }
        }
        state.suspending_calls.push(calls.clone());
        Ok(Some(SpillSuspension {
            limit: self,
            instance,
            calls: calls.clone(),
            start_failure_count: state.failure_count,
            generation: state.generation,
        }))
    }

    /// Returns whether nothing is spilled, and starts a new generation if anything has been.
    fn check_directory(&self, instance: &Instance, state: &mut LimitState) -> EngineResult<bool> {
        // It waits for a spill that has passed the previous limit, and for the removal of a file.
        let sql = "SELECT count(*) FROM system.main.duckdb_temporary_files() WHERE size > 0";
        if query_number(&instance.connect()?, sql)? > 0 {
            return Ok(false);
        }
        let mut update_generation = || {
            std::fs::create_dir_all(&self.spill_directory)?;
            let directory = File::open(&self.spill_directory)?;
            if directory.metadata()?.modified()? != UNUSED_DIRECTORY_TIME {
                state.generation += 1;
                directory.set_modified(UNUSED_DIRECTORY_TIME)?;
            }
            std::io::Result::Ok(true)
        };
        update_generation().map_err(|error| {
            let message = format!("cannot use {}: {error}", self.spill_directory.display());
            EngineError::new(EngineErrorKind::ResourceExhausted, message)
        })
    }
}
