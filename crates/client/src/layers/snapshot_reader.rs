//! Reads one snapshot while compaction replaces its layers.
//!
//! Invariant (I3): the snapshot is resolved only against manifests that were read at a Raft index
//! where it was retained. All of them give the same result, so an outdated one is used until one of
//! its chunks is missing. A refresh that finds the snapshot deleted fails with `SnapshotGone`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagelayer_core::{
    DatabaseId, Manifest, PageKey, PageRef, RaftIndex, SnapshotRecord, SnapshotSelector,
};
use pagelayer_rpc::protocol::metadata::{GetSnapshot, SnapshotView};
use pagelayer_rpc::protocol::storage::ReadPriority;
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, sleep};

use crate::{ClientError, Cluster, PageTableStream, Result, VersionScan};

/// A lookup that takes this long may be waiting for an unreachable replica of a deleted chunk.
const SLOW_LOOKUP_DELAY: Duration = Duration::from_millis(100);

/// Does not pin the snapshot. Clones share the manifest.
#[derive(Clone)]
pub struct SnapshotReader(Arc<OpenSnapshot>);

struct OpenSnapshot {
    cluster: Cluster,
    database_id: DatabaseId,
    record: SnapshotRecord,
    manifest: RwLock<(RaftIndex, Arc<Manifest>)>,
    /// Replaces `manifest` once that fails. Until then, its cached chunks need no storage node.
    offered_manifest: Mutex<Option<(RaftIndex, Arc<Manifest>)>>,
    /// When the last successful refresh started. The lock makes concurrent refreshes share a call.
    refreshed_at: tokio::sync::Mutex<Option<Instant>>,
}

impl SnapshotReader {
    pub fn new(cluster: &Cluster, database_id: DatabaseId, view: SnapshotView) -> Self {
        Self(Arc::new(OpenSnapshot {
            cluster: cluster.clone(),
            database_id,
            record: view.record,
            manifest: RwLock::new((view.raft_index, Arc::new(view.manifest))),
            offered_manifest: Mutex::default(),
            refreshed_at: tokio::sync::Mutex::default(),
        }))
    }

    /// Opens a published snapshot.
    pub async fn open(
        cluster: &Cluster,
        database_id: DatabaseId,
        selector: SnapshotSelector,
    ) -> Result<Self> {
        let request = GetSnapshot {
            database_id,
            selector,
            allow_staged: false,
        };
        let view = cluster.call(request).await?;
        Ok(Self::new(cluster, database_id, view))
    }

    pub fn record(&self) -> &SnapshotRecord {
        &self.0.record
    }

    pub fn database_id(&self) -> DatabaseId {
        self.0.database_id
    }

    pub fn cluster(&self) -> &Cluster {
        &self.0.cluster
    }

    pub fn manifest(&self) -> Arc<Manifest> {
        self.0.manifest.read().1.clone()
    }

    /// Adopts a newer manifest. The snapshot must have been retained at `raft_index`.
    pub fn update_manifest(&self, raft_index: RaftIndex, manifest: &Manifest) {
        let mut current = self.0.manifest.write();
        if raft_index > current.0 {
            *current = (raft_index, Arc::new(manifest.clone()));
        }
    }

    /// Saves the next refresh its call to the metadata leader. The snapshot must have been retained
    /// at `raft_index`, unless that is before the reader's own manifest.
    pub fn offer_manifest(&self, raft_index: RaftIndex, manifest: Arc<Manifest>) {
        *self.0.offered_manifest.lock() = Some((raft_index, manifest));
    }

    /// Like [`Self::lookup`], without I/O and on any thread. Returns `None` on a chunk cache miss.
    pub fn try_lookup(&self, key: PageKey) -> Option<Option<PageRef>> {
        let manifest = self.0.manifest.read();
        self.cluster()
            .try_lookup_page(&manifest.1, self.record().id, key)
    }

    /// Returns the version of `key`, or `None` for a page of zeros.
    pub async fn lookup(&self, key: PageKey) -> Result<Option<PageRef>> {
        loop {
            let manifest = self.manifest();
            let refresh_if_slow = async {
                sleep(SLOW_LOOKUP_DELAY).await;
                match self.refresh_manifest(&manifest).await {
                    Ok(true) => Ok(()),
                    Err(error @ ClientError::SnapshotGone(_)) => Err(error),
                    _ => std::future::pending().await,
                }
            };
            tokio::select! {
                biased;
                result = self.cluster().lookup_page(&manifest, self.record().id, key) => match result {
                    Ok(page) => return Ok(page),
                    Err(error) => self.recover_from(error, &manifest).await?,
                },
                result = refresh_if_slow => result?,
            }
        }
    }

    /// Returns the stored bytes of `key`, which may be fewer than a full page.
    pub async fn read_page(&self, key: PageKey) -> Result<Option<Bytes>> {
        match self.lookup(key).await? {
            Some(page) => Ok(Some(self.fetch_page(page, ReadPriority::Demand).await?)),
            None => Ok(None),
        }
    }

    /// Reads a page of this snapshot. If it has been freed, the error is `SnapshotGone`.
    pub async fn fetch_page(&self, page: PageRef, priority: ReadPriority) -> Result<Bytes> {
        let result = self.cluster().read_page(page, priority).await;
        if let Err(ClientError::PageNotFound(_)) = result {
            self.refresh_manifest(&self.manifest()).await?;
        }
        result.map_err(|error| self.classify_error(error))
    }

    /// A page of a retained snapshot is not lost while a node that may have its last copy is down.
    /// The placement does not tell: it names other nodes after `rereplication_delay`.
    fn classify_error(&self, error: ClientError) -> ClientError {
        let view = self.cluster().view();
        match (&error, view.storage_nodes.values().find(|node| !node.is_up)) {
            (ClientError::PageNotFound(page_id), Some(node)) => ClientError::Unavailable(format!(
                "no storage node that is up holds page {page_id}, and {:?} is down",
                node.name
            )),
            _ => error,
        }
    }

    pub fn stream_pages(&self) -> PageTableStream {
        self.scan_versions().into_page_table(self.record().id)
    }

    /// Iterates over the versions that this snapshot and older ones can see. The versions of an
    /// older snapshot are complete only if it stays retained during the scan.
    pub fn scan_versions(&self) -> VersionScan {
        let (manifest, id) = (self.manifest(), self.record().id);
        VersionScan::new(self.cluster(), manifest, id, Some(self.clone()))
    }

    /// Succeeds if a read that failed on `used_manifest` can be repeated on another manifest.
    pub(super) async fn recover_from(
        &self,
        error: ClientError,
        used_manifest: &Manifest,
    ) -> Result<()> {
        if self.refresh_manifest(used_manifest).await? {
            Ok(())
        } else {
            Err(self.classify_error(error))
        }
    }

    /// Returns whether a layer of `used_manifest` has been replaced.
    async fn refresh_manifest(&self, used_manifest: &Manifest) -> Result<bool> {
        let is_replaced = || {
            let current = self.manifest();
            let mut used_layers = used_manifest.layers.iter();
            used_layers.any(|layer| !current.layers.contains(layer))
        };
        let offered_manifest = self.0.offered_manifest.lock().take();
        if let Some((raft_index, manifest)) = offered_manifest {
            self.update_manifest(raft_index, &manifest);
        }
        if is_replaced() {
            return Ok(true);
        }
        let requested_at = Instant::now();
        let mut refreshed_at = self.0.refreshed_at.lock().await;
        if !is_replaced() && *refreshed_at <= Some(requested_at) {
            let started_at = Instant::now();
            let request = GetSnapshot {
                database_id: self.0.database_id,
                selector: SnapshotSelector::Id(self.record().id),
                allow_staged: true,
            };
            let view = self.cluster().call(request).await?;
            self.update_manifest(view.raft_index, &view.manifest);
            *refreshed_at = Some(started_at);
        }
        Ok(is_replaced())
    }
}
