//! The timers of reader leases and uploader epochs.
//!
//! Invariant: a lease expires no earlier than its duration after the last renewal that succeeded
//! (I11). The timer is marked before the expiry is proposed, so no renewal succeeds in between.

use std::time::Duration;

use pagelayer_core::{Checksum, LeaseId};
use pagelayer_rpc::Principal;
use pagelayer_rpc::protocol::metadata::*;

use super::Service;
use super::timers::Timers;
use crate::state::{Command, Lease};

/// Covers a holder's clock that runs up to 1.5% slower than the leader's.
fn add_drift_margin(duration: Duration) -> Duration {
    duration + duration / 64
}

impl Timers {
    fn get_peer_address<'a>(&'a self, lease_id: LeaseId, lease: &'a Lease) -> Option<&'a String> {
        let address = self.peer_addresses.get(&lease_id);
        address.unwrap_or(&lease.peer_address).as_ref()
    }
}

impl Service {
    pub(super) async fn create_lease(
        &self,
        caller: &Principal,
        request: CreateLease,
    ) -> MetadataResult<LeaseGrant> {
        let (secret, duration) = (request.secret, self.get_settings().lease_duration);
        let grant: LeaseGrant = (self.write(Command::CreateLease { request, duration })).await?;
        // A retry finds a lease whose timer started before the retry was sent.
        let lease_id = grant.lease_id;
        self.renew_lease(caller, RenewLease { lease_id, secret })
            .await?;
        Ok(grant)
    }

    pub(super) async fn renew_lease(
        &self,
        caller: &Principal,
        request: RenewLease,
    ) -> MetadataResult<Duration> {
        self.read_with_timers(|state, timers| {
            let lease = state.get_valid_lease(request.lease_id, request.secret)?;
            (timers.lease_tokens).insert(request.lease_id, caller.token_name.clone());
            (timers.leases.renew(request.lease_id))
                .then_some(lease.duration)
                .ok_or(MetadataError::LeaseEnded(request.lease_id))
        })
        .await
    }

    pub(super) async fn set_peer_address(&self, request: SetPeerAddress) -> MetadataResult<()> {
        Lease::check_label(request.peer_address.as_deref().unwrap_or_default())?;
        self.read_with_timers(|state, timers| {
            state.get_valid_lease(request.lease_id, request.secret)?;
            (timers.peer_addresses).insert(request.lease_id, request.peer_address);
            Ok(())
        })
        .await
    }

    pub(super) async fn list_leases(&self, request: ListLeases) -> MetadataResult<Vec<LeaseInfo>> {
        self.read_with_timers(|state, timers| {
            state.get_database(request.database_id)?;
            let leases = (state.leases.iter())
                .filter(|(_, lease)| lease.database_id == request.database_id)
                .map(|(lease_id, lease)| LeaseInfo {
                    lease_id: *lease_id,
                    holder: lease.holder.clone(),
                    peer_address: timers.get_peer_address(*lease_id, lease).cloned(),
                    created_at: lease.created_at,
                    pins: lease.pins.clone(),
                    is_revoked: lease.is_revoked,
                    expires_in: timers.leases.get_remaining(*lease_id, lease.duration),
                });
            Ok(leases.collect())
        })
        .await
    }

    /// A mount presents its token to its peers, so those are the mounts that hold it already.
    pub(super) async fn list_peers(
        &self,
        caller: &Principal,
        request: ListPeers,
    ) -> MetadataResult<Option<PeerList>> {
        self.get_leader_raft()?;
        Ok(self.state_machine.read(|applied| {
            let timers = self.timers.lock();
            let peers = (applied.state.leases.iter())
                .filter(|(id, _)| timers.lease_tokens.get(id) == Some(&caller.token_name))
                .filter(|(_, lease)| lease.database_id == request.database_id)
                .filter_map(|(id, lease)| Some((*id, timers.get_peer_address(*id, lease)?)));
            let version =
                (peers.clone()).fold(PeerListVersion::default(), |(sum, count), (id, address)| {
                    let mut term = id.0.wrapping_mul(id.0);
                    if timers.peer_addresses.contains_key(&id) {
                        term ^= u128::from_le_bytes(Checksum::compute(address.as_bytes()).0) as u64;
                    }
                    (LeaseId(sum.0.wrapping_add(term)), count + 1)
                });
            (Some(version) != request.known_version).then(|| PeerList {
                version,
                addresses: peers.map(|(_, address)| address.clone()).collect(),
            })
        }))
    }

    pub(super) async fn renew_upload(&self, request: RenewUpload) -> MetadataResult<()> {
        self.read_with_timers(|state, timers| {
            state.check_upload(request.epoch)?;
            (timers.uploads.renew(request.epoch))
                .then_some(())
                .ok_or(MetadataError::EpochEnded(request.epoch))
        })
        .await
    }

    pub(super) async fn expire_leases(&self) -> MetadataResult<()> {
        let (term, lease_ids, epochs) = self
            .read_with_timers(|state, timers| {
                timers.leases.retain(|id| state.leases.contains_key(id));
                (timers.lease_tokens).retain(|id, _| state.leases.contains_key(id));
                (timers.peer_addresses).retain(|id, _| state.leases.contains_key(id));
                (timers.uploads).retain(|epoch| state.uploads.contains_key(epoch));
                let mut lease_ids = Vec::new();
                for (lease_id, lease) in &state.leases {
                    if (timers.leases).expire_after(*lease_id, add_drift_margin(lease.duration)) {
                        tracing::info!(%lease_id, holder = lease.holder, "a lease expired");
                        lease_ids.push(*lease_id);
                    }
                }
                let epochs: Vec<_> = (state.uploads.iter())
                    .filter(|(epoch, timeout)| timers.uploads.expire_after(**epoch, **timeout))
                    .map(|(epoch, _)| *epoch)
                    .collect();
                Ok((timers.term, lease_ids, epochs))
            })
            .await?;
        if !lease_ids.is_empty() {
            (self.write_in_term::<()>(term, Command::ExpireLeases(lease_ids))).await?;
        }
        if !epochs.is_empty() {
            (self.write_in_term::<()>(term, Command::EndUploads(epochs))).await?;
        }
        Ok(())
    }
}
