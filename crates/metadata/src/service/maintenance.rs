//! The leader's periodic work. Each task is level-triggered, so a failed run needs no recovery.

use std::time::Duration;

use pagelayer_rpc::protocol::metadata::MetadataResult;
use tokio::time::sleep;

use super::Service;
use super::storage_nodes::PlacementInputs;
use crate::state::Command;

/// Below the stall threshold of the timers, which a healthy leader must never reach.
const LIVENESS_INTERVAL: Duration = Duration::from_millis(200);
const HOUSEKEEPING_INTERVAL: Duration = Duration::from_millis(500);
const PUBLICATION_RETRY_INTERVAL: Duration = Duration::from_millis(50);

impl Service {
    /// Never returns.
    pub(super) async fn run_maintenance(&self) {
        tokio::join!(
            biased;
            self.run_publication(),
            self.run_liveness_checks(),
            self.run_housekeeping()
        );
    }

    pub(super) async fn write_all_in_term(
        &self,
        term: u64,
        commands: Vec<Command>,
    ) -> MetadataResult<()> {
        let writes = (commands.into_iter()).map(|command| self.write_in_term::<()>(term, command));
        futures::future::try_join_all(writes).await.map(drop)
    }

    async fn wait_for_leadership(&self) {
        let mut leadership = self.is_leader.subscribe();
        let _ = leadership.wait_for(|is_leader| *is_leader).await;
    }

    async fn run_publication(&self) {
        let mut changes = self.state_machine.watch_databases();
        loop {
            self.wait_for_leadership().await;
            let delay = (self.publish_snapshots().await).unwrap_or(PUBLICATION_RETRY_INTERVAL);
            tokio::select! {
                biased;
                _ = changes.changed() => {}
                () = self.publication_stage_changed.notified() => {}
                () = sleep(delay.min(HOUSEKEEPING_INTERVAL)) => {}
            }
        }
    }

    async fn run_liveness_checks(&self) {
        loop {
            self.wait_for_leadership().await;
            let _ = self.update_node_liveness().await;
            sleep(LIVENESS_INTERVAL).await;
        }
    }

    async fn run_housekeeping(&self) {
        let mut placement_inputs = PlacementInputs::default();
        loop {
            self.wait_for_leadership().await;
            let results = tokio::join!(
                biased;
                self.add_bootstrap_tokens(),
                self.expire_leases(),
                self.promote_learner(),
                self.apply_retention(),
                self.update_placement(&mut placement_inputs),
                self.prune_timers()
            );
            tracing::trace!(?results, "housekeeping finished");
            sleep(HOUSEKEEPING_INTERVAL).await;
        }
    }

    async fn add_bootstrap_tokens(&self) -> MetadataResult<()> {
        let records = &self.context.config.bootstrap_tokens;
        let are_known = self
            .read(|state| Ok((records.iter()).all(|record| state.cluster.has_token(&record.hash))));
        if are_known.await? {
            return Ok(());
        }
        let environment = &self.context.environment;
        (environment.crash_point("metadata.before_bootstrap_tokens")).await;
        (self.write(Command::AddBootstrapTokens(records.clone()))).await
    }

    /// Drops the timers of things that no longer exist, and updates the gauges.
    async fn prune_timers(&self) -> MetadataResult<()> {
        self.read_with_timers(|state, timers| {
            let nodes = &state.cluster.view.storage_nodes;
            timers.heartbeats.retain(|id, _| nodes.contains_key(id));
            (timers.storage_processes)
                .retain(|(id, boot_id)| nodes.get(id).is_some_and(|node| node.boot_id == *boot_id));
            (timers.storage_outages).retain(|id| nodes.get(id).is_some_and(|node| !node.is_up));
            timers.gateway_epochs.retain(|epoch| {
                (state.databases.values())
                    .any(|database| database.get_gateway_lease(*epoch).is_ok())
            });
            timers.snapshots.retain(|(database_id, snapshot_id)| {
                (state.get_database(*database_id))
                    .is_ok_and(|database| Some(*snapshot_id) >= database.latest_id)
            });
            (timers.publications).retain(|id, _| state.get_database(*id).is_ok());
            (timers.publication_times).retain(|id, _| state.get_database(*id).is_ok());
            timers.forget_silent_gateways();
            (timers.gateway_contacts).retain(|id| state.get_database(*id).is_ok());

            let down_count = nodes.values().filter(|node| !node.is_up).count();
            metrics::gauge!("pagelayer_metadata_down_storage_nodes").set(down_count as f64);
            metrics::gauge!("pagelayer_metadata_leases").set(state.leases.len() as f64);
            for (database_id, database) in state.list_databases() {
                // Starts the timer, which must run although nobody asks for it.
                timers.gateway_contacts.get_elapsed(*database_id);
                let labels = [("database", database.name.clone())];
                metrics::gauge!("pagelayer_metadata_layers", &labels)
                    .set(database.manifest.layers.len() as f64);
                metrics::gauge!("pagelayer_metadata_retained_snapshots", &labels)
                    .set(database.history.list_records().len() as f64);
                if let Some(latest) = database.get_latest() {
                    metrics::gauge!("pagelayer_metadata_latest_snapshot_id", &labels)
                        .set(latest.id.0 as f64);
                    metrics::gauge!("pagelayer_metadata_latest_sealed_at_seconds", &labels)
                        .set(latest.sealed_at.0 as f64 / 1e6);
                }
            }
            Ok(())
        })
        .await
    }
}
