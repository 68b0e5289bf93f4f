//! A reader's lease and the snapshots that it pins.
//!
//! Invariants:
//! - I11: the local deadline counts from the time a renewal was sent, on a clock that includes
//!   suspend, so it passes before the cluster may expire the lease. An ended lease stays ended.
//! - The local `min_pinned_id` is at or above every one that was sent, and each update lists every
//!   pin below its own. A snapshot at or above the local one is therefore pinned without a request.
//! - Updates are sent one at a time with increasing versions, so a delayed one is rejected.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_core::{DatabaseId, LeaseId, SnapshotId, SnapshotSelector, Timestamp};
use pagelayer_rpc::protocol::metadata::{
    CreateLease, GetSnapshot, LeasePins, MetadataError, ReleaseLease, RenewLease, SetPeerAddress,
    SnapshotView, UpdateLease,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{ClientError, Cluster, Result};

const RETRY_DELAY: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);
/// A new metadata leader lists a resumed lease's first address for up to this long.
const PEER_ADDRESS_INTERVAL: Duration = Duration::from_secs(5);
/// How long an unused pin stays listed. DuckDB opens a file three times for each connection.
const UNPIN_DELAY: Duration = Duration::from_millis(250);
/// Tokio's timers do not count suspend, so the deadline is polled at least this often.
const MAX_EXPIRY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Default)]
pub struct LeaseOptions {
    /// Shown by `lease list`.
    pub holder: String,
    pub peer_address: Option<String>,
    /// Whether the lease starts by pinning the latest snapshot and all later ones.
    pub pins_latest: bool,
}

/// What another process needs to take over a lease.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseCredentials {
    pub lease_id: LeaseId,
    secret: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum PinStatus {
    Pending,
    Held,
    Gone,
}

struct PinEntry {
    use_count: usize,
    since: Timestamp,
    /// Boot time at which `use_count` last decreased.
    released_at: Duration,
    status: watch::Sender<PinStatus>,
}

struct LeaseState {
    /// Boot time; zero once the lease has ended.
    deadline: Duration,
    min_pinned_id: Option<SnapshotId>,
    pins: BTreeMap<SnapshotId, PinEntry>,
    needs_update: bool,
    is_abandoned: bool,
}

impl LeaseState {
    fn is_in_pinned_range(&self, snapshot_id: SnapshotId) -> bool {
        self.min_pinned_id
            .is_some_and(|min_pinned_id| min_pinned_id <= snapshot_id)
    }
}

struct LeaseClient {
    cluster: Cluster,
    credentials: LeaseCredentials,
    duration: Duration,
    state: Mutex<LeaseState>,
    changed: Notify,
    ended: CancellationToken,
}

/// Renews itself in the background. Dropping the last clone and the last pin releases it.
#[derive(Clone)]
pub struct Lease {
    client: Arc<LeaseClient>,
    _release_on_drop: Arc<DropGuard>,
}

impl Lease {
    pub async fn acquire(
        cluster: &Cluster,
        database_id: DatabaseId,
        options: LeaseOptions,
    ) -> Result<Self> {
        let environment = &cluster.context().environment;
        let secret = environment.random_u64();
        let mut sent_at = environment.boot_time();
        let request = CreateLease {
            database_id,
            holder: options.holder,
            peer_address: options.peer_address,
            pins_latest: options.pins_latest,
            secret,
        };
        let grant = cluster.call(request).await?;
        let lease_id = grant.lease_id;
        let credentials = LeaseCredentials { lease_id, secret };
        let mut duration = grant.duration;
        // Retries through an election can use up most of a short lease.
        if environment.boot_time() > sent_at + duration / 2 {
            sent_at = environment.boot_time();
            duration = cluster.call(RenewLease { lease_id, secret }).await?;
        }
        let lease = Self::new(cluster, credentials, grant.min_pinned_id, sent_at, duration);
        lease.start(duration);
        Ok(lease)
    }

    /// Takes over the lease of a process that has exited, and pins `snapshot_ids`, which that
    /// process held. `min_pinned_id` must be at or above every minimum that it sent.
    pub async fn resume(
        cluster: &Cluster,
        credentials: LeaseCredentials,
        min_pinned_id: SnapshotId,
        snapshot_ids: &[SnapshotId],
    ) -> Result<(Self, Vec<SnapshotPin>)> {
        let LeaseCredentials { lease_id, secret } = credentials;
        let sent_at = cluster.context().environment.boot_time();
        let duration = cluster.call(RenewLease { lease_id, secret }).await?;
        let lease = Self::new(cluster, credentials, Some(min_pinned_id), sent_at, duration);
        // Every pin exists before the first update, which replaces the committed list.
        let pins = snapshot_ids.iter().map(|id| lease.add_pin(*id).0).collect();
        lease.client.state.lock().needs_update = true;
        lease.start(duration);
        Ok((lease, pins))
    }

    /// Pins the snapshot that `selector` names, under a lease of its own.
    pub async fn pin_snapshot(
        cluster: &Cluster,
        database_id: DatabaseId,
        holder: &str,
        selector: SnapshotSelector,
    ) -> Result<(SnapshotPin, SnapshotView)> {
        let options = LeaseOptions {
            holder: holder.to_owned(),
            ..LeaseOptions::default()
        };
        let lease = Self::acquire(cluster, database_id, options).await?;
        loop {
            let request = GetSnapshot {
                database_id,
                selector: selector.clone(),
                allow_staged: false,
            };
            let view = cluster.call(request).await?;
            match lease.pin(view.record.id).await {
                // A newer snapshot was published and this one was deleted before the pin.
                Err(ClientError::SnapshotGone(_)) if selector == SnapshotSelector::Latest => {}
                result => return Ok((result?, view)),
            }
        }
    }

    fn new(
        cluster: &Cluster,
        credentials: LeaseCredentials,
        min_pinned_id: Option<SnapshotId>,
        sent_at: Duration,
        duration: Duration,
    ) -> Self {
        let ended = CancellationToken::new();
        let state = LeaseState {
            deadline: compute_deadline(sent_at, duration),
            min_pinned_id,
            pins: BTreeMap::new(),
            needs_update: false,
            is_abandoned: false,
        };
        Self {
            _release_on_drop: Arc::new(ended.clone().drop_guard()),
            client: Arc::new(LeaseClient {
                cluster: cluster.clone(),
                credentials,
                duration,
                state: Mutex::new(state),
                changed: Notify::new(),
                ended,
            }),
        }
    }

    fn start(&self, duration: Duration) {
        tokio::spawn(self.client.clone().maintain(duration));
    }

    pub fn id(&self) -> LeaseId {
        self.client.credentials.lease_id
    }

    pub fn credentials(&self) -> LeaseCredentials {
        self.client.credentials
    }

    /// The duration that the metadata leader has granted.
    pub fn duration(&self) -> Duration {
        self.client.duration
    }

    /// Replaces the address that the lease was created with, for as long as the lease lives.
    pub fn announce_peer_address(&self, peer_address: Option<String>) {
        let client = self.client.clone();
        let LeaseCredentials { lease_id, secret } = client.credentials;
        let request = SetPeerAddress {
            lease_id,
            secret,
            peer_address,
        };
        tokio::spawn(client.ended.clone().run_until_cancelled_owned(async move {
            loop {
                if let Err(error) = client.cluster.call(request.clone()).await {
                    tracing::debug!(%lease_id, %error, "cannot set the peer address");
                }
                sleep(PEER_ADDRESS_INTERVAL).await;
            }
        }));
    }

    /// Returns the time until the local deadline, or `LeaseEnded`. Never waits.
    pub fn get_remaining_time(&self) -> Result<Duration> {
        self.client.get_remaining_time()
    }

    pub async fn wait_until_ended(&self) {
        self.client.ended.cancelled().await;
    }

    /// Whether `min_pinned_id` or a committed pin covers `snapshot_id`.
    pub fn is_pinned(&self, snapshot_id: SnapshotId) -> bool {
        let state = self.client.state.lock();
        let entry = state.pins.get(&snapshot_id);
        state.is_in_pinned_range(snapshot_id)
            || entry.is_some_and(|entry| *entry.status.borrow() == PinStatus::Held)
    }

    /// Pins a published snapshot. Completes without waiting if [`Self::is_pinned`].
    pub async fn pin(&self, snapshot_id: SnapshotId) -> Result<SnapshotPin> {
        let (pin, mut status) = self.add_pin(snapshot_id);
        let is_held = tokio::select! {
            biased;
            status = status.wait_for(|status| *status != PinStatus::Pending) => {
                status.is_ok_and(|status| *status == PinStatus::Held)
            }
            () = self.wait_until_ended() => false,
        };
        pin.check()?;
        if is_held {
            Ok(pin)
        } else {
            Err(ClientError::SnapshotGone(snapshot_id.to_string()))
        }
    }

    fn add_pin(&self, snapshot_id: SnapshotId) -> (SnapshotPin, watch::Receiver<PinStatus>) {
        let mut state = self.client.state.lock();
        let mut status = PinStatus::Held;
        if !state.is_in_pinned_range(snapshot_id) && !state.pins.contains_key(&snapshot_id) {
            status = PinStatus::Pending;
            state.needs_update = true;
            self.client.changed.notify_one();
        }
        let entry = state.pins.entry(snapshot_id).or_insert_with(|| PinEntry {
            use_count: 0,
            since: self.client.cluster.context().environment.wall_time(),
            released_at: Duration::ZERO,
            status: watch::Sender::new(status),
        });
        entry.use_count += 1;
        let lease = self.clone();
        (SnapshotPin { lease, snapshot_id }, entry.status.subscribe())
    }

    /// Stops pinning the unused snapshots below `min_pinned_id`, which must be published.
    pub fn raise_min_pinned_id(&self, min_pinned_id: SnapshotId) {
        let mut state = self.client.state.lock();
        if state
            .min_pinned_id
            .is_some_and(|current| current < min_pinned_id)
        {
            state.min_pinned_id = Some(min_pinned_id);
            state.needs_update = true;
            self.client.changed.notify_one();
        }
    }

    /// Ends the lease and frees its pins. If the cluster is unreachable, they go at expiry.
    pub async fn release(&self) {
        self.client.end();
        self.client.send_release().await;
    }

    /// Ends the lease in this process without releasing it, so its pins last until it expires.
    pub fn abandon(&self) {
        self.client.state.lock().is_abandoned = true;
        self.client.end();
    }
}

/// Subtracts 0.2% for the difference between two hosts' clock rates, each within NTP's 500 ppm.
fn compute_deadline(sent_at: Duration, duration: Duration) -> Duration {
    sent_at + duration - duration / 500
}

impl LeaseClient {
    fn get_boot_time(&self) -> Duration {
        self.cluster.context().environment.boot_time()
    }

    fn get_remaining_time(&self) -> Result<Duration> {
        // The clock is read under the lock, so no renewal can follow an observed expiry.
        let state = self.state.lock();
        match state.deadline.saturating_sub(self.get_boot_time()) {
            Duration::ZERO => Err(MetadataError::LeaseEnded(self.credentials.lease_id).into()),
            remaining_time => Ok(remaining_time),
        }
    }

    fn end(&self) {
        self.state.lock().deadline = Duration::ZERO;
        self.ended.cancel();
    }

    async fn send_release(&self) {
        if self.state.lock().is_abandoned {
            return;
        }
        let LeaseCredentials { lease_id, secret } = self.credentials;
        let request = ReleaseLease { lease_id, secret };
        let result = self.cluster.call_with_timeout(request, RELEASE_TIMEOUT);
        if let Err(error) = result.await {
            tracing::debug!(%lease_id, %error, "the lease was not released and will expire");
        }
    }

    async fn maintain(self: Arc<Self>, duration: Duration) {
        let reason = tokio::select! {
            biased;
            () = self.ended.cancelled() => return self.send_release().await,
            () = self.wait_for_deadline() => "it expired before a renewal succeeded",
            () = self.renew_until_refused(duration) => "it expired or was revoked",
            () = self.update_until_refused() => "it expired or was revoked",
        };
        self.end();
        let lease_id = self.credentials.lease_id;
        tracing::warn!(%lease_id, "lease {lease_id} has ended: {reason}; reads under it now fail");
    }

    async fn wait_for_deadline(&self) {
        while let Ok(remaining_time) = self.get_remaining_time() {
            sleep(remaining_time.min(MAX_EXPIRY_CHECK_INTERVAL)).await;
        }
    }

    async fn renew_until_refused(&self, mut duration: Duration) {
        let LeaseCredentials { lease_id, secret } = self.credentials;
        while let Ok(remaining_time) = self.get_remaining_time() {
            let renewal_interval = (duration / 4).min(REQUEST_TIMEOUT);
            let delay = (remaining_time + renewal_interval).saturating_sub(duration);
            sleep(delay.max(RETRY_DELAY)).await;
            let sent_at = self.get_boot_time();
            let request = RenewLease { lease_id, secret };
            let timeout = (duration / 2).min(REQUEST_TIMEOUT);
            match self.cluster.call_with_timeout(request, timeout).await {
                Ok(granted_duration) => duration = granted_duration,
                Err(ClientError::Metadata(MetadataError::LeaseEnded(_))) => return,
                Err(error) => {
                    tracing::debug!(%lease_id, %error, "lease renewal failed");
                    continue;
                }
            }
            let mut state = self.state.lock();
            if self.get_boot_time() < state.deadline {
                state.deadline = state.deadline.max(compute_deadline(sent_at, duration));
            }
        }
    }

    /// Removes the pins whose delay has passed. Returns the pins to send, if they changed, and
    /// whether an unused pin remains.
    fn take_update(&self) -> (Option<LeasePins>, bool) {
        let now = self.get_boot_time();
        let state = &mut *self.state.lock();
        let min_pinned_id = state.min_pinned_id;
        let is_listed =
            |id: &SnapshotId| min_pinned_id.is_none_or(|min_pinned_id| *id < min_pinned_id);
        state.pins.retain(|id, entry| {
            let is_kept = entry.use_count > 0 || now < entry.released_at + UNPIN_DELAY;
            state.needs_update |= !is_kept && is_listed(id);
            is_kept
        });
        let update = std::mem::take(&mut state.needs_update).then(|| {
            let listed = state.pins.iter().filter(|(id, _)| is_listed(id));
            let snapshots = listed.map(|(id, entry)| (*id, entry.since)).collect();
            LeasePins {
                min_pinned_id,
                snapshots,
            }
        });
        (update, state.pins.values().any(|pin| pin.use_count == 0))
    }

    async fn update_until_refused(&self) {
        let LeaseCredentials { lease_id, secret } = self.credentials;
        let mut version = 0;
        loop {
            let (update, has_unused_pin) = self.take_update();
            let Some(pins) = update else {
                tokio::select! {
                    biased;
                    () = self.changed.notified() => {}
                    () = sleep(UNPIN_DELAY), if has_unused_pin => {}
                }
                continue;
            };
            // Boot time keeps versions increasing across a resume.
            version = (self.get_boot_time().as_micros() as u64).max(version + 1);
            let request = UpdateLease {
                lease_id,
                secret,
                version,
                pins: pins.clone(),
            };
            let result = self.cluster.call_with_timeout(request, REQUEST_TIMEOUT);
            match result.await {
                Ok(gone_ids) => {
                    // Only this task removes entries.
                    let state = self.state.lock();
                    for id in pins.snapshots.keys() {
                        let status = match gone_ids.contains(id) {
                            true => PinStatus::Gone,
                            false => PinStatus::Held,
                        };
                        state.pins[id].status.send_replace(status);
                    }
                }
                Err(ClientError::Metadata(MetadataError::LeaseEnded(_))) => return,
                Err(error) => {
                    tracing::debug!(%lease_id, %error, "lease update failed");
                    self.state.lock().needs_update = true;
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }
}

/// Keeps one snapshot from being deleted until it is dropped or its lease ends.
pub struct SnapshotPin {
    lease: Lease,
    snapshot_id: SnapshotId,
}

impl SnapshotPin {
    pub fn lease(&self) -> &Lease {
        &self.lease
    }

    pub fn snapshot_id(&self) -> SnapshotId {
        self.snapshot_id
    }

    /// Fails with `LeaseEnded` once the snapshot may have been deleted.
    pub fn check(&self) -> Result<()> {
        self.lease.get_remaining_time().map(drop)
    }
}

impl Drop for SnapshotPin {
    fn drop(&mut self) {
        let client = &self.lease.client;
        let mut state = client.state.lock();
        let is_listed = !state.is_in_pinned_range(self.snapshot_id);
        if let Some(entry) = state.pins.get_mut(&self.snapshot_id) {
            entry.use_count -= 1;
            entry.released_at = client.get_boot_time();
            if entry.use_count == 0 && is_listed {
                client.changed.notify_one();
            }
        }
    }
}
