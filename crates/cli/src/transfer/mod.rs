//! What the commands that copy whole databases share.

pub mod duckdb_file;
pub mod importer;
pub mod replacement;
mod resume_state;

use std::io::IsTerminal;
use std::time::Duration;

use bytesize::ByteSize;
use indicatif::{ProgressBar, ProgressStyle};
use pagelayer_client::{Lease, SnapshotPin, SnapshotReader};
use pagelayer_core::SnapshotSelector;
use tokio::signal::unix::{SignalKind, signal};
use tokio::time::{Instant, interval_at};
use tokio_util::task::AbortOnDropHandle;

use crate::context::CommandContext;

/// The pages that a command reads at a time.
pub const CONCURRENT_PAGE_COUNT: usize = 64;
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(10);

/// The error of [`run_until_interrupted`], with the signal's name.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by {0}")]
pub struct Interrupted(&'static str);

/// For a command that changes the database: a request that it has sent can outlive it.
pub fn report_unknown_outcome(error: anyhow::Error) -> anyhow::Error {
    match error.is::<Interrupted>() {
        true => error.context(
            "the outcome is unknown, because the cluster may still complete the command: check `pagelayer status` and `pagelayer snapshot list` before you write again",
        ),
        false => error,
    }
}

/// As [`with_pin`], and a signal drops `work`.
pub async fn with_pinned_snapshot<T>(
    context: &CommandContext,
    command_name: &str,
    selector: SnapshotSelector,
    work: impl AsyncFnOnce(&SnapshotReader, &SnapshotPin) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let work = async |reader: &_, pin: &_| run_until_interrupted(work(reader, pin)).await;
    with_pin(context, command_name, selector, work).await
}

/// Runs `work` while the selected snapshot is pinned, and releases the pin afterwards.
pub async fn with_pin<T>(
    context: &CommandContext,
    command_name: &str,
    selector: SnapshotSelector,
    work: impl AsyncFnOnce(&SnapshotReader, &SnapshotPin) -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let (cluster, database_id) = (&context.cluster, context.find_database().await?);
    let holder = format!("{command_name} (process {})", std::process::id());
    let (pin, view) = Lease::pin_snapshot(cluster, database_id, &holder, selector).await?;
    let reader = SnapshotReader::new(cluster, database_id, view);
    let result = work(&reader, &pin).await;
    pin.lease().release().await;
    result
}

/// Drops `work` on SIGINT or SIGTERM, so that its temporary files are removed.
pub async fn run_until_interrupted<T>(
    work: impl Future<Output = anyhow::Result<T>>,
) -> anyhow::Result<T> {
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    tokio::select! {
        result = work => result,
        _ = interrupts.recv() => Err(Interrupted("SIGINT").into()),
        _ = terminations.recv() => Err(Interrupted("SIGTERM").into()),
    }
}

/// Progress on standard error: a bar on a terminal, and otherwise a line every 10 s.
pub struct Progress {
    bar: ProgressBar,
    _line_printer: Option<AbortOnDropHandle<()>>,
}

impl Progress {
    pub fn start(action: &'static str, total_bytes: u64) -> Self {
        let template = "{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec}, {eta} left";
        let style = ProgressStyle::with_template(template).expect("the template is valid");
        let bar = ProgressBar::new(total_bytes)
            .with_style(style)
            .with_message(action);
        let observed_bar = bar.clone();
        let print_lines = async move {
            let first_line_at = Instant::now() + PROGRESS_LINE_INTERVAL;
            let mut ticks = interval_at(first_line_at, PROGRESS_LINE_INTERVAL);
            loop {
                ticks.tick().await;
                let done = ByteSize(observed_bar.position());
                eprintln!("{action}: {done} of {}", ByteSize(total_bytes));
            }
        };
        Self {
            bar,
            _line_printer: (!std::io::stderr().is_terminal())
                .then(|| AbortOnDropHandle::new(tokio::spawn(print_lines))),
        }
    }

    pub fn add_bytes(&self, byte_count: u64) {
        self.bar.inc(byte_count);
    }

    /// Goes back to `byte_count`, for a retry.
    pub fn set_bytes(&self, byte_count: u64) {
        self.bar.set_position(byte_count);
    }

    /// Hides the bar while `print` runs.
    pub fn suspend<T>(&self, print: impl FnOnce() -> T) -> T {
        self.bar.suspend(print)
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
