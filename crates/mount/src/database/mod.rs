//! One database of the mount: its links, its current lease, and the tasks that prepare its snapshots.

mod follower;
mod prefetch;
pub mod preload;

use std::sync::Arc;

use pagelayer_client::{
    ClientError, DatabaseFollower, LATEST_TIMEOUT, Lease, LeaseOptions, ReaderKind, Result,
};
use pagelayer_core::{DatabaseId, SnapshotId, SnapshotRecord, SnapshotSelector};
use pagelayer_rpc::protocol::metadata::{GetSnapshot, MetadataError};
use parking_lot::Mutex;

use self::follower::follow_database;
use self::prefetch::UsageTracker;
use self::preload::Preloader;
use crate::aliases::{AliasTable, DirectoryName};
use crate::pool::{InodeDirectory, InodePool};
use crate::read_ahead::DatabaseReadAhead;
use crate::resume_table::{Record, RecordSlot};
use crate::services::Services;

pub struct Database {
    pub id: DatabaseId,
    pub name: String,
    pub services: Arc<Services>,
    pub follower: DatabaseFollower,
    pub aliases: Mutex<AliasTable>,
    pub read_ahead: Arc<DatabaseReadAhead>,
    pub preloader: Preloader,
    pub usage: Mutex<UsageTracker>,
    inodes: InodeDirectory,
    pool: Mutex<Option<Arc<InodePool>>>,
    acquisition_lock: tokio::sync::Mutex<()>,
    latest_record: Mutex<Option<(SnapshotId, RecordSlot)>>,
}

/// A caller in the kernel ignores signals until the reply, so waits for locks count too.
async fn run_with_timeout<T>(action: &str, call: impl Future<Output = Result<T>>) -> Result<T> {
    (tokio::time::timeout(LATEST_TIMEOUT, call).await).map_err(|_| {
        ClientError::Unavailable(format!(
            "no metadata leader {action} within {LATEST_TIMEOUT:?}"
        ))
    })?
}

impl Database {
    pub fn new(
        services: Arc<Services>,
        inodes: InodeDirectory,
        id: DatabaseId,
        name: String,
    ) -> Arc<Self> {
        Arc::new(Self {
            id,
            name,
            follower: DatabaseFollower::new(services.cluster.clone(), id, ReaderKind::Mount),
            read_ahead: DatabaseReadAhead::new(services.clone(), id),
            services,
            aliases: Mutex::default(),
            preloader: Preloader::default(),
            usage: Mutex::default(),
            inodes,
            pool: Mutex::default(),
            acquisition_lock: tokio::sync::Mutex::default(),
            latest_record: Mutex::default(),
        })
    }

    pub fn get_current_pool(&self) -> Option<Arc<InodePool>> {
        let pool = self.pool.lock().clone();
        pool.filter(|pool| pool.lease.get_remaining_time().is_ok())
    }

    /// Returns the pool of a live lease, and acquires one if there is none.
    pub async fn get_pool(self: &Arc<Self>) -> Result<Arc<InodePool>> {
        if let Some(pool) = self.get_current_pool() {
            return Ok(pool);
        }
        run_with_timeout("granted a lease", self.acquire_pool()).await
    }

    async fn acquire_pool(self: &Arc<Self>) -> Result<Arc<InodePool>> {
        let _acquisition_guard = self.acquisition_lock.lock().await;
        if let Some(pool) = self.get_current_pool() {
            return Ok(pool);
        }
        let options = LeaseOptions {
            holder: self.services.options.name.clone(),
            peer_address: self.services.pages.peer_address.clone(),
            pins_latest: true,
        };
        let lease = Lease::acquire(&self.services.cluster, self.id, options).await?;
        tracing::info!(lease_id = %lease.id(), database = self.name, "lease acquired");
        let record = Record::Lease(self.id, lease.credentials(), lease.duration());
        Ok(self.install_lease(lease, self.services.resume_table.add_record(record)))
    }

    pub fn install_lease(self: &Arc<Self>, lease: Lease, record: RecordSlot) -> Arc<InodePool> {
        let (services, inodes) = (self.services.clone(), self.inodes.clone());
        let pool = Arc::new(InodePool::new(services, inodes, self.id, lease, record));
        let _previous = self.pool.lock().replace(pool.clone());
        tokio::spawn(follow_database(self.clone(), pool.clone()));
        pool
    }

    pub fn remove_pool(&self, pool: &Arc<InodePool>) {
        self.pool
            .lock()
            .take_if(|current| Arc::ptr_eq(current, pool));
    }

    /// Returns whether the open follows a link change inside one `connect()`.
    pub fn record_open(&self, thread_id: u32, snapshot_id: SnapshotId) -> bool {
        self.follower.record_use();
        self.aliases.lock().record_open(thread_id, snapshot_id)
    }

    /// Returns the published snapshot that `link` names at this instant.
    pub async fn resolve_link(self: &Arc<Self>, link: &SnapshotSelector) -> Result<SnapshotId> {
        if *link == SnapshotSelector::Latest {
            // The lease must exist first, or the answer could be deleted before it is opened.
            let resolve = async {
                self.get_pool().await?;
                self.follower.resolve_latest().await
            };
            let latest_id = run_with_timeout("confirmed the latest snapshot", resolve).await?;
            return latest_id.ok_or_else(|| MetadataError::NotFound(link.to_string()).into());
        }
        let request = GetSnapshot {
            database_id: self.id,
            selector: link.clone(),
            allow_staged: false,
        };
        let snapshot_id = self.services.cluster.call(request).await?.record.id;
        self.follower.record_published(snapshot_id);
        Ok(snapshot_id)
    }

    /// Returns the directory that `link`, which names `snapshot_id`, points to for `thread_id`.
    pub fn choose_directory(
        &self,
        link: &SnapshotSelector,
        snapshot_id: SnapshotId,
        thread_id: u32,
    ) -> DirectoryName {
        if *link == SnapshotSelector::Latest {
            let mut latest_record = self.latest_record.lock();
            if latest_record
                .as_ref()
                .is_none_or(|(id, _)| *id < snapshot_id)
            {
                let record = Record::Latest(self.id, snapshot_id);
                *latest_record = Some((snapshot_id, self.services.resume_table.add_record(record)));
            }
        }
        let generate_nonce = || self.services.environment().random_u64();
        let target = self.services.stale_snapshots.get_directory(snapshot_id);
        self.aliases
            .lock()
            .resolve(thread_id, link, target, generate_nonce)
    }

    /// Returns the record of a retained snapshot that is published (I12), unless `name` is private.
    pub async fn find_snapshot(self: &Arc<Self>, name: DirectoryName) -> Result<SnapshotRecord> {
        let DirectoryName { snapshot_id, nonce } = name;
        let is_private = |nonce| self.follower.is_private_nonce(snapshot_id, nonce);
        if !self.follower.is_published(snapshot_id).await? && !nonce.is_some_and(is_private) {
            return Err(MetadataError::NotFound(format!("snapshot {snapshot_id}")).into());
        }
        Ok(*self
            .get_pool()
            .await?
            .get_reader(snapshot_id)
            .await?
            .record())
    }
}
