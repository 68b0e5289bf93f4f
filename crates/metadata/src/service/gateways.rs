//! The timer of the gateway lease. It decides only when a standby takes over: epochs, not clocks,
//! fence the old gateway.

use std::time::Duration;

use pagelayer_core::{DatabaseId, FormatLevel};
use pagelayer_rpc::protocol::metadata::*;
use tokio::time::Instant;

use super::Service;
use super::format_level::check_support;
use super::timers::{GatewayContact, Timers};
use crate::state::{Command, Database};

/// A gateway that has been silent for this long is no longer listed.
const GATEWAY_LISTING_TIMEOUT: Duration = Duration::from_secs(5);

impl Timers {
    pub(super) fn find_active_gateway<'a>(
        &mut self,
        database: &'a Database,
    ) -> Option<&'a GatewayInfo> {
        let lease = database.gateway.as_ref()?;
        (self.gateway_epochs.get_elapsed(lease.epoch) < lease.duration).then_some(&lease.holder)
    }

    fn record_gateway(
        &mut self,
        database_id: DatabaseId,
        gateway: &GatewayInfo,
        supported_level: FormatLevel,
    ) {
        if !gateway.is_gateway() {
            return;
        }
        self.gateway_contacts.renew(database_id);
        let key = (database_id, gateway.name.clone());
        let contact = GatewayContact {
            gateway: gateway.clone(),
            supported_level,
            received_at: Instant::now(),
        };
        self.gateways.insert(key, contact);
    }

    pub(super) fn forget_silent_gateways(&mut self) {
        (self.gateways)
            .retain(|_, contact| contact.received_at.elapsed() < GATEWAY_LISTING_TIMEOUT);
    }
}

impl Service {
    pub(super) async fn acquire_gateway(
        &self,
        supported_level: FormatLevel,
        request: AcquireGateway,
    ) -> MetadataResult<Acquisition> {
        let (term, level, replaced_epoch, answer) = self
            .read_with_timers(|state, timers| {
                let level = state.format_level;
                check_support("gateway", &request.gateway.name, supported_level, level)?;
                let database = state.get_database(request.database_id)?;
                timers.record_gateway(request.database_id, &request.gateway, supported_level);
                let Some(lease) = &database.gateway else {
                    return Ok((timers.term, level, None, None));
                };
                let remaining = (timers.gateway_epochs).get_remaining(lease.epoch, lease.duration);
                let answer = if lease.is_granted_for(&request) {
                    timers.gateway_epochs.renew(lease.epoch);
                    Some(database.create_grant(lease))
                } else if remaining.is_zero() || lease.holder.name == request.gateway.name {
                    None
                } else {
                    let holder = lease.holder.clone();
                    Some(Acquisition::Held { holder, remaining })
                };
                Ok((timers.term, level, Some(lease.epoch), answer))
            })
            .await?;
        if let Some(answer) = answer {
            return Ok(answer);
        }
        let gateway_name = request.gateway.name.clone();
        let command = Command::AcquireGateway {
            request,
            replaced_epoch,
            lease_duration: self.get_settings().gateway_lease_duration,
        };
        let acquisition = self
            .write_in_term(term, command.bind_to_level(level))
            .await?;
        if let Acquisition::Granted(grant) = &acquisition {
            tracing::info!(gateway = gateway_name, epoch = %grant.epoch, "granted the gateway lease");
            metrics::counter!("pagelayer_metadata_gateway_epochs_total").increment(1);
        }
        Ok(acquisition)
    }

    pub(super) async fn renew_gateway(
        &self,
        supported_level: FormatLevel,
        request: RenewGateway,
    ) -> MetadataResult<()> {
        self.read_with_timers(|state, timers| {
            let database = state.get_database(request.database_id)?;
            let lease = database.get_gateway_lease(request.epoch)?;
            check_support(
                "gateway",
                &lease.holder.name,
                supported_level,
                state.format_level,
            )?;
            timers.gateway_epochs.renew(request.epoch);
            timers.record_gateway(request.database_id, &lease.holder, supported_level);
            Ok(())
        })
        .await
    }

    pub(super) async fn get_recovery_state(
        &self,
        request: GetRecoveryState,
    ) -> MetadataResult<RecoveryState> {
        self.read(|state| {
            let database = state.get_database(request.database_id)?;
            let snapshot = database.history.get_newest().map(|record| SnapshotView {
                raft_index: state.raft_index,
                record: *record,
                manifest: database.manifest.clone(),
            });
            Ok(RecoveryState {
                snapshot,
                recovery_point: database.recovery_point,
                segments: database.segments.clone(),
            })
        })
        .await
    }

    pub(super) async fn list_logs(&self, _: ListLogs) -> MetadataResult<Vec<DatabaseLog>> {
        self.read_with_timers(|state, timers| {
            let logs = state.list_databases().map(|(id, database)| DatabaseLog {
                database_id: *id,
                database_name: database.name.clone(),
                lineage: database.lineage,
                latest_snapshot_id: database.latest_id,
                segments: database.segments.clone(),
                active_gateway: timers.find_active_gateway(database).cloned(),
            });
            Ok(logs.collect())
        })
        .await
    }

    pub(super) async fn get_gateway_silence(
        &self,
        request: GetGatewaySilence,
    ) -> MetadataResult<Duration> {
        self.read_with_timers(|state, timers| {
            Ok(
                match state.get_database(request.database_id)?.has_had_gateway() {
                    true => timers.gateway_contacts.get_elapsed(request.database_id),
                    false => Duration::MAX,
                },
            )
        })
        .await
    }

    pub(super) async fn get_active_gateway(
        &self,
        request: GetActiveGateway,
    ) -> MetadataResult<Option<GatewayInfo>> {
        self.read_with_timers(|state, timers| {
            let database = state.get_database(request.database_id)?;
            Ok(timers.find_active_gateway(database).cloned())
        })
        .await
    }
}
