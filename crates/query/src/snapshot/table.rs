//! Resolves and opens the snapshots of one database.

use std::collections::BTreeMap;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use pagelayer_client::slice_file::SLICE_DIRECTORY;
use pagelayer_client::{ClientError, Cluster, DatabaseFollower, ReaderKind};
use pagelayer_core::{DatabaseId, SnapshotId, SnapshotSelector};
use pagelayer_frontend::{RequestError, Result};
use pagelayer_rpc::protocol::metadata::GetSnapshot;
use parking_lot::Mutex;

use super::Snapshot;
use super::layout::{LayoutCache, SnapshotLayout};
use super::lease::LeaseState;

/// The latest snapshot can be replaced and collected between resolving and opening it.
const MAX_RESOLVE_COUNT: usize = 3;
const MOUNT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

pub struct SnapshotTable {
    pub follower: DatabaseFollower,
    pub slice_directory: Arc<Path>,
    cluster: Cluster,
    database_id: DatabaseId,
    database_name: String,
    mount_point: PathBuf,
    layouts: Arc<LayoutCache>,
    snapshots: Mutex<BTreeMap<SnapshotId, Weak<Snapshot>>>,
}

pub fn convert_client_error(error: ClientError) -> RequestError {
    match error.is_retryable() {
        true => RequestError::Unavailable(error.to_string()),
        false => RequestError::Invalid(error.to_string()),
    }
}

impl SnapshotTable {
    pub fn new(
        cluster: Cluster,
        database_id: DatabaseId,
        database_name: String,
        mount_point: PathBuf,
        layout_bytes: u64,
    ) -> Self {
        Self {
            layouts: Arc::new(LayoutCache::new(cluster.clone(), database_id, layout_bytes)),
            follower: DatabaseFollower::new(cluster.clone(), database_id, ReaderKind::QueryService),
            slice_directory: mount_point
                .join(&database_name)
                .join(SLICE_DIRECTORY)
                .into(),
            cluster,
            database_id,
            database_name,
            mount_point,
            snapshots: Mutex::default(),
        }
    }

    /// Returns the ids of the snapshots that were closed since the last call.
    pub fn remove_closed(&self) -> Vec<SnapshotId> {
        let mut snapshots = self.snapshots.lock();
        let closed = snapshots.extract_if(.., |_, snapshot| snapshot.strong_count() == 0);
        closed.map(|(id, _)| id).collect()
    }

    /// Invalidates the open files when another mount has replaced theirs, and renews the lease
    /// reports of the newest. Never returns.
    pub async fn watch_mount(&self) {
        loop {
            tokio::time::sleep(MOUNT_CHECK_INTERVAL).await;
            // Listed first, so that none is newer than the mount with which it is compared.
            let snapshots = Vec::from_iter(self.snapshots.lock().values().cloned());
            let Ok(mount) = tokio::fs::metadata(self.mount_point.join(&self.database_name)).await
            else {
                continue;
            };
            for snapshot in snapshots.iter().filter_map(Weak::upgrade) {
                // The kernel keeps the attributes of a dead mount's file, so no check shows this.
                if snapshot.device_id != mount.dev() {
                    snapshot.record_lease_error(io::ErrorKind::NotConnected.into());
                } else if self.follower.is_active()
                    && Some(snapshot.id) >= self.follower.get_known_latest()
                {
                    snapshot.request_lease_report();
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
                        self.mount_point.display()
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
                        self.database_name
                    ))
                })
            }
            SnapshotSelector::Id(id) if self.follower.is_published(*id).await? => Ok(*id),
            _ => self.look_up_id(selector).await,
        }
    }

    async fn look_up_id(&self, selector: &SnapshotSelector) -> Result<SnapshotId, ClientError> {
        let request = GetSnapshot {
            database_id: self.database_id,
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
        let (name, directory) = (&self.database_name, self.follower.get_private_directory(id));
        let path = (self.mount_point).join(format!("{name}/snapshots/{directory}/{name}.duckdb"));
        let file = tokio::fs::File::open(&path).await?;
        let (device_id, file) = (file.metadata().await?.dev(), file.into_std().await);
        let mut snapshots = self.snapshots.lock();
        Ok(find_open(&snapshots).unwrap_or_else(|| {
            let snapshot = Arc::new(Snapshot {
                id,
                layout: SnapshotLayout::new(self.layouts.clone(), id, path.clone()),
                path,
                file,
                device_id,
                lease: LeaseState::new(self.cluster.context().environment.clone()),
                private_nonce: self.follower.get_private_nonce(id),
                slice_directory: self.slice_directory.clone(),
                slice_refusal: OnceLock::new(),
            });
            snapshots.insert(id, Arc::downgrade(&snapshot));
            snapshot
        }))
    }
}
