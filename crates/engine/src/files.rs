//! Prepares a process that has no database for reading uploaded files.

use std::sync::OnceLock;

use pagelayer_engine_protocol::messages::ReadFile;
use pagelayer_engine_protocol::types::EngineResult;
pub use pagelayer_loader::FileReader;

use crate::database::create_memory_instance;
use crate::duckdb::Instance;
use crate::exit_with_host_failure;

const NICE_INCREMENT: i32 = 5;

static INSTANCE: OnceLock<Instance> = OnceLock::new();

pub fn open_file(request: ReadFile) -> EngineResult<FileReader> {
    let instance = INSTANCE.get_or_init(|| {
        // Threads inherit the priority, so parsing yields the cores to acknowledgments.
        let _ = rustix::process::nice(NICE_INCREMENT);
        rayon::ThreadPoolBuilder::new()
            .num_threads(request.settings.thread_count.unwrap_or(0))
            .build_global()
            .unwrap_or_else(|error| exit_with_host_failure(&error));
        create_memory_instance(&request.settings)
            .unwrap_or_else(|error| exit_with_host_failure(&error))
    });
    FileReader::open(instance, request)
}
