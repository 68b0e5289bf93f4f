//! A database: its manifest, snapshots and tags, and its creation and cloning.
//!
//! Invariants:
//! - Snapshots are published in order, and `latest_id` never decreases (P3).
//! - An unpublished snapshot is visible only to a caller that asks for unpublished snapshots (I12).
//! - The manifest has at most `Manifest::MAX_DEPTH` layers (I10).

use std::collections::BTreeMap;

use pagelayer_core::{
    CommitSequence, DatabaseId, Epoch, FileSizes, LayerRef, Manifest, RaftIndex, RecoveryPoint,
    SegmentId, SnapshotId, SnapshotRecord, SnapshotSelector, validate_database_name,
};
use pagelayer_rpc::protocol::metadata::*;
use serde::{Deserialize, Serialize};

use super::gateway::GatewayLease;
use super::history::History;
use super::{State, check_capacity};

const MAX_DATABASE_COUNT: usize = 1000;
const MAX_TAG_COUNT: usize = 10_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Database {
    pub name: String,
    /// Increases when a snapshot is staged or published.
    pub version: u64,
    pub manifest: Manifest,
    pub history: History,
    pub latest_id: Option<SnapshotId>,
    /// The committed snapshots that are not published, oldest first.
    pub staged: Vec<(SnapshotRecord, LayerRef)>,
    pub tags: BTreeMap<String, SnapshotId>,
    pub gateway: Option<GatewayLease>,
    pub lineage: u64,
    pub recovery_point: RecoveryPoint,
    pub segments: Vec<LogSegment>,
    /// The unsettled gateway epochs (I7).
    pub watermarks: BTreeMap<Epoch, u64>,
    // The remaining fields recognize retries.
    pub(super) replaced_segment_id: Option<SegmentId>,
    pub(super) replacement_epoch: Option<Epoch>,
    clone_request_id: Option<u64>,
}

impl Database {
    pub fn get_latest(&self) -> Option<&SnapshotRecord> {
        self.get_published(self.latest_id?).ok()
    }

    pub fn get_published(&self, id: SnapshotId) -> MetadataResult<&SnapshotRecord> {
        self.history.find_by_id(id, self.latest_id)
    }

    pub fn get_committed(&self, id: SnapshotId) -> MetadataResult<&SnapshotRecord> {
        let newest_id = self.history.get_newest().map(|record| record.id);
        self.history.find_by_id(id, newest_id)
    }

    pub fn find_snapshot(
        &self,
        selector: &SnapshotSelector,
        allow_staged: bool,
    ) -> MetadataResult<&SnapshotRecord> {
        match selector {
            SnapshotSelector::Latest => self.get_latest().ok_or_else(|| {
                MetadataError::NotFound(format!("a snapshot of database {:?}", self.name))
            }),
            SnapshotSelector::Id(id) if allow_staged => self.get_committed(*id),
            SnapshotSelector::Id(id) => self.get_published(*id),
            SnapshotSelector::Tag(name) => match self.tags.get(name) {
                Some(id) => self.get_published(*id),
                None => Err(MetadataError::NotFound(format!("tag {name:?}"))),
            },
            SnapshotSelector::At(time) => self.history.find_by_time(*time, self.latest_id),
        }
    }

    pub fn create_view(&self, raft_index: RaftIndex) -> DatabaseView {
        DatabaseView {
            version: self.version,
            raft_index,
            manifest: self.manifest.clone(),
            latest: self.get_latest().copied(),
            staged: self.staged.clone(),
        }
    }

    pub fn list_snapshots(&self) -> SnapshotListing {
        let records = self.history.list_records().copied();
        SnapshotListing {
            snapshots: records
                .filter(|record| Some(record.id) <= self.latest_id)
                .collect(),
            tags: self.tags.clone().into_iter().collect(),
        }
    }

    pub(super) fn stage_snapshot(&mut self, snapshot: &NewSnapshot) -> MetadataResult<()> {
        let NewSnapshot { record, layer } = *snapshot;
        let newest = self.history.get_newest();
        let expected_id = newest.map_or(SnapshotId(1), |newest| newest.id.next());
        if record.id != expected_id {
            return Err(MetadataError::Conflict(format!(
                "the new snapshot has id {}, expected {expected_id}",
                record.id
            )));
        }
        if let Some(newest) = newest
            && record.commit_sequence < newest.commit_sequence
        {
            return Err(MetadataError::Invalid(format!(
                "the new snapshot has commit sequence {}, expected at least {}",
                record.commit_sequence, newest.commit_sequence
            )));
        }
        if self.manifest.layers.len() >= Manifest::MAX_DEPTH {
            return Err(MetadataError::ChainTooDeep);
        }
        self.manifest.layers.insert(0, layer);
        self.history.add_snapshot(record);
        self.staged.push((record, layer));
        self.version += 1;
        Ok(())
    }

    pub(super) fn publish_snapshots(&mut self, last_id: SnapshotId) {
        let count = (self.staged).partition_point(|(record, _)| record.id <= last_id);
        if let Some((record, _)) = self.staged.drain(..count).next_back() {
            self.latest_id = Some(record.id);
            self.version += 1;
        }
    }

    /// Starts a lineage whose files are those of the newest snapshot, with an empty log.
    pub(super) fn start_lineage(&mut self, lineage: u64) {
        let (file_sizes, position) = match self.history.get_newest() {
            Some(record) => (record.file_sizes, record.commit_sequence.next()),
            None => (FileSizes::default(), CommitSequence(1)),
        };
        self.lineage = lineage;
        self.recovery_point = RecoveryPoint {
            overlay: None,
            file_sizes,
            file_position: position,
            append_position: position,
        };
        self.gateway = None;
        self.segments.clear();
        self.watermarks.clear();
    }

    pub(super) fn add_tag(&mut self, name: String, id: SnapshotId) -> MetadataResult<()> {
        pagelayer_core::validate_name("tag", &name).map_err(MetadataError::Invalid)?;
        if !matches!(name.parse(), Ok(SnapshotSelector::Tag(_))) {
            return Err(MetadataError::Invalid(format!(
                "invalid tag name {name:?}: it would be read as `latest`, a snapshot id or a time"
            )));
        }
        self.get_published(id)?;
        match self.tags.get(&name) {
            Some(tagged_id) if *tagged_id == id => Ok(()),
            Some(tagged_id) => Err(MetadataError::Invalid(format!(
                "tag {name:?} already names snapshot {tagged_id}"
            ))),
            None => {
                check_capacity("tags", self.tags.len(), MAX_TAG_COUNT)?;
                self.tags.insert(name, id);
                Ok(())
            }
        }
    }

    pub(super) fn remove_tag(&mut self, name: &str) {
        self.tags.remove(name);
    }
}

impl State {
    pub fn get_database(&self, id: DatabaseId) -> MetadataResult<&Database> {
        match self.databases.get(&id) {
            Some(database) if self.is_dropped(id, database) => Err(MetadataError::NotFound(
                format!("the dropped database {:?}", database.name),
            )),
            Some(database) => Ok(database),
            None => Err(MetadataError::NotFound(format!("database {id}"))),
        }
    }

    pub(super) fn get_database_mut(&mut self, id: DatabaseId) -> MetadataResult<&mut Database> {
        self.get_database(id)?;
        Ok(self.databases.get_mut(&id).expect("the database exists"))
    }

    pub(super) fn create_database(
        &mut self,
        request: CreateDatabase,
        lineage: u64,
    ) -> MetadataResult<DatabaseId> {
        if let Some(id) = self.cluster.view.databases.get(&request.name) {
            return Ok(*id);
        }
        // A gateway that is restarted after a drop must not create the database again.
        if self.find_dropped_database(&request.name).is_some() {
            return Err(MetadataError::Invalid(format!(
                "database {:?} was dropped: only `pagelayer clone` can use its name again",
                request.name
            )));
        }
        let database = Database {
            name: request.name,
            ..Database::default()
        };
        self.add_database(database, lineage)
    }

    pub(super) fn clone_database(
        &mut self,
        request: CloneDatabase,
        lineage: u64,
    ) -> MetadataResult<DatabaseId> {
        if let Some(id) = self.cluster.view.databases.get(&request.name) {
            if self.get_database(*id)?.clone_request_id == Some(request.request_id) {
                return Ok(*id);
            }
            return Err(MetadataError::Invalid(format!(
                "database {:?} already exists",
                request.name
            )));
        }
        let min_snapshot_id = match self.find_dropped_database(&request.name) {
            Some((id, dropped)) if dropped.clone_request_id == Some(request.request_id) => {
                return Ok(*id);
            }
            Some((_, dropped)) => dropped.history.get_next_id(),
            None => SnapshotId(1),
        };
        let source = self.get_database(request.source_database_id)?;
        let record = *source.get_published(request.snapshot_id)?;
        let layers = (source.manifest.layers.iter())
            .filter(|layer| layer.first_snapshot_id <= record.id)
            .map(|layer| LayerRef {
                last_snapshot_id: layer.last_snapshot_id.min(record.id),
                ceiling: Some(layer.ceiling.map_or(record.id, |id| id.min(record.id))),
                ..*layer
            })
            .collect();
        // The ceilings make a higher id see the same pages (I20).
        let record = SnapshotRecord {
            id: record.id.max(min_snapshot_id),
            ..record
        };
        let mut clone = Database {
            name: request.name,
            version: 1,
            manifest: Manifest { layers },
            latest_id: Some(record.id),
            clone_request_id: Some(request.request_id),
            ..Database::default()
        };
        clone.history.add_snapshot(record);
        self.add_database(clone, lineage)
    }

    fn add_database(&mut self, mut database: Database, lineage: u64) -> MetadataResult<DatabaseId> {
        validate_database_name(&database.name).map_err(MetadataError::Invalid)?;
        let database_count = self.cluster.view.databases.len();
        check_capacity("databases", database_count, MAX_DATABASE_COUNT)?;
        database.start_lineage(lineage);
        self.last_database_id = self.last_database_id.next();
        let view = &mut self.cluster.view;
        view.databases
            .insert(database.name.clone(), self.last_database_id);
        view.version += 1;
        self.databases.insert(self.last_database_id, database);
        Ok(self.last_database_id)
    }
}
