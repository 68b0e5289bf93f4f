//! The gateway lease, log segments, seals and replacements.
//!
//! Invariants:
//! - Only the current epoch changes a database's log, recovery point or snapshots (I6, P5).
//! - The recovery point and the watermark never move backward.
//! - An ended epoch settles only once no file operation in the log can name its pages (I7).

use std::collections::BTreeSet;
use std::time::Duration;

use pagelayer_core::{CommitSequence, DatabaseId, Epoch};
use pagelayer_rpc::protocol::metadata::*;
use pagelayer_rpc::protocol::storage::SegmentHeader;
use serde::{Deserialize, Serialize};

use super::{Database, State};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayLease {
    pub epoch: Epoch,
    pub holder: GatewayInfo,
    pub request_id: u64,
    pub duration: Duration,
}

impl GatewayLease {
    pub fn is_granted_for(&self, request: &AcquireGateway) -> bool {
        self.request_id == request.request_id && self.holder == request.gateway
    }
}

fn ends_by(segment: &LogSegment, position: CommitSequence) -> bool {
    segment.end_position.is_some_and(|end| end <= position)
}

impl Database {
    fn trim_log(&mut self) {
        let replay_position = self.recovery_point.replay_position();
        (self.segments).retain(|segment| !ends_by(segment, replay_position));
    }

    /// The last epoch keeps its watermark, unless it ended with a replacement.
    pub fn has_had_gateway(&self) -> bool {
        !self.watermarks.is_empty() || self.replacement_epoch.is_some()
    }

    pub fn get_gateway_lease(&self, epoch: Epoch) -> MetadataResult<&GatewayLease> {
        match &self.gateway {
            Some(lease) if lease.epoch == epoch => Ok(lease),
            _ => Err(MetadataError::EpochEnded(epoch)),
        }
    }

    pub fn create_grant(&self, lease: &GatewayLease) -> Acquisition {
        Acquisition::Granted(Box::new(GatewayGrant {
            epoch: lease.epoch,
            lease_duration: lease.duration,
            lineage: self.lineage,
            snapshot: self.history.get_newest().copied(),
            manifest: self.manifest.clone(),
            recovery_point: self.recovery_point,
            segments: self.segments.clone(),
        }))
    }
}

impl State {
    fn get_database_in_epoch(
        &mut self,
        database_id: DatabaseId,
        epoch: Epoch,
    ) -> MetadataResult<&mut Database> {
        let database = self.get_database_mut(database_id)?;
        database.get_gateway_lease(epoch)?;
        Ok(database)
    }

    pub(super) fn acquire_gateway(
        &mut self,
        request: AcquireGateway,
        replaced_epoch: Option<Epoch>,
        duration: Duration,
    ) -> MetadataResult<Acquisition> {
        let epoch = self.last_epoch.next();
        let database = self.get_database_mut(request.database_id)?;
        if let Some(lease) = &database.gateway {
            if lease.is_granted_for(&request) {
                return Ok(database.create_grant(lease));
            }
            if Some(lease.epoch) != replaced_epoch {
                return Ok(Acquisition::Held {
                    holder: lease.holder.clone(),
                    remaining: lease.duration,
                });
            }
        }
        let lease = GatewayLease {
            epoch,
            holder: request.gateway,
            request_id: request.request_id,
            duration,
        };
        let grant = database.create_grant(&lease);
        database.gateway = Some(lease);
        database.watermarks.insert(epoch, 0);
        self.last_epoch = epoch;
        Ok(grant)
    }

    pub(super) fn release_gateway(&mut self, request: &ReleaseGateway) -> MetadataResult<()> {
        let database = self.get_database_mut(request.database_id)?;
        (database.gateway).take_if(|lease| lease.epoch == request.epoch);
        Ok(())
    }

    pub(super) fn start_log_segment(
        &mut self,
        request: StartLogSegment,
    ) -> MetadataResult<LogSegment> {
        let segment = LogSegment {
            header: SegmentHeader {
                segment_id: self.last_segment_id.next(),
                database_id: request.database_id,
                epoch: request.epoch,
                first_position: request.first_position,
            },
            replicas: request.replicas,
            end_position: None,
        };
        let known_node_ids: BTreeSet<_> = (segment.replicas.iter())
            .map(|(node_id, _)| *node_id)
            .filter(|node_id| self.cluster.view.storage_nodes.contains_key(node_id))
            .collect();
        let database = self.get_database_in_epoch(request.database_id, request.epoch)?;
        let last_segment = database.segments.last();
        let last_segment_id = last_segment.map(|last| last.header.segment_id);
        if last_segment_id != request.previous_segment_id {
            return match last_segment {
                Some(last)
                    if database.replaced_segment_id == request.previous_segment_id
                        && last.header.epoch == request.epoch
                        && last.header.first_position == request.first_position
                        && last.replicas == segment.replicas =>
                {
                    Ok(last.clone())
                }
                _ => Err(MetadataError::Conflict(format!(
                    "the last log segment is {last_segment_id:?}, not {:?}",
                    request.previous_segment_id
                ))),
            };
        }
        if !(2..=3).contains(&segment.replicas.len())
            || known_node_ids.len() != segment.replicas.len()
        {
            return Err(MetadataError::Invalid(format!(
                "the log segment has the replicas {:?}, expected 2 or 3 distinct registered nodes",
                segment.replicas
            )));
        }
        let file_position = database.recovery_point.file_position;
        let is_contiguous = match last_segment {
            Some(last) => request.first_position >= last.header.first_position.max(file_position),
            None => request.first_position == file_position,
        };
        if !is_contiguous {
            return Err(MetadataError::Invalid(format!(
                "first_position {} does not continue the log, whose recovery point is at {file_position} and whose last segment is {last_segment:?}",
                request.first_position
            )));
        }
        if let Some(last) = database.segments.last_mut() {
            last.end_position = Some(request.first_position);
        }
        database.replaced_segment_id = last_segment_id;
        database.segments.push(segment.clone());
        database.trim_log();
        self.last_segment_id = segment.header.segment_id;
        Ok(segment)
    }

    pub(super) fn close_log_segment(&mut self, request: &CloseLogSegment) -> MetadataResult<()> {
        let database = self.get_database_in_epoch(request.database_id, request.epoch)?;
        let file_position = database.recovery_point.file_position;
        let is_open = |segment: &&mut LogSegment| {
            segment.header.segment_id == request.segment_id && segment.end_position.is_none()
        };
        let Some(segment) = database.segments.last_mut().filter(is_open) else {
            return Ok(());
        };
        let min_position = segment.header.first_position.max(file_position);
        if request.end_position < min_position {
            return Err(MetadataError::Invalid(format!(
                "end_position is {}, expected at least {min_position}",
                request.end_position
            )));
        }
        segment.end_position = Some(request.end_position);
        database.trim_log();
        Ok(())
    }

    pub(super) fn move_log_replica(&mut self, request: &MoveLogReplica) -> MetadataResult<()> {
        let (target_id, _) = request.target;
        let is_new_node = self.cluster.view.storage_nodes.contains_key(&target_id)
            && (request.expected_replicas.iter()).all(|(node_id, _)| *node_id != target_id);
        let segments = &mut self.get_database_mut(request.database_id)?.segments;
        let replica = (segments.iter_mut())
            .filter(|segment| {
                segment.header.segment_id == request.segment_id
                    && segment.end_position.is_some()
                    && segment.replicas == request.expected_replicas
            })
            .flat_map(|segment| &mut segment.replicas)
            .find(|(node_id, _)| is_new_node && *node_id == request.source_node_id);
        let replica = replica.ok_or_else(|| {
            MetadataError::Conflict(format!("the log no longer matches {request:?}"))
        })?;
        *replica = request.target;
        Ok(())
    }

    pub(super) fn commit_seal(&mut self, request: CommitSeal) -> MetadataResult<()> {
        let database = self.get_database_in_epoch(request.database_id, request.epoch)?;
        let (old_point, new_point) = (database.recovery_point, request.recovery_point);
        let old_watermark = database.watermarks[&request.epoch];
        let old_progress = [
            old_point.file_position.0,
            old_point.append_position.0,
            old_watermark,
        ];
        let new_progress = [
            new_point.file_position.0,
            new_point.append_position.0,
            request.watermark,
        ];
        // The leader may have corrected `sealed_at`.
        if let Some(NewSnapshot { record, .. }) = request.snapshot
            && let Ok(&committed) = database.get_committed(record.id)
            && let sealed_at = committed.sealed_at
            && committed
                == (pagelayer_core::SnapshotRecord {
                    sealed_at,
                    ..record
                })
        {
            return Ok(());
        }
        if (new_progress.iter().zip(&old_progress)).any(|(new, old)| new < old) {
            return Err(MetadataError::Conflict(format!(
                "file_position, append_position and watermark would move backward from {old_progress:?} to {new_progress:?}"
            )));
        }
        match &request.snapshot {
            Some(snapshot) => {
                database.stage_snapshot(snapshot)?;
                database.recovery_point = new_point;
            }
            // This may be a late duplicate, whose overlay is relative to an older snapshot. The
            // stored recovery point describes the same files.
            None if new_progress == old_progress => {}
            None => database.recovery_point = new_point,
        }
        database.watermarks.insert(request.epoch, request.watermark);

        if database.segments.iter().all(|segment| {
            segment.header.epoch == request.epoch || ends_by(segment, new_point.file_position)
        }) {
            (database.watermarks).retain(|epoch, _| *epoch == request.epoch);
        }
        database.trim_log();
        Ok(())
    }

    pub(super) fn commit_replacement(
        &mut self,
        request: CommitReplacement,
        lineage: u64,
    ) -> MetadataResult<()> {
        let database = self.get_database(request.database_id)?;
        if database.replacement_epoch == Some(request.epoch) {
            return Ok(());
        }
        database.get_gateway_lease(request.epoch)?;
        match request.origin {
            ReplacementOrigin::Uploader(epoch) => self.check_upload(epoch)?,
            ReplacementOrigin::Snapshot(id) => database.get_committed(id).map(drop)?,
        }
        let database = self.get_database_mut(request.database_id)?;
        database.stage_snapshot(&request.snapshot)?;
        database.start_lineage(lineage);
        database.replacement_epoch = Some(request.epoch);
        Ok(())
    }
}
