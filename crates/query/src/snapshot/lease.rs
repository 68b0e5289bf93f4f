//! Checks that the mount still holds a snapshot's lease (P4).
//!
//! The mount reports how long the lease lasts at least. Until then, a check only reads the clock.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pagelayer_client::slice_file::{COMMAND_TYPE, LEASE_COMMAND_NUMBER};
use pagelayer_core::Environment;
use pagelayer_frontend::{RequestError, Result};
use parking_lot::Mutex;
use rustix::ioctl::opcode;
use tokio::time::Instant;

use super::Snapshot;

/// A lease can also end early, for example by a revocation. A check then fails within this time.
const MAX_REPORT_LIFETIME: Duration = Duration::from_millis(300);

pub struct LeaseState {
    environment: Environment,
    /// The boot time before which the lease cannot expire.
    valid_until: Mutex<Duration>,
    is_report_pending: AtomicBool,
    /// When the last check of the file started. Locked during a check.
    checked_at: Arc<tokio::sync::Mutex<Instant>>,
    error: OnceLock<RequestError>,
}

impl LeaseState {
    pub fn new(environment: Environment) -> Self {
        Self {
            environment,
            valid_until: Mutex::default(),
            is_report_pending: AtomicBool::new(false),
            checked_at: Arc::new(Instant::now().into()),
            error: OnceLock::new(),
        }
    }
}

/// Blocks. Zero after any error, as with a mount of 0.3.1.
fn read_remaining_time(file: &File) -> Duration {
    let command = opcode::none(COMMAND_TYPE, LEASE_COMMAND_NUMBER);
    // SAFETY: the command has no argument.
    let milliseconds = unsafe { libc::ioctl(file.as_raw_fd(), command as _, 0) };
    Duration::from_millis(milliseconds.try_into().unwrap_or(0))
}

impl Snapshot {
    pub async fn check_lease(self: &Arc<Self>) -> Result<()> {
        let valid_until = *self.lease.valid_until.lock();
        match self.lease.environment.boot_time() < valid_until {
            true => self.get_lease_error().map_or(Ok(()), Err),
            false => Box::pin(self.recheck_lease()).await,
        }
    }

    /// Ignores the mount's report, and reads the file's attributes. The kernel answers that without a
    /// request to the mount while the lease lasts. After that, a paused mount blocks one thread for
    /// each snapshot, and the callers remain cancellable.
    pub async fn recheck_lease(self: &Arc<Self>) -> Result<()> {
        let requested_at = Instant::now();
        let mut checked_at = self.lease.checked_at.clone().lock_owned().await;
        if *checked_at <= requested_at && self.get_lease_error().is_none() {
            let snapshot = self.clone();
            let check = tokio::task::spawn_blocking(move || {
                *checked_at = Instant::now();
                if let Err(error) = snapshot.file.metadata() {
                    snapshot.record_lease_error(error);
                }
            });
            (check.await).map_err(|error| RequestError::Unavailable(error.to_string()))?;
        }
        self.get_lease_error().map_or(Ok(()), Err)
    }

    /// Returns at once. Call it more often than `MAX_REPORT_LIFETIME`.
    pub(super) fn request_lease_report(self: Arc<Self>) {
        if !self.lease.is_report_pending.swap(true, Ordering::Relaxed) {
            tokio::task::spawn_blocking(move || {
                let requested_at = self.lease.environment.boot_time();
                let lifetime = read_remaining_time(&self.file).min(MAX_REPORT_LIFETIME);
                *self.lease.valid_until.lock() = requested_at + lifetime;
                self.lease.is_report_pending.store(false, Ordering::Relaxed);
            });
        }
    }

    /// The error of an earlier check. It is permanent.
    pub fn get_lease_error(&self) -> Option<RequestError> {
        self.lease.error.get().cloned()
    }

    pub(super) fn record_lease_error(&self, error: io::Error) {
        self.lease.error.get_or_init(|| {
            RequestError::Unavailable(format!(
                "snapshot {} is no longer held, because its lease expired or the mount stopped: {error}",
                self.id
            ))
        });
    }
}
