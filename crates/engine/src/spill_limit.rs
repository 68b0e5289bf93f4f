//! Raises `max_temp_directory_size` when disk space returns.
//!
//! DuckDB sets it once, to 90% of the space that is free at the first spill.

use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use pagelayer_engine_protocol::types::EngineError;

use crate::duckdb::Instance;

pub const SPILL_LIMIT_SETTING: &str = "max_temp_directory_size";

pub struct SpillLimit {
    spill_directory: PathBuf,
    has_been_reached: AtomicBool,
    /// The value that this type has set, or 0.
    limit_bytes: AtomicU64,
}

impl SpillLimit {
    pub fn new(spill_directory: PathBuf) -> Self {
        Self {
            spill_directory,
            has_been_reached: AtomicBool::new(false),
            limit_bytes: AtomicU64::new(0),
        }
    }

    pub fn record_error(&self, error: &EngineError) {
        if error.message.contains("failed to offload data block") {
            self.has_been_reached.store(true, Relaxed);
        }
    }

    /// Call it before each request that may spill.
    pub fn refresh(&self, instance: &Instance) {
        if !self.has_been_reached.load(Relaxed) {
            return;
        }
        let mut disks = (self.spill_directory.ancestors()).flat_map(rustix::fs::statvfs);
        let limit_bytes = (disks.next()).map_or(0, |disk| disk.f_bavail * disk.f_frsize / 10 * 9);
        // DuckDB refuses a limit below what running queries have spilled. A later call repeats it.
        let sql = format!("SET GLOBAL {SPILL_LIMIT_SETTING} = '{limit_bytes} bytes'");
        if limit_bytes > self.limit_bytes.load(Relaxed)
            && (instance
                .connect()
                .and_then(|connection| connection.run(&sql)))
            .is_ok()
        {
            self.limit_bytes.store(limit_bytes, Relaxed);
        }
    }
}
