//! The replicated log of a database: one writer for each epoch, and recovery between epochs.
//!
//! `machine`, `backoff`, `buffer`, `placement` and `evidence` make the protocol's decisions without I/O;
//! `writer`, `recovery`, `reader`, `tail` and `health` send the requests.

mod backoff;
mod buffer;
mod evidence;
mod health;
mod machine;
mod placement;
mod reader;
mod recovery;
mod tail;
#[cfg(test)]
mod tests;
mod writer;

use std::time::Duration;

pub use evidence::{SegmentEnd, decide_segment_end};
pub use health::{SegmentHealth, inspect_log};
pub use reader::stream_log_records;
pub use recovery::{RecoveredLog, close_log, recover_log};
pub use tail::LogTail;
pub use writer::LogWriter;

/// The time to allow for sending and storing `byte_count` bytes on a slow link.
fn get_transfer_time(byte_count: u64) -> Duration {
    const MIN_BYTES_PER_SECOND: f64 = 40e6;
    Duration::from_secs_f64(byte_count as f64 / MIN_BYTES_PER_SECOND)
}
