//! The node's replicas of log segments.
//!
//! - A writer's append is accepted only under the node's current boot id (I8).
//! - A new disk is no evidence about a segment that was open before it, until it has caught up (I8).
//! - A segment that Raft has dropped is refused for good, since its fence is deleted with it (I6).

mod frame;
mod replica;
mod state;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use pagelayer_core::{BootId, CommitSequence, Epoch, SegmentId};
use pagelayer_rpc::protocol::storage::{
    AppendLog, FenceLog, InspectLog, ReadLog, RepairLog, ReplicaState, SegmentHeader, StorageError,
};
use parking_lot::Mutex;

use self::replica::{AppendOrigin, Replica};
use crate::directory::{Directory, FileName};

const MAX_READ_BYTES: u32 = 64 * 1024 * 1024;

#[derive(Clone, Copy, Debug)]
pub struct SegmentExtent {
    pub first_position: CommitSequence,
    /// The end of the contiguous records.
    pub durable_end: CommitSequence,
    /// Above `durable_end` if a frame in between is damaged.
    pub written_end: CommitSequence,
}

#[derive(Default)]
struct Segments {
    replicas: BTreeMap<SegmentId, Arc<Replica>>,
    /// Fences of an earlier run for segments without a log file.
    unused_fences: BTreeMap<SegmentId, Epoch>,
    /// Every segment below `next_id` that is not in `listed_ids` has been trimmed.
    next_id: SegmentId,
    listed_ids: BTreeSet<SegmentId>,
    /// The open segments of which the node's previous disk may have held records.
    inherited_ids: BTreeSet<SegmentId>,
    is_new_disk: bool,
    /// While set, every segment counts as inherited.
    is_joining: bool,
}

impl Segments {
    fn check_listed(&self, segment_id: SegmentId) -> Result<(), StorageError> {
        if segment_id < self.next_id && !self.listed_ids.contains(&segment_id) {
            return Err(StorageError::Trimmed(segment_id));
        }
        Ok(())
    }
}

pub struct LogStore {
    directory: Directory,
    boot_id: BootId,
    segments: Mutex<Segments>,
}

impl LogStore {
    /// Scans every log file. Blocks.
    pub fn open(directory: Directory, files: &[FileName], boot_id: BootId) -> io::Result<Self> {
        let mut segments = Segments::default();
        for file in files {
            match *file {
                FileName::Fence(id, epoch) => drop(segments.unused_fences.insert(id, epoch)),
                FileName::Inherited(id) => drop(segments.inherited_ids.insert(id)),
                FileName::New => segments.is_new_disk = true,
                _ => {}
            }
        }
        for file in files {
            if let FileName::Log(segment_id, first_position, salt) = *file {
                let replica = Replica::new(directory.clone(), segment_id, first_position);
                replica.load_file(*file, salt)?;
                replica.lock_state().fencing_epoch = segments.unused_fences.remove(&segment_id);
                segments.replicas.insert(segment_id, Arc::new(replica));
            }
        }
        Ok(Self {
            directory,
            boot_id,
            segments: Mutex::new(segments),
        })
    }

    pub async fn append(&self, request: AppendLog) -> Result<CommitSequence, StorageError> {
        let segment_id = request.segment.segment_id;
        let replica = self.get_or_create_replica(&request.segment)?;
        if request.boot_id != self.boot_id && replica.lock_state().fencing_epoch.is_none() {
            return Err(StorageError::Restarted(segment_id));
        }
        replica
            .append(request.position, &request.records, AppendOrigin::Writer)
            .await
    }

    pub async fn repair(&self, request: RepairLog) -> Result<CommitSequence, StorageError> {
        let replica = self.get_or_create_replica(&request.segment)?;
        replica
            .append(request.position, &request.records, AppendOrigin::Repair)
            .await
    }

    pub async fn fence(&self, request: FenceLog) -> Result<ReplicaState, StorageError> {
        let replica = self.get_or_create_replica(&request.segment)?;
        replica.fence(request.fencing_epoch).await;
        let segment = request.segment;
        self.inspect(InspectLog { segment })
    }

    pub fn inspect(
        &self,
        InspectLog { segment }: InspectLog,
    ) -> Result<ReplicaState, StorageError> {
        let segments = self.segments.lock();
        segments.check_listed(segment.segment_id)?;
        let replica = segments.replicas.get(&segment.segment_id);
        let state = replica.map(|replica| replica.lock_state());
        Ok(ReplicaState {
            boot_id: self.boot_id,
            end_position: (state.as_ref())
                .map_or(segment.first_position, |state| state.durable_end()),
            is_damaged: segments.is_joining
                || segments.inherited_ids.contains(&segment.segment_id)
                || state.is_some_and(|state| state.is_damaged()),
        })
    }

    /// Returns whether the disk is new. If so, call [`Self::finish_joining`] before registering.
    pub fn start_joining(&self) -> bool {
        let mut segments = self.segments.lock();
        segments.is_joining = segments.is_new_disk;
        segments.is_joining
    }

    /// Durably marks `open_ids` as inherited.
    pub async fn finish_joining(&self, open_ids: BTreeSet<SegmentId>) -> io::Result<()> {
        self.segments.lock().inherited_ids.extend(&open_ids);
        let directory = self.directory.clone();
        let write_files = move || {
            for segment_id in open_ids {
                (directory.disk).open(&FileName::Inherited(segment_id).to_string())?;
            }
            directory.disk.sync_directory()?;
            directory.remove_if_present(FileName::New)?;
            directory.disk.sync_directory()
        };
        self.directory.environment.run_blocking(write_files).await?;
        self.segments.lock().is_joining = false;
        Ok(())
    }

    pub fn list_inherited(&self) -> BTreeSet<SegmentId> {
        self.segments.lock().inherited_ids.clone()
    }

    /// Records that the node holds every acknowledged record of the segment, or needs none.
    pub async fn clear_inherited(&self, segment_id: SegmentId) -> io::Result<()> {
        let directory = self.directory.clone();
        let remove_file = move || {
            directory.remove_if_present(FileName::Inherited(segment_id))?;
            directory.disk.sync_directory()
        };
        self.directory.environment.run_blocking(remove_file).await?;
        self.segments.lock().inherited_ids.remove(&segment_id);
        Ok(())
    }

    pub async fn read(&self, request: ReadLog) -> Vec<Bytes> {
        let Some(replica) = self
            .segments
            .lock()
            .replicas
            .get(&request.segment_id)
            .cloned()
        else {
            return Vec::new();
        };
        let max_bytes = request.max_bytes.min(MAX_READ_BYTES) as usize;
        let read = move || replica.read_records(request.position, max_bytes, request.max_count);
        self.directory.environment.run_blocking(read).await
    }

    pub fn list_segments(&self) -> BTreeMap<SegmentId, SegmentExtent> {
        let segments = self.segments.lock();
        let extents = segments.replicas.iter().map(|(segment_id, replica)| {
            let state = replica.lock_state();
            let extent = SegmentExtent {
                first_position: state.first_position,
                durable_end: state.durable_end(),
                written_end: state.written_end(),
            };
            (*segment_id, extent)
        });
        extents.collect()
    }

    pub fn get_used_bytes(&self) -> u64 {
        let segments = self.segments.lock();
        segments
            .replicas
            .values()
            .map(|replica| replica.lock_state().end_offset)
            .sum()
    }

    /// Deletes each segment below `next_id` that is not in `listed_ids`. Successive calls pass the
    /// state of ascending Raft indexes.
    pub async fn trim(
        &self,
        listed_ids: BTreeSet<SegmentId>,
        next_id: SegmentId,
    ) -> io::Result<()> {
        let (replicas, fences): (Vec<_>, Vec<_>) = {
            let mut segments = self.segments.lock();
            let is_trimmed = |segment_id: &SegmentId| !listed_ids.contains(segment_id);
            let trimmed = (
                segments
                    .replicas
                    .extract_if(..next_id, |id, _| is_trimmed(id))
                    .collect(),
                segments
                    .unused_fences
                    .extract_if(..next_id, |id, _| is_trimmed(id))
                    .collect(),
            );
            (segments.listed_ids, segments.next_id) = (listed_ids, next_id);
            trimmed
        };
        let mut result = Ok(());
        for (_, replica) in replicas {
            result = result.and(replica.delete_files().await);
        }
        for (segment_id, epoch) in fences {
            let directory = self.directory.clone();
            let delete = move || directory.remove_if_present(FileName::Fence(segment_id, epoch));
            result = result.and(self.directory.environment.run_blocking(delete).await);
        }
        result
    }

    fn get_or_create_replica(&self, header: &SegmentHeader) -> Result<Arc<Replica>, StorageError> {
        let SegmentHeader {
            segment_id,
            first_position,
            ..
        } = *header;
        let segments = &mut *self.segments.lock();
        segments.check_listed(segment_id)?;
        let replica = segments.replicas.entry(segment_id).or_insert_with(|| {
            let replica = Replica::new(self.directory.clone(), segment_id, first_position);
            replica.lock_state().fencing_epoch = segments.unused_fences.remove(&segment_id);
            Arc::new(replica)
        });
        let stored_first_position = replica.lock_state().first_position;
        if stored_first_position != first_position {
            return Err(StorageError::Invalid(format!(
                "log segment {segment_id} starts at position {stored_first_position}, not at {first_position}"
            )));
        }
        Ok(replica.clone())
    }
}
