//! Applies Raft entries to the state in memory, and persists it in Raft snapshots.
//!
//! Invariants:
//! - The snapshot file only moves forward, and is durable before the log that it covers is purged.
//! - The authenticator knows every token of the applied state.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::alias::{SnapshotMetaOf, SnapshotOf};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder};
use pagelayer_core::disk::Disk;
use pagelayer_core::{Environment, FormatLevel, RaftIndex};
use pagelayer_rpc::Authenticator;
use parking_lot::{Mutex, RwLock};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::record_file::{
    append_record, decode_record, read_file, replace_file, retry_write, take_record,
};
use super::{Entry, LogId, StoredMembership, Types, get_required_level, list_members};
use crate::state::{Outcome, State};

const FILE_NAME: &str = "raft.snapshot";

type Snapshot = SnapshotOf<Types, Bytes>;

#[derive(Default, Serialize, Deserialize)]
pub struct AppliedState {
    pub log_id: Option<LogId>,
    pub membership: StoredMembership,
    pub state: State,
}

impl AppliedState {
    fn decode(mut bytes: &[u8]) -> io::Result<Option<Self>> {
        let Some(body) = take_record(&mut bytes) else {
            return Ok(None);
        };
        let (level, mut applied) =
            decode_record::<Self>("the Raft snapshot", body).map_err(io::Error::other)?;
        applied.state.format_level = level;
        Ok(Some(applied))
    }

    fn create_snapshot(&self, bytes: Bytes) -> Snapshot {
        let meta = SnapshotMetaOf::<Types> {
            last_log_id: self.log_id,
            last_membership: self.membership.clone(),
        };
        Snapshot {
            meta,
            snapshot: bytes,
        }
    }

    fn apply_entry(&mut self, entry: Entry) -> Outcome {
        self.log_id = Some(entry.log_id);
        self.state.raft_index = RaftIndex(entry.log_id.index);
        match entry.payload {
            EntryPayload::Normal(proposal) => {
                return self.state.apply(entry.log_id.leader_id.term, proposal);
            }
            EntryPayload::Membership(membership) => {
                (self.state.cluster).set_metadata_nodes(list_members(&membership));
                self.membership = StoredMembership::new(self.log_id, membership);
            }
            EntryPayload::Blank => {}
        }
        Ok(Vec::new())
    }
}

#[derive(Clone)]
pub struct StateMachine(Arc<StateMachineStore>);

struct StateMachineStore {
    applied: RwLock<AppliedState>,
    cluster_version: watch::Sender<u64>,
    /// A hash of the versions and layers of all databases.
    database_versions: watch::Sender<u64>,
    snapshot: Mutex<Option<Snapshot>>,
    /// Held while the snapshot file is written.
    file_lock: tokio::sync::Mutex<()>,
    disk: Arc<dyn Disk>,
    environment: Environment,
    authenticator: Authenticator,
}

impl StateMachine {
    /// Loads the last Raft snapshot. A damaged one counts as missing (I8). Blocks.
    pub fn open(
        disk: Arc<dyn Disk>,
        environment: Environment,
        authenticator: Authenticator,
    ) -> io::Result<Self> {
        let bytes = Bytes::from(read_file(&*disk, FILE_NAME)?);
        let applied = AppliedState::decode(&bytes)?;
        if applied.is_none() && !bytes.is_empty() {
            tracing::warn!("{FILE_NAME} is damaged; renaming it to {FILE_NAME}.damaged");
            disk.rename(FILE_NAME, &format!("{FILE_NAME}.damaged"))?;
        }
        let snapshot = (applied.as_ref()).map(|applied| applied.create_snapshot(bytes));
        let state_machine = Self(Arc::new(StateMachineStore {
            applied: RwLock::new(applied.unwrap_or_default()),
            cluster_version: watch::Sender::default(),
            database_versions: watch::Sender::default(),
            snapshot: Mutex::new(snapshot),
            file_lock: tokio::sync::Mutex::default(),
            disk,
            environment,
            authenticator,
        }));
        state_machine.notify_watchers();
        Ok(state_machine)
    }

    /// Reads the local state, which may be stale.
    pub fn read<T>(&self, read: impl FnOnce(&AppliedState) -> T) -> T {
        read(&self.0.applied.read())
    }

    /// Signals each change of the cluster view.
    pub fn watch_cluster(&self) -> watch::Receiver<u64> {
        self.0.cluster_version.subscribe()
    }

    /// Signals each snapshot that is staged or published, and each compaction.
    pub fn watch_databases(&self) -> watch::Receiver<u64> {
        self.0.database_versions.subscribe()
    }

    fn notify_watchers(&self) {
        let send_version = |sender: &watch::Sender<u64>, version| {
            sender.send_if_modified(|old| std::mem::replace(old, version) != version)
        };
        let state = &self.0.applied.read().state;
        if send_version(&self.0.cluster_version, state.cluster.view.version) {
            (self.0.authenticator).insert_tokens(&state.cluster.view.tokens);
        }
        let mut hasher = DefaultHasher::new();
        for database in state.databases.values() {
            database.version.hash(&mut hasher);
            (database.manifest.layers.iter()).for_each(|layer| layer.root.id.hash(&mut hasher));
        }
        send_version(&self.0.database_versions, hasher.finish());
    }

    async fn save_snapshot(&self, snapshot: Snapshot) {
        let _file_lock = self.0.file_lock.lock().await;
        let saved_id = (self.0.snapshot.lock().as_ref()).and_then(|saved| saved.meta.last_log_id);
        if saved_id > snapshot.meta.last_log_id {
            return;
        }
        let (disk, bytes) = (self.0.disk.clone(), snapshot.snapshot.clone());
        retry_write(&self.0.environment, FILE_NAME, move || {
            replace_file(&*disk, FILE_NAME, &bytes)
        })
        .await;
        *self.0.snapshot.lock() = Some(snapshot);
    }
}

impl RaftSnapshotBuilder<Types> for StateMachine {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let snapshot = self.read(|applied| {
            let mut bytes = Vec::new();
            append_record(&mut bytes, applied.state.format_level, applied);
            applied.create_snapshot(bytes.into())
        });
        self.save_snapshot(snapshot.clone()).await;
        Ok(snapshot)
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        Ok(self.read(|applied| (applied.log_id, applied.membership.clone())))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let level = get_required_level(&entry);
            if !level.is_supported() {
                return Err(io::Error::other(format!(
                    "the cluster has format level {level}, but this release supports level {}",
                    FormatLevel::NEWEST
                )));
            }
            let outcome = self.0.applied.write().apply_entry(entry);
            self.notify_watchers();
            if let Some(responder) = responder {
                responder.send(outcome);
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        self.clone()
    }

    async fn install_snapshot(
        &mut self,
        _meta: &SnapshotMetaOf<Types>,
        bytes: Bytes,
    ) -> io::Result<()> {
        let applied = AppliedState::decode(&bytes)?
            .ok_or_else(|| io::Error::other("the received Raft snapshot is damaged"))?;
        self.save_snapshot(applied.create_snapshot(bytes)).await;
        *self.0.applied.write() = applied;
        self.notify_watchers();
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.0.snapshot.lock().clone())
    }
}
