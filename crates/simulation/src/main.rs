//! Deterministic simulation of the production metadata, storage, gateway and client code under
//! faults. docs/internals/testing.md describes it.

mod checkers;
mod engine;
mod faults;
mod history;
mod logging;
mod reference;
mod run;
mod scenario;
mod sweep;
mod workload;
mod world;

use std::process::ExitCode;

use clap::Parser;

#[derive(Parser)]
enum Command {
    /// Run a range of seeds in parallel, each in its own process.
    Sweep(sweep::Options),
    /// Run one seed, and print its report as JSON.
    Replay {
        seed: u64,
        /// Log to standard error, with a filter such as `info,openraft=warn`.
        #[arg(long, value_name = "FILTER")]
        log: Option<String>,
    },
}

fn main() -> anyhow::Result<ExitCode> {
    let is_success = match Command::parse() {
        Command::Sweep(options) => sweep::run_sweep(&options)?,
        Command::Replay { seed, log } => {
            if let Some(filter) = log {
                logging::enable_logging(&filter);
            }
            // Tokio would hide the panic of a task.
            let print_panic = std::panic::take_hook();
            std::panic::set_hook(Box::new(move |panic| {
                print_panic(panic);
                std::process::exit(101);
            }));
            let report = run::run_seed(seed);
            println!("{}", serde_json::to_string(&report)?);
            report.violations.is_empty()
        }
    };
    Ok(if is_success {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

/// Replaces the C library's function in this binary, which the standard library permits.
///
/// tokio seeds each runtime from `RandomState` and a process-wide counter, and that seed decides in
/// which order a `watch` channel wakes its tasks. With constant entropy and one process for each
/// seed, the order repeats.
///
/// # Safety
///
/// `buffer` must be valid for writes of `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    if length > 0 {
        // SAFETY: guaranteed by the caller.
        unsafe { buffer.write_bytes(0x5A, length) };
    }
    length as isize
}
