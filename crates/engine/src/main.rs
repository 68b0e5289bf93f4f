//! `pagelayer-engine`: the gateway's child process, and the only binary that links DuckDB.
//!
//! It ends only by `_exit` or a signal, so DuckDB never runs its shutdown code against the volume.

mod append_types;
mod bulk_insert;
mod catalog;
mod checkpoint_threads;
mod data_limit;
mod database;
mod equal_intervals;
mod executor;
mod files;
mod guard;
mod index_listing;
mod index_records;
mod index_repair;
mod indexes;
mod interrupt;
mod memory_ceiling;
mod new_views;
mod output;
mod parameters;
mod partition;
mod partition_comments;
mod planner_faults;
mod reader;
mod reopen;
mod replay;
mod segments;
mod server;
mod session;
mod spill_limit;
mod sql;
mod staging;
mod statement_cache;
mod stored_types;
mod suspected_faults;
mod tables;
mod vacuum;
mod variables;
mod view_comments;
mod wal_buffer;
mod wal_rewrite;

use pagelayer_duckdb::{self as duckdb, cast};
use pagelayer_engine_protocol::messages::{
    ERROR_EXIT_STATUS, HOST_FAILURE_EXIT_STATUS, PROTOCOL_VERSION,
};

fn main() {
    pagelayer_core::panics::install_abort_hook();
    let version = std::env::args()
        .nth(1)
        .and_then(|argument| argument.parse::<u32>().ok());
    match version {
        Some(PROTOCOL_VERSION) => {}
        Some(version) => exit_with_error(&format!(
            "the gateway uses protocol version {version}, but this engine supports version {PROTOCOL_VERSION}"
        )),
        None => exit_with_error(&"this program is started by `pagelayer gateway`"),
    }
    match server::serve_control_socket(std::io::stdin()) {
        Ok(()) => exit_immediately(0),
        Err(error) => exit_with_host_failure(&error),
    }
}

fn exit_with_error(error: &dyn std::fmt::Display) -> ! {
    print_error(error);
    exit_immediately(ERROR_EXIT_STATUS)
}

/// For example, a thread cannot be started.
fn exit_with_host_failure(error: &dyn std::fmt::Display) -> ! {
    print_error(error);
    exit_immediately(HOST_FAILURE_EXIT_STATUS)
}

fn print_error(error: &dyn std::fmt::Display) {
    use std::io::Write;
    // Standard error may be a pipe whose reader has exited.
    let _ = writeln!(std::io::stderr(), "pagelayer-engine: {error}");
}

fn exit_immediately(status: i32) -> ! {
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status) }
}
