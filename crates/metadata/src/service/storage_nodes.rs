//! Heartbeats of storage nodes, and the changes of placement that follow from them.

use std::collections::BTreeSet;
use std::time::Duration;

use pagelayer_core::{FormatLevel, NodeId};
use pagelayer_rpc::protocol::metadata::*;
use tokio::time::Instant;

use super::Service;
use super::format_level::check_support;
use super::timers::{Heartbeat, Timers};
use crate::state::placement::{
    NodeHealth, PlacementNode, PlacementNodes, plan_initial_placement, plan_next_placement,
};
use crate::state::{Command, State};

/// Three missed heartbeats.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_millis(1500);

/// Everything that a placement plan depends on.
#[derive(Default, PartialEq)]
pub(super) struct PlacementInputs {
    cluster_version: u64,
    nodes: PlacementNodes,
}

impl Timers {
    pub(super) fn get_heartbeat(&self, node_id: NodeId, node: &StorageNode) -> Option<&Heartbeat> {
        let heartbeat = self.heartbeats.get(&node_id);
        heartbeat.filter(|heartbeat| heartbeat.boot_id == node.boot_id)
    }

    fn get_node_health(
        &mut self,
        state: &State,
        node_id: NodeId,
        rereplication_delay: Duration,
    ) -> NodeHealth {
        let node = &state.cluster.view.storage_nodes[&node_id];
        if node.is_up {
            let heartbeat = self.get_heartbeat(node_id, node);
            let complete_version = heartbeat.and_then(|heartbeat| heartbeat.complete_version);
            if complete_version >= Some(state.cluster.placement_version) {
                NodeHealth::CaughtUp
            } else if heartbeat.is_some_and(|heartbeat| {
                heartbeat.report.is_disk_full() && heartbeat.report.missing_page_count > Some(0)
            }) {
                NodeHealth::Full
            } else {
                NodeHealth::Repairing
            }
        } else if node.state == StorageNodeState::Draining
            || self.storage_outages.get_elapsed(node_id) >= rereplication_delay
        {
            NodeHealth::Lost
        } else {
            NodeHealth::Down
        }
    }

    fn list_placement_nodes(
        &mut self,
        state: &State,
        rereplication_delay: Duration,
    ) -> PlacementNodes {
        let nodes = state
            .cluster
            .view
            .storage_nodes
            .iter()
            .map(|(node_id, node)| {
                let node = PlacementNode {
                    failure_domain: node.failure_domain.clone(),
                    health: self.get_node_health(state, *node_id, rereplication_delay),
                    is_draining: node.state == StorageNodeState::Draining,
                };
                (*node_id, node)
            });
        nodes.collect()
    }

    /// Fails with `Conflict` while a node may lack pages that it has been assigned.
    fn check_repair_is_complete(
        &mut self,
        state: &State,
        rereplication_delay: Duration,
    ) -> MetadataResult<()> {
        for (node_id, node) in &state.cluster.view.storage_nodes {
            let has_groups = state
                .cluster
                .view
                .placement
                .iter()
                .any(|group| group.contains(node_id));
            let reason = match self.get_node_health(state, *node_id, rereplication_delay) {
                NodeHealth::Down | NodeHealth::Lost if has_groups => "is down".to_owned(),
                NodeHealth::Full => "lacks pages, and its disk is full".to_owned(),
                NodeHealth::Repairing => {
                    let heartbeat = self.get_heartbeat(*node_id, node);
                    match heartbeat.and_then(|heartbeat| heartbeat.report.missing_page_count) {
                        Some(count @ 1..) => format!("has {count} pages left to copy"),
                        _ => "is checking its pages".to_owned(),
                    }
                }
                _ => continue,
            };
            return Err(MetadataError::Conflict(format!(
                "storage node {:?} {reason}",
                node.name
            )));
        }
        Ok(())
    }
}

/// Refuses a failure domain that takes one of the last three from the active nodes. No replica could
/// then move, so two copies of each page would stay in one domain.
fn check_domain_change(view: &ClusterView, request: &RegisterStorageNode) -> MetadataResult<()> {
    let nodes = (view.storage_nodes.values()).filter(|node| node.state == StorageNodeState::Active);
    let old_domains = BTreeSet::from_iter(nodes.clone().map(|node| &node.failure_domain));
    let new_domains = BTreeSet::from_iter(nodes.map(|node| match node.name == request.name {
        true => &request.failure_domain,
        false => &node.failure_domain,
    }));
    if new_domains.len() < old_domains.len().min(3) && !view.placement.is_empty() {
        return Err(MetadataError::Invalid(format!(
            "with storage node {:?} in failure domain {:?}, the active nodes cover {} failure domains, but 3 replicas require 3: pass another --failure-domain, or add a node first",
            request.name,
            request.failure_domain,
            new_domains.len()
        )));
    }
    Ok(())
}

impl Service {
    pub(super) async fn watch_cluster(
        &self,
        request: WatchCluster,
    ) -> MetadataResult<Option<ClusterView>> {
        let is_newer = |state: &State| Some(state.cluster.view.version) > request.known_version;
        let changes = self.state_machine.watch_cluster();
        (self.wait_for_state(changes, request.max_wait, is_newer)).await;
        self.read(|state| Ok(is_newer(state).then(|| self.create_cluster_view(state))))
            .await
    }

    pub(super) async fn register_storage_node(
        &self,
        supported_level: FormatLevel,
        request: RegisterStorageNode,
    ) -> MetadataResult<NodeId> {
        self.initialize_format_level().await?;
        let check_node = |state: &State| {
            check_support(
                "storage node",
                &request.name,
                supported_level,
                state.format_level,
            )?;
            let node = state.cluster.find_node(&request.name);
            let changes_domain =
                node.is_some_and(|(_, node)| node.failure_domain != request.failure_domain);
            Ok((state.format_level, changes_domain))
        };
        let (level, changes_domain) = self.read(check_node).await?;
        let command = Command::RegisterStorageNode(request.clone()).bind_to_level(level);
        // The check is not in the state machine, because a stored log must replay as it was applied.
        let node_id = if changes_domain {
            let _guard = self.domain_change_lock.lock().await;
            self.read(|state| check_domain_change(&state.cluster.view, &request))
                .await?;
            self.write(command).await?
        } else {
            self.write(command).await?
        };
        // A delayed registration must not revive the report of a dead process.
        self.timers.lock().heartbeats.remove(&node_id);
        // If this fails, the maintenance task repeats it.
        let _ = self.update_placement(&mut PlacementInputs::default()).await;
        Ok(node_id)
    }

    pub(super) async fn report_storage_node(
        &self,
        supported_level: FormatLevel,
        request: ReportStorageNode,
    ) -> MetadataResult<()> {
        let ReportStorageNode {
            node_id,
            boot_id,
            report,
        } = request;
        self.read_with_timers(|state, timers| {
            let node = (state.cluster.view.storage_nodes.get(&node_id))
                .ok_or_else(|| MetadataError::NotFound(format!("storage node {node_id}")))?;
            if node.boot_id != boot_id {
                return Err(MetadataError::Conflict(format!(
                    "another process has registered as storage node {:?}",
                    node.name
                )));
            }
            // After a `Conflict` the node registers again, and exits with that refusal.
            check_support(
                "storage node",
                &node.name,
                supported_level,
                state.format_level,
            )
            .map_err(|error| MetadataError::Conflict(error.to_string()))?;
            let previous = timers.get_heartbeat(node_id, node);
            let previous_version = previous.and_then(|heartbeat| heartbeat.complete_version);
            let complete_version = (report.missing_page_count == Some(0))
                .then_some(report.cluster_version)
                .max(previous_version.filter(|_| report.cluster_version > 0));
            let heartbeat = Heartbeat {
                boot_id,
                supported_level,
                report,
                received_at: Instant::now(),
                complete_version,
            };
            timers.heartbeats.insert(node_id, heartbeat);
            timers.storage_processes.renew((node_id, boot_id));
            Ok(())
        })
        .await
    }

    pub(super) async fn update_node_liveness(&self) -> MetadataResult<()> {
        let (term, commands) = self
            .read_with_timers(|state, timers| {
                let mut commands = Vec::new();
                for (node_id, node) in &state.cluster.view.storage_nodes {
                    let is_up = if node.is_up {
                        let process = (*node_id, node.boot_id);
                        timers.storage_processes.get_elapsed(process) < HEARTBEAT_TIMEOUT
                    } else {
                        (timers.get_heartbeat(*node_id, node))
                            .is_some_and(|last| last.received_at.elapsed() < HEARTBEAT_TIMEOUT)
                    };
                    if is_up != node.is_up {
                        tracing::warn!(node = node.name, is_up, "storage node liveness changed");
                        let node_id = *node_id;
                        commands.push(Command::SetStorageNodeUp { node_id, is_up });
                    }
                    if !is_up {
                        // It misses the pages that are written from now on.
                        timers.heartbeats.remove(node_id);
                    }
                }
                Ok((timers.term, commands))
            })
            .await?;
        self.write_all_in_term(term, commands).await
    }

    /// Commits the next step of placement, unless the inputs equal `last_inputs`.
    pub(super) async fn update_placement(
        &self,
        last_inputs: &mut PlacementInputs,
    ) -> MetadataResult<()> {
        let delay = self.get_settings().rereplication_delay;
        let (inputs, placement, may_have_pages) = self
            .read_with_timers(|state, timers| {
                let view = &state.cluster.view;
                let inputs = PlacementInputs {
                    cluster_version: view.version,
                    nodes: timers.list_placement_nodes(state, delay),
                };
                Ok((inputs, view.placement.clone(), state.may_have_pages()))
            })
            .await?;
        if inputs == *last_inputs {
            return Ok(());
        }
        let nodes = inputs.nodes.clone();
        let assumes_no_pages = !may_have_pages;
        let plan = self.context.environment.run_blocking(move || {
            if assumes_no_pages || placement.is_empty() {
                plan_initial_placement(&nodes).filter(|plan| *plan != placement)
            } else {
                plan_next_placement(&nodes, &placement)
            }
        });
        if let Some(placement) = plan.await {
            let command = Command::SetPlacement {
                cluster_version: inputs.cluster_version,
                assumes_no_pages,
                placement,
            };
            self.write::<()>(command).await?;
            tracing::info!(node_count = inputs.nodes.len(), "changed the placement");
        }
        *last_inputs = inputs;
        Ok(())
    }

    /// Returns the node's id once no data depends on it.
    async fn find_drained_node(&self, name: &str) -> MetadataResult<Option<NodeId>> {
        let delay = self.get_settings().rereplication_delay;
        self.read_with_timers(|state, timers| {
            let Some((node_id, node)) = state.cluster.find_node(name) else {
                return Ok(None);
            };
            if node.state != StorageNodeState::Draining {
                return Err(MetadataError::Invalid(format!(
                    "storage node {name:?} is not draining"
                )));
            }
            timers.check_repair_is_complete(state, delay)?;
            state.check_node_is_unused(node_id)?;
            // Only the node itself knows of the unsettled pages that it has yet to hand over.
            // `page_count` also covers garbage that awaits freeing, and arrivals since the last pass.
            let report = (timers.get_heartbeat(node_id, node)).map(|heartbeat| &heartbeat.report);
            let is_empty = report.is_some_and(|report| {
                report.page_count == 0
                    && report.surplus_page_count == 0
                    && report.missing_page_count.is_some()
                    && report.cluster_version >= state.cluster.placement_version
            });
            if node.is_up && !is_empty {
                return Err(MetadataError::Conflict(
                    "the node is still handing over its pages".to_owned(),
                ));
            }
            Ok(Some(node_id))
        })
        .await
    }

    pub(super) async fn check_storage_node_drained(
        &self,
        request: CheckStorageNodeDrained,
    ) -> MetadataResult<()> {
        let node_id = self.find_drained_node(&request.name).await?;
        (node_id.map(drop))
            .ok_or_else(|| MetadataError::NotFound(format!("storage node {:?}", request.name)))
    }

    pub(super) async fn check_storage_node_filled(
        &self,
        request: CheckStorageNodeFilled,
    ) -> MetadataResult<()> {
        let (name, delay) = (&request.name, self.get_settings().rereplication_delay);
        self.read_with_timers(|state, timers| {
            let (_, node) = (state.cluster.find_node(name))
                .ok_or_else(|| MetadataError::NotFound(format!("storage node {name:?}")))?;
            if !node.is_up {
                return Err(MetadataError::Conflict(format!(
                    "storage node {name:?} is down"
                )));
            }
            timers.check_repair_is_complete(state, delay)?;
            let (nodes, placement) = (
                timers.list_placement_nodes(state, delay),
                &state.cluster.view.placement,
            );
            if state.may_have_pages() && plan_next_placement(&nodes, placement).is_some() {
                return Err(MetadataError::Conflict(
                    "more placement groups are about to move".to_owned(),
                ));
            }
            Ok(())
        })
        .await
    }

    pub(super) async fn remove_storage_node(
        &self,
        request: RemoveStorageNode,
    ) -> MetadataResult<()> {
        match self.find_drained_node(&request.name).await? {
            Some(node_id) => self.write(Command::RemoveStorageNode(node_id)).await,
            None => Ok(()),
        }
    }
}
