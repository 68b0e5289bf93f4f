//! The latest snapshot of one database.
//!
//! I12: a caller gets an answer only from a linearizable read whose promise, "nothing newer is
//! published before `sent_at + valid_for`", reaches the caller's arrival. A read sent after the
//! arrival always qualifies, so concurrent callers share requests and none gets a stale answer.

use std::time::Duration;

use pagelayer_core::{DatabaseId, SnapshotId};
use pagelayer_rpc::protocol::metadata::GetLatest;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::{ClientError, Cluster, Result};

/// Several elections fit in this time.
pub const LATEST_TIMEOUT: Duration = Duration::from_secs(15);
/// The promise is renewed in the background for this long after the last caller.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds the background request rate while a publication is imminent.
const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Promise {
    /// The highest id known to be published.
    snapshot_id: Option<SnapshotId>,
    /// Boot time up to which no higher id is published.
    valid_until: Duration,
    requested_at: Option<Duration>,
}

pub struct LatestTracker {
    cluster: Cluster,
    database_id: DatabaseId,
    state: Mutex<Promise>,
    request_lock: tokio::sync::Mutex<()>,
    activated: Notify,
}

impl LatestTracker {
    pub fn new(cluster: Cluster, database_id: DatabaseId) -> Self {
        Self {
            cluster,
            database_id,
            state: Mutex::default(),
            request_lock: tokio::sync::Mutex::default(),
            activated: Notify::new(),
        }
    }

    fn get_boot_time(&self) -> Duration {
        self.cluster.context().environment.boot_time()
    }

    /// A lower bound of the latest id. Never waits.
    pub fn get_known(&self) -> Option<SnapshotId> {
        self.state.lock().snapshot_id
    }

    pub fn record_published(&self, snapshot_id: SnapshotId) {
        let mut state = self.state.lock();
        state.snapshot_id = state.snapshot_id.max(Some(snapshot_id));
    }

    /// Returns the id that was the latest at some instant during the call.
    pub async fn resolve(&self) -> Result<Option<SnapshotId>> {
        let arrival = self.get_boot_time();
        {
            let mut state = self.state.lock();
            state.requested_at = Some(arrival);
            if arrival < state.valid_until {
                return Ok(state.snapshot_id);
            }
        }
        metrics::counter!("pagelayer_mount_latest_waits_total").increment(1);
        let confirmation = tokio::time::timeout(LATEST_TIMEOUT, self.confirm(arrival)).await;
        confirmation.map_err(|_| {
            ClientError::Unavailable(format!(
                "no metadata leader confirmed the latest snapshot within {LATEST_TIMEOUT:?}"
            ))
        })??;
        self.activated.notify_one();
        Ok(self.get_known())
    }

    /// Extends `valid_until` to at least `time`, or to the send time of a new request.
    async fn confirm(&self, time: Duration) -> Result<()> {
        let _request_guard = self.request_lock.lock().await;
        if time < self.state.lock().valid_until {
            return Ok(());
        }
        let (sent_at, database_id) = (self.get_boot_time(), self.database_id);
        let latest = self.cluster.call(GetLatest { database_id }).await?;
        let mut state = self.state.lock();
        state.snapshot_id = state.snapshot_id.max(latest.snapshot_id);
        // The margin covers the difference between two hosts' clock rates.
        let valid_until = sent_at + latest.valid_for - latest.valid_for / 500;
        state.valid_until = state.valid_until.max(valid_until);
        Ok(())
    }

    /// Renews the promise before it runs out while there are callers, so that they need no request.
    pub async fn renew_while_used(&self) {
        let mut previous_end = Duration::ZERO;
        loop {
            let (valid_until, requested_at) = {
                let state = self.state.lock();
                (state.valid_until, state.requested_at)
            };
            let now = self.get_boot_time();
            if requested_at.is_none_or(|time| time + IDLE_TIMEOUT < now) {
                self.activated.notified().await;
                continue;
            }
            let mut delay = valid_until.saturating_sub(now);
            // A promise that a renewal did not extend ends at a scheduled publication.
            if valid_until > previous_end + MIN_RENEWAL_INTERVAL / 2 {
                delay = delay * 2 / 3;
            }
            previous_end = valid_until;
            tokio::time::sleep(delay.max(MIN_RENEWAL_INTERVAL)).await;
            if let Err(error) = self.confirm(valid_until).await {
                tracing::debug!(%error, "cannot confirm the latest snapshot");
            }
        }
    }
}
