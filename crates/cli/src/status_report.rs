//! The cluster's state as `pagelayer status` and the status page show it.

use std::time::Duration;

use pagelayer_client::Cluster;
use pagelayer_core::{CommitSequence, SnapshotId};
use pagelayer_rpc::protocol::metadata::{
    ClusterStatus, GetActivity, GetStatus, MountActivity, StorageNodeState,
};
use serde::Serialize;

use crate::pin_report::{PinReport, collect_pins};
use crate::problems::{Problem, collect_problems};

/// `status` must answer while storage nodes are down. `lease list` waits longer.
const PIN_MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Serialize)]
pub struct StatusReport {
    pub database: String,
    pub problems: Vec<Problem>,
    pub latest_snapshot_id: Option<SnapshotId>,
    pub sealed_at: Option<String>,
    pub seal_age_seconds: Option<f64>,
    pub commit_sequence: Option<CommitSequence>,
    pub size_bytes: u64,
    pub retained_snapshot_count: u64,
    pub layer_count: u64,
    pub active_gateway: Option<String>,
    /// Whether the active gateway took no writes at its last report, up to 2 s ago.
    pub is_gateway_recovering: bool,
    /// The copies of pages and log segments that are missing, or on nodes that are down.
    pub under_replicated_page_count: u64,
    pub metadata_leader: String,
    pub databases: Vec<String>,
    pub nodes: Vec<NodeReport>,
    pub mounts: Vec<MountReport>,
    /// Averaged over 10 s. `None` until the active gateway has reported.
    pub ingested_rows_per_second: Option<f64>,
    pub statement_commits_per_second: Option<f64>,
    #[serde(flatten)]
    pub pins: PinReport,
}

#[derive(Serialize)]
pub struct NodeReport {
    pub name: String,
    pub role: &'static str,
    pub address: String,
    pub state: &'static str,
    #[serde(flatten)]
    pub storage: Option<StorageUsage>,
}

#[derive(Serialize)]
pub struct MountReport {
    pub name: String,
    #[serde(flatten)]
    pub activity: MountActivity,
}

#[derive(Serialize)]
pub struct StorageUsage {
    pub failure_domain: String,
    pub page_count: u64,
    pub used_bytes: u64,
    pub available_bytes: u64,
}

pub async fn collect_status(
    cluster: &Cluster,
    database_name: &str,
) -> anyhow::Result<StatusReport> {
    let database_id = cluster.find_database(database_name).await?;
    let pins = collect_pins(cluster, database_id, PIN_MEASUREMENT_TIMEOUT);
    let (pins, problems) = tokio::try_join!(pins, collect_problems(cluster))?;
    let status = cluster.call(GetStatus).await?;
    let database = status
        .databases
        .iter()
        .find(|database| database.name == database_name);
    let database =
        database.ok_or_else(|| anyhow::anyhow!("database {database_name} does not exist"))?;
    let latest = database.latest_snapshot.as_ref();
    let now = cluster.context().environment.wall_time();
    let activity = cluster.call(GetActivity).await?;
    let gateway_activity = activity.gateways.iter().find(|report| {
        report.database_name == database_name
            && database.active_gateway.as_ref() == Some(&report.name)
    });
    let gateway_activity = gateway_activity.map(|report| report.activity);
    let mounts = activity.mounts.into_iter().map(|report| MountReport {
        name: report.name,
        activity: report.activity,
    });
    Ok(StatusReport {
        database: database.name.clone(),
        problems,
        latest_snapshot_id: latest.map(|record| record.id),
        sealed_at: latest.map(|record| record.sealed_at.to_string()),
        seal_age_seconds: latest.map(|record| now.duration_since(record.sealed_at).as_secs_f64()),
        commit_sequence: latest.map(|record| record.commit_sequence),
        size_bytes: latest.map_or(0, |record| record.file_sizes.total_bytes()),
        retained_snapshot_count: database.retained_snapshot_count,
        layer_count: database.layer_count,
        active_gateway: database.active_gateway.clone(),
        is_gateway_recovering: gateway_activity.is_some_and(|activity| !activity.is_serving),
        under_replicated_page_count: count_missing_copies(&status),
        metadata_leader: status.leader_name.clone(),
        databases: status.view.databases.keys().cloned().collect(),
        nodes: list_nodes(&status, database_name).collect(),
        mounts: mounts.collect(),
        ingested_rows_per_second: gateway_activity.map(|rates| rates.ingested_rows_per_second),
        statement_commits_per_second: gateway_activity
            .map(|rates| rates.statement_commits_per_second),
        pins,
    })
}

/// Lists the metadata nodes, the storage nodes and the gateways of one database.
pub fn list_nodes(status: &ClusterStatus, database_name: &str) -> impl Iterator<Item = NodeReport> {
    let databases =
        (status.databases.iter()).filter(move |database| database.name == database_name);
    let gateways = databases.flat_map(|database| {
        database.gateways.iter().map(|gateway| NodeReport {
            name: gateway.name.clone(),
            role: "gateway",
            address: gateway.flight_uri.clone(),
            state: if database.active_gateway.as_ref() == Some(&gateway.name) {
                "active"
            } else {
                "standby"
            },
            storage: None,
        })
    });
    list_metadata_nodes(status)
        .chain(list_storage_nodes(status))
        .chain(gateways)
}

fn list_metadata_nodes(status: &ClusterStatus) -> impl Iterator<Item = NodeReport> {
    status.view.metadata_nodes.iter().map(|node| {
        let is_down = status.unreachable_metadata_nodes.contains(&node.name);
        let state = if node.name == status.leader_name {
            "leader"
        } else if is_down {
            "down"
        } else {
            "follower"
        };
        NodeReport {
            name: node.name.clone(),
            role: "metadata",
            address: node.address.clone(),
            state,
            storage: None,
        }
    })
}

fn list_storage_nodes(status: &ClusterStatus) -> impl Iterator<Item = NodeReport> {
    status.view.storage_nodes.iter().map(|(node_id, node)| {
        let report = status
            .storage_reports
            .get(node_id)
            .cloned()
            .unwrap_or_default();
        let state = match node.state {
            _ if !node.is_up => "down",
            StorageNodeState::Draining => "draining",
            StorageNodeState::Active if report.missing_page_count == Some(0) => "up",
            StorageNodeState::Active => "catching up",
        };
        let usage = StorageUsage {
            failure_domain: node.failure_domain.clone(),
            page_count: report.page_count,
            used_bytes: report.used_bytes,
            available_bytes: report.available_bytes,
        };
        NodeReport {
            name: node.name.clone(),
            role: "storage",
            address: node.address.clone(),
            state,
            storage: Some(usage),
        }
    })
}

/// A node that is down, or has not yet compared its disk with the index, counts as missing its
/// share of the pages. That share is estimated from the fullest placement groups elsewhere.
fn count_missing_copies(status: &ClusterStatus) -> u64 {
    let count_groups = |node_id| {
        status
            .view
            .placement
            .iter()
            .filter(|replicas| replicas.contains(node_id))
            .count() as f64
    };
    let pages_per_group = status
        .storage_reports
        .iter()
        .filter(|(node_id, _)| count_groups(node_id) > 0.0);
    let pages_per_group = pages_per_group
        .map(|(node_id, report)| report.page_count as f64 / count_groups(node_id))
        .fold(0.0, f64::max);
    let missing_counts = status.view.storage_nodes.iter().map(|(node_id, node)| {
        let report = status.storage_reports.get(node_id).filter(|_| node.is_up);
        report
            .and_then(|report| report.missing_page_count)
            .unwrap_or_else(|| (pages_per_group * count_groups(node_id)).ceil() as u64)
    });
    missing_counts.sum()
}
