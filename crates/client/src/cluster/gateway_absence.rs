//! Tells a database without a gateway from one whose gateways fail over or restart.

use std::time::Duration;

use pagelayer_core::DatabaseId;
use pagelayer_rpc::protocol::metadata::{GetGatewaySilence, MetadataError};
use tokio::time::Instant;

use super::Cluster;
use crate::Result;

/// A gateway that was started just before the caller asks for its lease within this time.
const STARTUP_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than a restart, and than the longest pause between two terms of one gateway.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);

impl Cluster {
    /// Fails if the database has had no gateway, active or standby, for `SILENCE_TIMEOUT`. An outage
    /// that began after `waiting_since` is no error: the caller's request may be in progress.
    pub async fn check_gateway_exists(
        &self,
        database_id: DatabaseId,
        waiting_since: Instant,
    ) -> Result<()> {
        if waiting_since.elapsed() < STARTUP_TIMEOUT {
            return Ok(());
        }
        // The caller's own retry handles an outage of the metadata service.
        let silence = self.call(GetGatewaySilence { database_id }).await;
        if silence.unwrap_or_default() < SILENCE_TIMEOUT.max(waiting_since.elapsed()) {
            return Ok(());
        }
        let view = self.refresh_view().await?;
        let entry = view.databases.iter().find(|(_, id)| **id == database_id);
        let error = match entry {
            Some((name, _)) => MetadataError::Invalid(format!(
                "database {name} has no gateway: start one with `pagelayer gateway --database {name}`"
            )),
            None => MetadataError::NotFound(format!("database {database_id}")),
        };
        Err(error.into())
    }
}
