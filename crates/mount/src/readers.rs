//! The processes that have a database file open, for `status`. Like the metrics, the list is global
//! to the mount process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};

use pagelayer_client::SnapshotPin;
use pagelayer_rpc::protocol::metadata::{MAX_REPORTED_READER_COUNT, ReaderProcess};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::process::ProcessId;

/// The kernel keeps 15 bytes of `pagelayer-engine`.
const QUERY_SERVICE_COMMANDS: [&str; 2] = ["pagelayer", "pagelayer-engin"];

/// Oldest first.
static READERS: Mutex<BTreeMap<u64, (ReaderProcess, Instant)>> = Mutex::new(BTreeMap::new());

/// Whether the kernel is known to report locks. It does not to a mount that 0.3.0 has created.
static ARE_LOCKS_REPORTED: AtomicBool = AtomicBool::new(false);

pub fn record_lock_support() {
    ARE_LOCKS_REPORTED.store(true, Ordering::Relaxed);
}

/// Lists a reader until it is dropped.
pub struct ReaderRegistration {
    number: u64,
    /// DuckDB opens a file up to twice to detect its type, and locks only the open that it keeps.
    is_locked: AtomicBool,
    /// `None` outside the mount's PID namespace.
    pub process: Option<ProcessId>,
}

impl ReaderRegistration {
    pub fn new(pin: &SnapshotPin, thread_id: u32) -> Self {
        let process = ProcessId::from_thread_id(thread_id);
        let reader = ReaderProcess {
            lease_id: pin.lease().id(),
            snapshot_id: pin.snapshot_id(),
            pid: process.map(|process| process.pid),
            command: process.and_then(ProcessId::read_command),
            open_seconds: 0.0,
        };
        let mut readers = READERS.lock();
        let number = readers.last_key_value().map_or(0, |(number, _)| number + 1);
        readers.insert(number, (reader, Instant::now()));
        Self {
            number,
            is_locked: AtomicBool::new(!ARE_LOCKS_REPORTED.load(Ordering::Relaxed)),
            process,
        }
    }

    pub fn record_lock(&self) {
        record_lock_support();
        self.is_locked.store(true, Ordering::Relaxed);
    }
}

impl Drop for ReaderRegistration {
    fn drop(&mut self) {
        let entry = READERS.lock().remove(&self.number);
        // A query service and its engines keep the file open between queries.
        if let Some((reader, opened_at)) = entry
            && *self.is_locked.get_mut()
            && !QUERY_SERVICE_COMMANDS.contains(&reader.command.as_deref().unwrap_or_default())
        {
            metrics::histogram!("pagelayer_mount_refresh_seconds").record(opened_at.elapsed());
        }
    }
}

/// Returns the oldest readers, each process once for each snapshot.
pub fn list_readers() -> Vec<ReaderProcess> {
    let mut listed = BTreeSet::new();
    let readers = READERS.lock();
    let distinct = (readers.values())
        .filter(|(reader, _)| listed.insert((reader.lease_id, reader.snapshot_id, reader.pid)));
    let readers = distinct.map(|(reader, opened_at)| ReaderProcess {
        open_seconds: opened_at.elapsed().as_secs_f64(),
        ..reader.clone()
    });
    readers.take(MAX_REPORTED_READER_COUNT).collect()
}
