//! The pins of HTTP readers. HTTP has no close, so a pin lasts until its snapshot has been idle.
//!
//! Each token has one lease for each database, so `lease list` shows who pins what.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use pagelayer_client::{
    ClientError, Cluster, Lease, LeaseOptions, Result, SnapshotPin, SnapshotReader,
};
use pagelayer_core::{DatabaseId, SnapshotId, SnapshotSelector};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

const SWEEP_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holder {
    pub database_id: DatabaseId,
    pub token_name: String,
}

pub struct PinnedSnapshot {
    pub reader: SnapshotReader,
    pub pin: SnapshotPin,
}

struct Entry {
    snapshot: Arc<PinnedSnapshot>,
    used_at: Instant,
}

pub struct PinTable {
    cluster: Cluster,
    gateway_name: String,
    leases: tokio::sync::Mutex<BTreeMap<Holder, Lease>>,
    entries: Mutex<BTreeMap<(Holder, SnapshotId), Entry>>,
}

/// The readers of a gateway that stops need time to pin their snapshots on another one.
impl Drop for PinTable {
    fn drop(&mut self) {
        self.leases.get_mut().values().for_each(Lease::abandon);
    }
}

impl PinTable {
    pub fn new(cluster: Cluster, gateway_name: String) -> Self {
        Self {
            cluster,
            gateway_name,
            leases: tokio::sync::Mutex::default(),
            entries: Mutex::default(),
        }
    }

    /// Resolves and pins `selector`. A snapshot whose pin has ended is pinned again if it is retained.
    pub async fn pin_snapshot(
        &self,
        holder: &Holder,
        selector: SnapshotSelector,
    ) -> Result<Arc<PinnedSnapshot>> {
        if let SnapshotSelector::Id(id) = selector
            && let Some(snapshot) = self.use_entry(holder, id)
        {
            return Ok(snapshot);
        }
        loop {
            let open = SnapshotReader::open(&self.cluster, holder.database_id, selector.clone());
            let reader = open.await?;
            let id = reader.record().id;
            if let Some(snapshot) = self.use_entry(holder, id) {
                return Ok(snapshot);
            }
            let pin = match self.get_lease(holder).await?.pin(id).await {
                // A newer snapshot was published and this one was deleted before the pin.
                Err(ClientError::SnapshotGone(_)) if selector == SnapshotSelector::Latest => {
                    continue;
                }
                result => result?,
            };
            // A concurrent request may have added the entry, which every response must share.
            let mut entries = self.entries.lock();
            let entry = entries.get(&(holder.clone(), id));
            if let Some(entry) = entry.filter(|entry| entry.snapshot.pin.check().is_ok()) {
                return Ok(entry.snapshot.clone());
            }
            let snapshot = Arc::new(PinnedSnapshot { reader, pin });
            let entry = Entry {
                snapshot: snapshot.clone(),
                used_at: Instant::now(),
            };
            entries.insert((holder.clone(), id), entry);
            return Ok(snapshot);
        }
    }

    fn use_entry(&self, holder: &Holder, id: SnapshotId) -> Option<Arc<PinnedSnapshot>> {
        let mut entries = self.entries.lock();
        let entry = entries.get_mut(&(holder.clone(), id))?;
        entry.snapshot.pin.check().ok()?;
        entry.used_at = Instant::now();
        Some(entry.snapshot.clone())
    }

    async fn get_lease(&self, holder: &Holder) -> Result<Lease> {
        let mut leases = self.leases.lock().await;
        if let Some(lease) = leases.get(holder)
            && lease.get_remaining_time().is_ok()
        {
            return Ok(lease.clone());
        }
        let options = LeaseOptions {
            holder: format!("token {} (HTTP, {})", holder.token_name, self.gateway_name),
            ..LeaseOptions::default()
        };
        let lease = Lease::acquire(&self.cluster, holder.database_id, options).await?;
        leases.insert(holder.clone(), lease.clone());
        Ok(lease)
    }

    /// Also ends the leases of revoked tokens, and so their responses in progress.
    pub async fn release_idle_pins(&self, idle_timeout: Duration) -> Infallible {
        loop {
            sleep(SWEEP_INTERVAL).await;
            let mut leases = self.leases.lock().await;
            let authenticator = &self.cluster.context().authenticator;
            let is_revoked =
                |holder: &Holder, _: &mut _| authenticator.is_revoked(&holder.token_name);
            for (_, lease) in leases.extract_if(.., is_revoked) {
                tokio::spawn(async move { lease.release().await });
            }
            let mut entries = self.entries.lock();
            entries.retain(|_, entry| {
                // A response in progress holds a reference.
                if Arc::strong_count(&entry.snapshot) > 1 {
                    entry.used_at = Instant::now();
                }
                entry.used_at.elapsed() < idle_timeout && entry.snapshot.pin.check().is_ok()
            });
            leases.retain(|holder, _| {
                let mut later_entries = entries.range((holder.clone(), SnapshotId(0))..);
                later_entries
                    .next()
                    .is_some_and(|(key, _)| key.0 == *holder)
            });
            metrics::gauge!("pagelayer_gateway_http_pins").set(entries.len() as f64);
        }
    }
}
