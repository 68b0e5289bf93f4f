//! An engine process before it has a snapshot.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use pagelayer_engine_client::{
    EngineFiles, EngineOptions, EngineRole, ProcessLauncher, StartingEngine,
};
use pagelayer_frontend::{RequestError, Result};

use crate::options::Options;

static NEXT_SPILL_NUMBER: AtomicU64 = AtomicU64::new(0);

/// Dropping it ends the process.
pub struct LaunchedEngine {
    pub engine: StartingEngine,
    /// It is created when the engine opens its snapshot.
    pub spill_directory: PathBuf,
    pub memory_limit_bytes: u64,
}

/// Without `thread_count`, DuckDB has a thread for each core.
pub fn launch_engine(
    options: &Options,
    memory_limit_bytes: u64,
    thread_count: Option<usize>,
) -> Result<LaunchedEngine> {
    let launcher = ProcessLauncher::new(EngineOptions {
        engine_memory_limit: Some(bytesize::ByteSize(memory_limit_bytes)),
        engine_threads: thread_count,
        ..EngineOptions::default()
    });
    let spill_number = NEXT_SPILL_NUMBER.fetch_add(1, Ordering::Relaxed);
    let spill_directory = options.data_dir.join(format!("spill/{spill_number}"));
    let role = EngineRole::Service {
        files: EngineFiles {
            // `Instance::start` replaces it.
            database_file: options.mount_point.clone(),
            spill_directory: spill_directory.clone(),
        },
        uses_direct_io: !options.buffered_io,
        memory_ceiling_bytes: options.get_engine_bytes(),
    };
    Ok(LaunchedEngine {
        engine: (launcher.launch_engine(role))
            .map_err(|error| RequestError::Unavailable(error.message))?,
        spill_directory,
        memory_limit_bytes,
    })
}
