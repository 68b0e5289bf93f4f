//! `pagelayer-engine`: the gateway's child process, and the only binary that links DuckDB.
//!
//! It ends only by `_exit` or a signal, so DuckDB never runs its shutdown code against the volume.

mod catalog;
mod database;
mod executor;
mod files;
mod guard;
mod interrupt;
mod memory;
mod output;
mod parameters;
mod reader;
mod server;
mod sql;
mod statement_cache;
mod writer;
mod writer_session;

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
