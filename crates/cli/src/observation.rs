//! Asks the cluster's processes for their state. `status`, the status page and the alerts all derive
//! from one [`Observation`].

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use pagelayer_client::{ClientError, Cluster, SegmentHealth, inspect_log};
use pagelayer_core::config::MetadataNode;
use pagelayer_core::{BootId, NodeId};
use pagelayer_rpc::protocol::health::{
    DroppedIndex, GatewayHealth, GetHealth, ListDroppedIndexes, TermHealth,
};
use pagelayer_rpc::protocol::metadata::*;
use pagelayer_rpc::{Request, RpcClient, RpcError};
use tokio::time::{Instant, sleep_until};

/// `status` must answer while nodes are paused.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
/// The metadata leader marks a dead storage node as down within this time.
const DOWN_DETECTION_TIME: Duration = Duration::from_secs(2);
/// Two missed reports. It is shorter than the time for which the leader lists a silent gateway.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(4500);
const CONCURRENT_DATABASE_COUNT: usize = 64;

pub struct Observation {
    pub status: ClusterStatus,
    pub reports: Reports,
    health_reports: BTreeMap<ProcessKey, HealthReport>,
    pub databases: Vec<DatabaseObservation>,
    /// The error of each storage node that sends heartbeats, but answers no request.
    pub unreachable_nodes: BTreeMap<NodeId, RpcError>,
    /// Of each storage node that has answered.
    pub lost_page_counts: Vec<LostPageCounts>,
}

pub struct DatabaseObservation {
    pub status: DatabaseStatus,
    /// By name. Those that were shut down on request are absent.
    pub gateways: BTreeMap<String, GatewayObservation>,
    pub segments: Vec<SegmentHealth>,
}

#[derive(Default)]
pub struct GatewayObservation {
    pub flight_uri: String,
    /// `None` if it is down.
    pub health: Option<GatewayHealth>,
    pub report: Option<ProcessReport>,
    pub dropped_indexes: Vec<DroppedIndex>,
}

impl DatabaseObservation {
    /// Returns the holder of the lease.
    pub fn get_active_gateway(&self) -> Option<(&String, &GatewayObservation)> {
        (self.gateways).get_key_value(self.status.active_gateway.as_ref()?)
    }

    pub fn get_term(&self) -> Option<&TermHealth> {
        match &self.get_active_gateway()?.1.health {
            Some(GatewayHealth::Serving(term)) => Some(term),
            _ => None,
        }
    }

    pub fn is_recovering(&self) -> bool {
        self.get_active_gateway().is_some_and(|(_, gateway)| {
            !matches!(gateway.health, None | Some(GatewayHealth::Serving(_)))
        })
    }
}

impl Observation {
    pub fn count_restarts(&self, key: &ProcessKey) -> u64 {
        (self.health_reports.get(key)).map_or(0, |report| report.restart_count)
    }

    /// `None` until the service's first health report.
    pub fn get_service_health(&self, name: &str) -> Option<&ServiceHealth> {
        let key = ProcessKey::from_service_name(name);
        self.health_reports.get(&key)?.service.as_ref()
    }

    /// Like `list_mounts`.
    pub fn list_query_services(
        &self,
    ) -> impl Iterator<Item = (&String, &QueryActivity, Option<Duration>)> {
        (self.reports.processes.iter()).filter_map(|(key, report)| {
            let silence = Some(report.age).filter(|age| *age > SILENCE_TIMEOUT);
            match &report.activity {
                Activity::Query(activity) => Some((&key.name, activity, silence)),
                _ => None,
            }
        })
    }

    /// Returns each mount's name and newest report, and the time since then if it is down.
    pub fn list_mounts(&self) -> impl Iterator<Item = (&String, &MountActivity, Option<Duration>)> {
        (self.reports.processes.iter()).filter_map(|(key, report)| {
            let silence = Some(report.age).filter(|age| *age > SILENCE_TIMEOUT);
            match &report.activity {
                Activity::Mount(activity) => Some((&key.name, activity, silence)),
                _ => None,
            }
        })
    }
}

/// No metadata leader has answered.
#[derive(Debug)]
pub struct MetadataOutage {
    /// Each metadata node, and whether it answers.
    pub nodes: Vec<(MetadataNode, bool)>,
    pub reason: String,
}

impl std::fmt::Display for MetadataOutage {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.reason)
    }
}

impl std::error::Error for MetadataOutage {}

/// Sends `request` to each metadata node, once, with the token of this process.
pub async fn call_metadata_nodes<R: Request>(
    cluster: &Cluster,
    request: &R,
) -> Vec<(MetadataNode, Result<R::Response, RpcError>)> {
    (cluster.call_metadata_nodes(&cluster.context().rpc, request)).await
}

/// Merges the health reports of all metadata nodes. A node that was down has missed restarts.
async fn collect_health_reports(cluster: &Cluster, database_name: &str) -> HealthReports {
    let (database_name, mut merged) = (database_name.to_owned(), HealthReports::default());
    for (_, reply) in call_metadata_nodes(cluster, &GetHealthReports { database_name }).await {
        let Ok(Ok(reports)) = reply else { continue };
        for (key, report) in reports.processes {
            let known = merged.processes.entry(key).or_insert(report.clone());
            known.restart_count = known.restart_count.max(report.restart_count);
            if report.age < known.age {
                (known.age, known.service) = (report.age, report.service);
            }
        }
        merged.history.add_history(&reports.history);
    }
    merged
}

/// Merges the reports of all metadata nodes, and lists whether each node answers.
pub async fn collect_reports(
    cluster: &Cluster,
    database_name: &str,
) -> (Reports, Vec<(MetadataNode, bool)>) {
    let database_name = database_name.to_owned();
    let (mut merged, mut nodes) = (Reports::default(), Vec::new());
    for (node, reply) in call_metadata_nodes(cluster, &GetReports { database_name }).await {
        nodes.push((node, !reply.as_ref().is_err_and(RpcError::is_retryable)));
        let Ok(Ok(reports)) = reply else { continue };
        for (key, report) in reports.processes {
            if (merged.processes.get(&key)).is_none_or(|known| report.age < known.age) {
                merged.processes.insert(key, report);
            }
        }
        merged.history.add_history(&reports.history);
    }
    (merged, nodes)
}

/// Observes every database, and the history of `database_name`. Fails with [`MetadataOutage`] if no
/// leader answers within `leader_timeout`. Gateways return the SQL that the token of `viewer` may see.
pub async fn observe_cluster(
    cluster: &Cluster,
    viewer: &RpcClient,
    database_name: &str,
    leader_timeout: Duration,
) -> anyhow::Result<Observation> {
    let observe_databases = async {
        let (status, logs) = tokio::join!(
            cluster.call_with_timeout(GetStatus, leader_timeout),
            cluster.call_with_timeout(ListLogs, leader_timeout)
        );
        let logs = match logs {
            // The leader refuses this request to a limited token.
            Err(ClientError::Rejected(_)) => Vec::new(),
            result => result?,
        };
        let mut status = status?;
        if cluster.view().version < status.view.version {
            cluster.refresh_view().await?;
        }
        let mut logs =
            BTreeMap::from_iter(logs.into_iter().map(|log| (log.database_name.clone(), log)));
        let databases = stream::iter(status.databases.clone()).map(move |database| {
            let log = logs.remove(&database.name);
            observe_database(cluster, viewer, database, log)
        });
        let databases = databases.buffered(CONCURRENT_DATABASE_COUNT);
        let (lost_page_counts, databases, unreachable_nodes) = tokio::join!(
            count_lost_pages(cluster),
            databases.collect::<Vec<_>>(),
            confirm_storage_reports(cluster, &mut status)
        );
        Ok((status, databases, unreachable_nodes, lost_page_counts))
    };
    let (result, (mut reports, _), health) = tokio::join!(
        observe_databases,
        collect_reports(cluster, database_name),
        collect_health_reports(cluster, database_name)
    );
    reports.history.add_history(&health.history);
    let (status, mut databases, unreachable_nodes, lost_page_counts) = match result {
        Err(ClientError::Unavailable(reason)) => {
            let (_, nodes) = collect_reports(cluster, database_name).await;
            return Err(MetadataOutage { nodes, reason }.into());
        }
        result => result?,
    };
    for database in &mut databases {
        add_gateway_reports(database, &reports);
    }
    Ok(Observation {
        status,
        reports,
        health_reports: health.processes,
        unreachable_nodes,
        lost_page_counts,
        databases,
    })
}

async fn count_lost_pages(cluster: &Cluster) -> Vec<LostPageCounts> {
    let view = cluster.view();
    let nodes = view.storage_nodes.iter().filter(|(_, node)| node.is_up);
    let calls =
        nodes.map(|(node_id, _)| cluster.call_node(*node_id, &CountLostPages, NODE_TIMEOUT));
    join_all(calls).await.into_iter().flatten().collect()
}

/// Asks each storage node for its own count of missing pages, because the leader's report may be
/// that of a process that has died since. The count is unknown unless both have one. Returns the
/// nodes that are up and unreachable.
async fn confirm_storage_reports(
    cluster: &Cluster,
    status: &mut ClusterStatus,
) -> BTreeMap<NodeId, RpcError> {
    let (started_at, mut silent_nodes) = (Instant::now(), Vec::new());
    let nodes = (status.view.storage_nodes.iter()).filter(|(_, node)| node.is_up);
    let calls = nodes.map(|(node_id, node)| async move {
        let reply = cluster.call_node(*node_id, &GetReport, NODE_TIMEOUT).await;
        (*node_id, node.boot_id, reply)
    });
    for (node_id, expected_boot_id, reply) in join_all(calls).await {
        let own_report = match reply {
            Ok((boot_id, report)) => (boot_id == expected_boot_id).then_some(report),
            Err(_) => {
                silent_nodes.push((node_id, expected_boot_id));
                None
            }
        };
        if let Some(report) = status.storage_reports.get_mut(&node_id) {
            let own_count = own_report.and_then(|report| report.missing_page_count);
            report.missing_page_count = (report.missing_page_count.zip(own_count))
                .map(|(count, own_count)| count.max(own_count));
        } else if let Some(mut report) = own_report {
            report.missing_page_count = None;
            status.storage_reports.insert(node_id, report);
        }
    }
    let calls = silent_nodes
        .into_iter()
        .map(|(node_id, boot_id)| async move {
            Some((
                node_id,
                confirm_unreachable(cluster, node_id, boot_id, started_at).await?,
            ))
        });
    join_all(calls).await.into_iter().flatten().collect()
}

/// Returns the error of a second call, unless the process answers it, or has only died recently.
async fn confirm_unreachable(
    cluster: &Cluster,
    node_id: NodeId,
    boot_id: BootId,
    started_at: Instant,
) -> Option<RpcError> {
    sleep_until(started_at + DOWN_DETECTION_TIME).await;
    let status = cluster
        .call_with_timeout(GetStatus, NODE_TIMEOUT)
        .await
        .ok()?;
    (status.view.storage_nodes.get(&node_id))
        .filter(|node| node.is_up && node.boot_id == boot_id)?;
    cluster
        .call_node(node_id, &GetReport, NODE_TIMEOUT)
        .await
        .err()
}

async fn observe_database(
    cluster: &Cluster,
    viewer: &RpcClient,
    status: DatabaseStatus,
    log: Option<DatabaseLog>,
) -> DatabaseObservation {
    let (segments, holder) =
        log.map_or_else(Default::default, |log| (log.segments, log.active_gateway));
    // A new leader lists the holder of the lease only after its next renewal.
    let listed = status
        .gateways
        .iter()
        .cloned()
        .chain(holder.filter(GatewayInfo::is_gateway));
    let listed = BTreeMap::from_iter(listed.map(|gateway| (gateway.name.clone(), gateway)));
    let gateways = listed.into_values().map(|gateway| async move {
        let (health, dropped_indexes) = tokio::join!(
            viewer.call(&gateway.rpc_address, &GetHealth, NODE_TIMEOUT),
            viewer.call(&gateway.rpc_address, &ListDroppedIndexes, NODE_TIMEOUT)
        );
        let health = match health {
            Ok(health) => Some(health),
            // A gateway that refuses the token is running.
            Err(error) => (!error.is_retryable()).then_some(GatewayHealth::Inactive),
        };
        let observation = GatewayObservation {
            flight_uri: gateway.flight_uri,
            health,
            report: None,
            // Only an active gateway answers.
            dropped_indexes: dropped_indexes
                .ok()
                .and_then(Result::ok)
                .unwrap_or_default(),
        };
        (gateway.name, observation)
    });
    let (gateways, segments) = tokio::join!(
        join_all(gateways),
        inspect_log(cluster, &segments, NODE_TIMEOUT)
    );
    DatabaseObservation {
        status,
        gateways: gateways.into_iter().collect(),
        segments,
    }
}

/// Adds the gateways that the leader does not list, and removes those that have shut down.
fn add_gateway_reports(database: &mut DatabaseObservation, reports: &Reports) {
    let (name, gateways) = (&database.status.name, &mut database.gateways);
    let processes = reports.processes.iter();
    for (key, report) in processes.filter(|(key, _)| key.database_name.as_ref() == Some(name)) {
        if let Activity::Stopped = report.activity {
            gateways.retain(|name, gateway| *name != key.name || gateway.health.is_some());
            continue;
        }
        let create_unlisted = || GatewayObservation {
            health: (report.age <= SILENCE_TIMEOUT).then_some(GatewayHealth::Inactive),
            ..GatewayObservation::default()
        };
        let gateway = gateways.entry(key.name.clone());
        gateway.or_insert_with(create_unlisted).report = Some(report.clone());
    }
}
