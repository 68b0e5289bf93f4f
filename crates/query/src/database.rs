//! Resolves and pins the snapshots of one database, and warms each before its publication.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use pagelayer_client::{ClientError, Cluster, DatabaseFollower, ReaderKind};
use pagelayer_core::{DatabaseId, SnapshotId, SnapshotSelector};
use pagelayer_frontend::{RequestError, Result};
use pagelayer_rpc::protocol::metadata::GetSnapshot;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Options;
use crate::cache::ResultCache;
use crate::instances::InstanceTable;
use crate::warming::{FrequentQueries, warm_snapshot};

/// The latest snapshot can be replaced and collected between resolving and opening it.
const MAX_RESOLVE_COUNT: usize = 3;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);

/// An open database file, for which the mount holds a lease.
pub struct Snapshot {
    pub id: SnapshotId,
    pub path: PathBuf,
    file: File,
    device_id: u64,
    /// When the last check of the lease started. Locked during a check.
    checked_at: Arc<tokio::sync::Mutex<Instant>>,
    lease_error: OnceLock<RequestError>,
}

impl Snapshot {
    /// P4. The kernel answers without a request to the mount while the lease lasts. After that, a
    /// paused mount blocks one thread for each snapshot, and the callers remain cancellable.
    pub async fn check_lease(self: &Arc<Self>) -> Result<()> {
        let requested_at = Instant::now();
        let mut checked_at = self.checked_at.clone().lock_owned().await;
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

    /// The error of an earlier check. It is permanent.
    pub fn get_lease_error(&self) -> Option<RequestError> {
        self.lease_error.get().cloned()
    }

    fn record_lease_error(&self, error: io::Error) {
        self.lease_error.get_or_init(|| {
            RequestError::Unavailable(format!(
                "snapshot {} is no longer held, because its lease expired or the mount stopped: {error}",
                self.id
            ))
        });
    }
}

pub struct Database {
    pub id: DatabaseId,
    pub cluster: Cluster,
    pub options: Arc<Options>,
    pub follower: DatabaseFollower,
    pub instances: InstanceTable,
    pub cache: ResultCache,
    pub frequent_queries: FrequentQueries,
    name: String,
    snapshots: Mutex<BTreeMap<SnapshotId, Weak<Snapshot>>>,
}

pub fn convert_client_error(error: ClientError) -> RequestError {
    match error.is_retryable() {
        true => RequestError::Unavailable(error.to_string()),
        false => RequestError::Invalid(error.to_string()),
    }
}

impl Database {
    pub fn new(cluster: Cluster, id: DatabaseId, name: String, options: Arc<Options>) -> Self {
        Self {
            id,
            follower: DatabaseFollower::new(cluster.clone(), id, ReaderKind::QueryService),
            instances: InstanceTable::new(options.clone()),
            cache: ResultCache::new(
                options.get_cache_bytes(),
                cluster.context().environment.clone(),
            ),
            frequent_queries: FrequentQueries::default(),
            snapshots: Mutex::default(),
            cluster,
            options,
            name,
        }
    }

    /// Never returns.
    pub async fn run(self: Arc<Self>) {
        let maintain = async {
            loop {
                tokio::time::sleep(MAINTENANCE_INTERVAL).await;
                self.instances
                    .enforce_limits(self.follower.get_known_latest());
                let closed_ids = Vec::from_iter(
                    (self.snapshots.lock())
                        .extract_if(.., |_, snapshot| snapshot.strong_count() == 0),
                );
                for (snapshot_id, _) in closed_ids {
                    self.cache.remove_snapshot(snapshot_id);
                }
                self.cache.record_size();
            }
        };
        let prepare = |snapshot_id| {
            let database = self.clone();
            async move {
                if let Err(error) = warm_snapshot(&database, snapshot_id).await {
                    tracing::warn!(%error, %snapshot_id, "cannot warm a snapshot");
                }
            }
        };
        tokio::join!(self.follower.run(prepare), maintain, self.watch_mount());
    }

    /// Invalidates the open files when another mount has replaced theirs. Never returns.
    async fn watch_mount(&self) {
        loop {
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
            // Listed first, so that none is newer than the mount with which it is compared.
            let snapshots = Vec::from_iter(self.snapshots.lock().values().cloned());
            let Ok(mount) = tokio::fs::metadata(self.options.mount_point.join(&self.name)).await
            else {
                continue;
            };
            for snapshot in snapshots.iter().filter_map(Weak::upgrade) {
                // The kernel keeps the attributes of a dead mount's file, so no check shows this.
                if snapshot.device_id != mount.dev() {
                    snapshot.record_lease_error(io::ErrorKind::NotConnected.into());
                }
            }
        }
    }

    /// Returns a published snapshot (I12). `latest` was the latest during the call (P3).
    pub async fn resolve_snapshot(&self, selector: &SnapshotSelector) -> Result<Arc<Snapshot>> {
        let is_latest = *selector == SnapshotSelector::Latest;
        let mut resolve_count = 0;
        loop {
            resolve_count += 1;
            let id = (self.resolve_id(selector).await).map_err(convert_client_error)?;
            let is_missing = |error: &io::Error| error.kind() == io::ErrorKind::NotFound;
            match self.open_snapshot(id).await {
                Ok(snapshot) => return Ok(snapshot),
                Err(error)
                    if is_missing(&error) && is_latest && resolve_count < MAX_RESOLVE_COUNT => {}
                Err(error) => {
                    if !is_latest {
                        // Tells a collected snapshot from a missing mount.
                        let selector = SnapshotSelector::Id(id);
                        self.look_up_id(&selector)
                            .await
                            .map_err(convert_client_error)?;
                    }
                    return Err(RequestError::Unavailable(format!(
                        "cannot open snapshot {id} through the mount at {}: {error}",
                        self.options.mount_point.display()
                    )));
                }
            }
        }
    }

    async fn resolve_id(&self, selector: &SnapshotSelector) -> Result<SnapshotId, ClientError> {
        match selector {
            SnapshotSelector::Latest => {
                self.follower.record_use();
                self.follower.resolve_latest().await?.ok_or_else(|| {
                    ClientError::Unavailable(format!(
                        "database {:?} has no snapshot yet",
                        self.name
                    ))
                })
            }
            SnapshotSelector::Id(id) if self.follower.is_published(*id).await? => Ok(*id),
            _ => self.look_up_id(selector).await,
        }
    }

    async fn look_up_id(&self, selector: &SnapshotSelector) -> Result<SnapshotId, ClientError> {
        let request = GetSnapshot {
            database_id: self.id,
            selector: selector.clone(),
            allow_staged: false,
        };
        Ok(self.cluster.call(request).await?.record.id)
    }

    /// Also opens an unpublished snapshot.
    pub async fn open_snapshot(&self, id: SnapshotId) -> io::Result<Arc<Snapshot>> {
        let find_open = |snapshots: &BTreeMap<_, Weak<Snapshot>>| {
            let snapshot = snapshots.get(&id).and_then(Weak::upgrade);
            snapshot.filter(|snapshot| snapshot.get_lease_error().is_none())
        };
        let snapshot = find_open(&self.snapshots.lock());
        if let Some(snapshot) = snapshot
            && snapshot.check_lease().await.is_ok()
        {
            return Ok(snapshot);
        }
        let (name, directory) = (&self.name, self.follower.get_private_directory(id));
        let path =
            (self.options.mount_point).join(format!("{name}/snapshots/{directory}/{name}.duckdb"));
        let file = tokio::fs::File::open(&path).await?;
        let (device_id, file) = (file.metadata().await?.dev(), file.into_std().await);
        let mut snapshots = self.snapshots.lock();
        Ok(find_open(&snapshots).unwrap_or_else(|| {
            let snapshot = Arc::new(Snapshot {
                id,
                path,
                file,
                device_id,
                checked_at: Arc::new(Instant::now().into()),
                lease_error: OnceLock::new(),
            });
            snapshots.insert(id, Arc::downgrade(&snapshot));
            snapshot
        }))
    }
}
