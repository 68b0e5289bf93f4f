//! Reader leases, and the deletion of snapshots that nothing retains.
//!
//! Invariants:
//! - A snapshot that is staged, the latest, tagged or pinned is never deleted (P4). The check runs
//!   when the deletion is applied, so Raft orders it against every pin (I9).
//! - A lease lists only retained snapshots.

use std::collections::BTreeSet;
use std::time::Duration;

use pagelayer_core::{DatabaseId, LeaseId, SnapshotId, Timestamp};
use pagelayer_rpc::protocol::metadata::*;
use serde::{Deserialize, Serialize};

use super::{State, check_capacity};

const MAX_LEASE_COUNT: usize = 50_000;
const MAX_LABEL_BYTES: usize = 512;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lease {
    pub database_id: DatabaseId,
    pub holder: String,
    pub peer_address: Option<String>,
    pub created_at: Timestamp,
    /// Stored, so that a leader with other settings honors the duration that the holder was given.
    pub duration: Duration,
    pub pins: LeasePins,
    pub is_revoked: bool,
    secret: u64,
    version: u64,
}

impl Lease {
    pub fn check_label(label: &str) -> MetadataResult<()> {
        if label.len() > MAX_LABEL_BYTES {
            return Err(MetadataError::Invalid(format!(
                "holder or peer_address is longer than {MAX_LABEL_BYTES} bytes"
            )));
        }
        Ok(())
    }
}

impl State {
    /// Returns the lease if it exists, is not revoked, and has this `secret`.
    pub fn get_valid_lease(&self, lease_id: LeaseId, secret: u64) -> MetadataResult<&Lease> {
        let lease = self.leases.get(&lease_id);
        lease
            .filter(|lease| lease.secret == secret && !lease.is_revoked)
            .ok_or(MetadataError::LeaseEnded(lease_id))
    }

    pub(super) fn create_lease(
        &mut self,
        request: CreateLease,
        duration: Duration,
        created_at: Timestamp,
    ) -> MetadataResult<LeaseGrant> {
        let latest_id = self.get_database(request.database_id)?.latest_id;
        let create_grant = |lease_id, lease: &Lease| LeaseGrant {
            lease_id,
            duration: lease.duration,
            min_pinned_id: lease.pins.min_pinned_id,
        };
        if let Some((lease_id, lease)) = self.leases.iter().find(|(_, lease)| {
            lease.secret == request.secret
                && lease.database_id == request.database_id
                && lease.holder == request.holder
        }) {
            return Ok(create_grant(*lease_id, lease));
        }
        Lease::check_label(&request.holder)?;
        Lease::check_label(request.peer_address.as_deref().unwrap_or_default())?;
        check_capacity("leases", self.leases.len(), MAX_LEASE_COUNT)?;
        let lease = Lease {
            database_id: request.database_id,
            holder: request.holder,
            peer_address: request.peer_address,
            created_at,
            duration,
            pins: LeasePins {
                min_pinned_id: (request.pins_latest).then_some(latest_id.unwrap_or(SnapshotId(1))),
                ..LeasePins::default()
            },
            is_revoked: false,
            secret: request.secret,
            version: 0,
        };
        self.last_lease_id = self.last_lease_id.next();
        let grant = create_grant(self.last_lease_id, &lease);
        self.leases.insert(grant.lease_id, lease);
        Ok(grant)
    }

    pub(super) fn update_lease(&mut self, request: UpdateLease) -> MetadataResult<Vec<SnapshotId>> {
        let lease = self.get_valid_lease(request.lease_id, request.secret)?;
        if request.version < lease.version {
            return Err(MetadataError::Conflict(format!(
                "lease {} is at version {}, above {}",
                request.lease_id, lease.version, request.version
            )));
        }
        let database = self.get_database(lease.database_id)?;
        let mut pins = request.pins;
        pins.min_pinned_id = (pins.min_pinned_id)
            .map(|min_pinned_id| min_pinned_id.max(lease.pins.min_pinned_id.unwrap_or_default()));
        let unpinned_ids = (pins.snapshots)
            .extract_if(.., |id, _| database.get_published(*id).is_err())
            .map(|(id, _)| id)
            .collect();
        self.leases.entry(request.lease_id).and_modify(|lease| {
            lease.version = request.version;
            lease.pins = pins;
        });
        Ok(unpinned_ids)
    }

    pub(super) fn release_lease(&mut self, request: &ReleaseLease) -> MetadataResult<()> {
        match self.leases.get(&request.lease_id) {
            Some(lease) if lease.secret != request.secret => {
                Err(MetadataError::LeaseEnded(request.lease_id))
            }
            _ => {
                self.remove_lease(request.lease_id);
                Ok(())
            }
        }
    }

    pub(super) fn revoke_lease(&mut self, lease_id: LeaseId) -> MetadataResult<()> {
        match self.leases.get_mut(&lease_id) {
            Some(lease) => lease.is_revoked = true,
            None if lease_id > self.last_lease_id || lease_id == LeaseId(0) => {
                return Err(MetadataError::NotFound(format!("lease {lease_id}")));
            }
            None => {}
        }
        Ok(())
    }

    /// Removes from `snapshot_ids` those that are staged, the latest, tagged or pinned.
    pub fn retain_deletable(&self, database_id: DatabaseId, snapshot_ids: &mut Vec<SnapshotId>) {
        let Ok(database) = self.get_database(database_id) else {
            return snapshot_ids.clear();
        };
        let mut min_pinned_id = database.latest_id.unwrap_or_default();
        let mut kept_ids: BTreeSet<_> = database.tags.values().collect();
        for lease in self.leases.values() {
            if lease.database_id == database_id {
                min_pinned_id =
                    min_pinned_id.min(lease.pins.min_pinned_id.unwrap_or(min_pinned_id));
                kept_ids.extend(lease.pins.snapshots.keys());
            }
        }
        snapshot_ids.retain(|id| *id < min_pinned_id && !kept_ids.contains(id));
    }

    /// I9, checked independently of [`Self::retain_deletable`].
    pub(super) fn assert_unpinned(
        &self,
        database_id: DatabaseId,
        snapshot_ids: &BTreeSet<SnapshotId>,
    ) {
        for (lease_id, lease) in
            (self.leases.iter()).filter(|(_, lease)| lease.database_id == database_id)
        {
            let pinned_id = (lease
                .pins
                .snapshots
                .keys()
                .find(|id| snapshot_ids.contains(id)))
            .or_else(|| snapshot_ids.range(lease.pins.min_pinned_id?..).next());
            assert_eq!(
                pinned_id, None,
                "I9: lease {lease_id} pins a snapshot that is being deleted"
            );
        }
    }

    pub(super) fn delete_snapshots(
        &mut self,
        database_id: DatabaseId,
        mut snapshot_ids: Vec<SnapshotId>,
    ) -> MetadataResult<()> {
        self.retain_deletable(database_id, &mut snapshot_ids);
        self.assert_unpinned(
            database_id,
            &BTreeSet::from_iter(snapshot_ids.iter().copied()),
        );
        let history = &mut self.get_database_mut(database_id)?.history;
        for id in snapshot_ids {
            history.delete_snapshot(id);
        }
        Ok(())
    }
}
