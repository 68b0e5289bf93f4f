//! Follows one database for a process that serves readers: resolves `latest`, and prepares each
//! snapshot before the metadata leader publishes it (journal/publication-readiness.md).

mod latest;

use std::time::Duration;

use pagelayer_core::{Checksum, DatabaseId, SnapshotId};
use pagelayer_rpc::protocol::metadata::{
    DatabaseView, IDLE_READINESS_INTERVAL, ReaderKind, ReportReadiness, WatchDatabase,
};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, timeout};

pub use self::latest::LATEST_TIMEOUT;
use self::latest::LatestTracker;
use crate::{Cluster, Result};

/// New snapshots are prepared for this long after the last use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
const WATCH_TIMEOUT: Duration = Duration::from_secs(10);
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(200);

pub struct DatabaseFollower {
    cluster: Cluster,
    database_id: DatabaseId,
    kind: ReaderKind,
    reader_id: u64,
    latest: LatestTracker,
    views: watch::Sender<Option<DatabaseView>>,
    /// Boot time.
    active_until: Mutex<Duration>,
    activated: Notify,
}

impl DatabaseFollower {
    pub fn new(cluster: Cluster, database_id: DatabaseId, kind: ReaderKind) -> Self {
        Self {
            reader_id: cluster.context().environment.random_u64(),
            latest: LatestTracker::new(cluster.clone(), database_id),
            cluster,
            database_id,
            kind,
            views: watch::Sender::default(),
            active_until: Mutex::default(),
            activated: Notify::new(),
        }
    }

    /// Returns the id that was the latest at some instant during the call (I12).
    pub async fn resolve_latest(&self) -> Result<Option<SnapshotId>> {
        self.latest.resolve().await
    }

    /// A lower bound of the latest id. Never waits.
    pub fn get_known_latest(&self) -> Option<SnapshotId> {
        self.latest.get_known()
    }

    pub fn record_published(&self, snapshot_id: SnapshotId) {
        self.latest.record_published(snapshot_id);
    }

    /// Whether `snapshot_id` is at most the latest id. The snapshot may have been deleted since.
    pub async fn is_published(&self, snapshot_id: SnapshotId) -> Result<bool> {
        let id = Some(snapshot_id);
        Ok(id <= self.get_known_latest() || id <= self.resolve_latest().await?)
    }

    /// Makes this process active: it prepares new snapshots, and their publication waits for it.
    pub fn record_use(&self) {
        let now = self.cluster.context().environment.boot_time();
        if std::mem::replace(&mut *self.active_until.lock(), now + IDLE_TIMEOUT) <= now {
            self.activated.notify_one();
        }
    }

    pub fn is_active(&self) -> bool {
        self.cluster.context().environment.boot_time() < *self.active_until.lock()
    }

    /// The view is updated while [`Self::run`] is polled.
    pub fn watch_views(&self) -> watch::Receiver<Option<DatabaseView>> {
        self.views.subscribe()
    }

    /// Returns a name in a mount's `snapshots/` that opens the snapshot before and after its
    /// publication. Deriving it takes a token, with which the unpublished pages are readable anyway.
    pub fn get_private_directory(&self, snapshot_id: SnapshotId) -> String {
        format!("{snapshot_id}~{:x}", self.get_private_nonce(snapshot_id))
    }

    pub fn get_private_nonce(&self, snapshot_id: SnapshotId) -> u64 {
        let token_hash = self.cluster.context().config.token.hash();
        self.compute_private_nonce(&token_hash, snapshot_id)
    }

    /// Whether `nonce` is from [`Self::get_private_nonce`] with a valid token for all tables.
    pub fn is_private_nonce(&self, snapshot_id: SnapshotId, nonce: u64) -> bool {
        self.cluster.view().tokens.iter().any(|token| {
            !token.is_revoked
                && token.allowed_tables.is_none()
                && self.compute_private_nonce(&token.hash, snapshot_id) == nonce
        })
    }

    fn compute_private_nonce(&self, token_hash: &str, snapshot_id: SnapshotId) -> u64 {
        let input = format!("{token_hash} {} {snapshot_id}", self.database_id);
        u128::from_le_bytes(Checksum::compute(input.as_bytes()).0) as u64
    }

    /// Never returns. While this process is active, calls `prepare` for each snapshot that is to
    /// become the latest, one at a time. Its future is dropped if the snapshot is published first.
    pub async fn run<F: Future<Output = ()>>(&self, prepare: impl FnMut(SnapshotId) -> F) {
        tokio::join!(
            biased;
            self.watch_database(),
            self.latest.renew_while_used(),
            self.prepare_snapshots(prepare)
        );
    }

    async fn watch_database(&self) {
        let mut known_version = None;
        loop {
            let request = WatchDatabase {
                database_id: self.database_id,
                known_version,
                max_wait: WATCH_TIMEOUT,
            };
            match self.cluster.call_long_poll(request, WATCH_TIMEOUT).await {
                Ok(view) => {
                    known_version = Some(view.version);
                    if let Some(latest) = &view.latest {
                        self.record_published(latest.id);
                    }
                    self.views.send_replace(Some(view));
                }
                Err(error) => {
                    tracing::debug!(%error, database_id = %self.database_id, "cannot watch the database");
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    async fn prepare_snapshots<F: Future<Output = ()>>(
        &self,
        mut prepare: impl FnMut(SnapshotId) -> F,
    ) {
        let mut prepared_id = SnapshotId(0);
        loop {
            while !self.is_active() {
                self.activated.notified().await;
            }
            let known_version = self.views.borrow().as_ref().map(|view| view.version);
            let target_id = self.report_readiness(prepared_id).await;
            let skipped_id = prepared_id.max(self.get_known_latest().unwrap_or_default());
            if let Some(target_id) = target_id.filter(|id| *id > skipped_id) {
                let is_published =
                    |view: &DatabaseView| view.latest.map(|record| record.id) >= Some(target_id);
                prepared_id = tokio::select! {
                    biased;
                    () = prepare(target_id) => target_id,
                    () = self.wait_for_view(is_published) => {
                        metrics::counter!("pagelayer_late_preparations_total").increment(1);
                        prepared_id
                    }
                };
            } else {
                let has_new_target = |view: &DatabaseView| {
                    Some(view.version) > known_version
                        && (view.staged.first()).is_some_and(|(record, _)| record.id > prepared_id)
                };
                let _ = timeout(IDLE_READINESS_INTERVAL, self.wait_for_view(has_new_target)).await;
            }
            if !self.is_active() {
                self.report_readiness(prepared_id).await;
            }
        }
    }

    async fn wait_for_view(&self, predicate: impl Fn(&DatabaseView) -> bool) {
        let mut views = self.watch_views();
        let _ = (views.wait_for(|view| view.as_ref().is_some_and(&predicate))).await;
    }

    /// Returns the snapshot to prepare.
    async fn report_readiness(&self, prepared_id: SnapshotId) -> Option<SnapshotId> {
        let request = ReportReadiness {
            database_id: self.database_id,
            reader_id: self.reader_id,
            kind: self.kind,
            prepared_id,
            is_active: self.is_active(),
        };
        match self
            .cluster
            .call_with_timeout(request, REPORT_TIMEOUT)
            .await
        {
            Ok(target) => Some(target?.snapshot_id),
            Err(error) => {
                // There is no leader, or its release lacks the method.
                tracing::debug!(%error, "cannot report readiness");
                Some(self.views.borrow().as_ref()?.staged.last()?.0.id)
            }
        }
    }
}
