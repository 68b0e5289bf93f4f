//! The cluster's state as `pagelayer status` and the status page show it.

use std::time::Duration;

use pagelayer_client::Cluster;
use pagelayer_core::{CommitSequence, SnapshotId};
use pagelayer_rpc::RpcClient;
use pagelayer_rpc::protocol::metadata::{
    Activity, ClusterStatus, MetadataError, MountActivity, QueryActivity, SeriesValues,
    ServiceHealth, StorageNodeState,
};
use serde::Serialize;

use crate::observation::{DatabaseObservation, MetadataOutage, observe_cluster};
use crate::pin_report::{PinReport, collect_pins};
use crate::problems::{Problem, check_metadata_outage, is_disk_full, list_problems};
use crate::statement_report::{
    StatementReport, TemplateReport, collect_service_statements, collect_top_templates,
    merge_statements,
};

/// `status` must answer while storage nodes are down. `lease list` waits longer.
const PIN_MEASUREMENT_TIMEOUT: Duration = Duration::from_millis(500);
const TOP_QUERY_COUNT: u16 = 20;

#[derive(Serialize)]
pub struct StatusReport {
    pub database: String,
    pub observed_at: String,
    pub problems: Vec<Problem>,
    pub latest_snapshot_id: Option<SnapshotId>,
    pub sealed_at: Option<String>,
    pub seal_age_seconds: Option<f64>,
    /// The age of the oldest acknowledged write that readers cannot see, or 0 if they see all.
    /// `None` while no gateway serves.
    pub data_age_seconds: Option<f64>,
    pub commit_sequence: Option<CommitSequence>,
    pub size_bytes: u64,
    pub retained_snapshot_count: u64,
    pub layer_count: u64,
    pub active_gateway: Option<String>,
    /// When the active gateway began to serve.
    pub active_since: Option<String>,
    /// Whether the active gateway answers, but takes no writes.
    pub is_gateway_recovering: bool,
    /// The copies of pages and log segments that are missing, or on nodes that are down.
    pub under_replicated_page_count: u64,
    pub metadata_leader: String,
    pub databases: Vec<String>,
    pub nodes: Vec<NodeReport>,
    pub mounts: Vec<HostReport<MountActivity>>,
    pub query_services: Vec<ServiceReport>,
    /// Loads and SQL writes, averaged over 10 s. `None` until the active gateway has reported.
    pub ingested_rows_per_second: Option<f64>,
    pub statement_commits_per_second: Option<f64>,
    pub statements: Vec<StatementReport>,
    /// The clients of query services that have recently queried a snapshot by its name.
    pub snapshot_clients: Vec<StatementReport>,
    pub top_queries: Vec<TemplateReport>,
    #[serde(flatten)]
    pub pins: PinReport,
    /// Oldest first.
    pub history: Vec<HistoryStep>,
}

#[derive(Serialize)]
pub struct HistoryStep {
    pub age_seconds: f64,
    #[serde(flatten)]
    pub values: SeriesValues,
}

/// What is known without a metadata leader.
#[derive(Serialize)]
pub struct OutageReport {
    pub problems: Vec<Problem>,
    pub nodes: Vec<NodeReport>,
}

impl From<&MetadataOutage> for OutageReport {
    fn from(outage: &MetadataOutage) -> Self {
        let nodes = outage.nodes.iter().map(|(node, is_up)| NodeReport {
            name: node.name.clone(),
            role: "metadata",
            address: node.address.clone(),
            state: if *is_up { "no leader" } else { "down" },
            storage: None,
        });
        Self {
            problems: vec![check_metadata_outage(outage)],
            nodes: nodes.collect(),
        }
    }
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
pub struct HostReport<A> {
    pub name: String,
    /// "up", or "down" with the figures of its last report.
    pub state: &'static str,
    #[serde(flatten)]
    pub activity: A,
}

impl<A: Clone> HostReport<A> {
    fn new((name, activity, silence): (&String, &A, Option<Duration>)) -> Self {
        Self {
            name: name.clone(),
            state: if silence.is_some() { "down" } else { "up" },
            activity: activity.clone(),
        }
    }
}

#[derive(Serialize)]
pub struct ServiceReport {
    #[serde(flatten)]
    pub host: HostReport<QueryActivity>,
    #[serde(flatten)]
    pub health: Option<ServiceHealth>,
}

#[derive(Serialize)]
pub struct StorageUsage {
    pub failure_domain: String,
    pub page_count: u64,
    pub used_bytes: u64,
    pub available_bytes: u64,
    pub is_disk_full: bool,
}

/// Has the statements that the token of `viewer` may see. Fails with [`MetadataOutage`] if no leader
/// answers within `leader_timeout`.
pub async fn collect_status(
    cluster: &Cluster,
    viewer: &RpcClient,
    database_name: &str,
    leader_timeout: Duration,
) -> anyhow::Result<StatusReport> {
    let (observation, service_statements, top_queries) = tokio::join!(
        observe_cluster(cluster, viewer, database_name, leader_timeout),
        collect_service_statements(cluster, viewer, database_name),
        collect_top_templates(cluster, viewer, database_name, TOP_QUERY_COUNT)
    );
    let observation = observation?;
    let (status, config) = (&observation.status, &cluster.context().config);
    let mut databases = observation.databases.iter();
    let observed = databases.find(|database| database.status.name == database_name);
    let (Some(observed), Some(database_id)) = (observed, status.view.databases.get(database_name))
    else {
        return Err(MetadataError::NotFound(format!("database {database_name:?}")).into());
    };
    let now = cluster.context().environment.wall_time();
    let pins = collect_pins(cluster, *database_id, PIN_MEASUREMENT_TIMEOUT).await?;
    let (database, term) = (&observed.status, observed.get_term());
    let latest = database.latest_snapshot.as_ref();
    let gateway_activity = observed.get_active_gateway().and_then(|(_, gateway)| {
        match &gateway.report.as_ref()?.activity {
            Activity::Gateway(activity) if term.is_some() => Some(activity),
            _ => None,
        }
    });
    let nodes = list_metadata_nodes(status).chain(list_storage_nodes(status));
    let history = (observation.reports.history.0.iter()).map(|(time, values)| HistoryStep {
        age_seconds: now.duration_since(*time).as_secs_f64(),
        values: values.clone(),
    });
    // The metadata nodes refuse this request to a limited token.
    let (service_statements, snapshot_clients) = service_statements.unwrap_or_default();
    let lost_counts = (observation.lost_page_counts.iter()).map(|counts| counts.total_count);
    Ok(StatusReport {
        database: database.name.clone(),
        observed_at: now.to_string(),
        problems: list_problems(&observation, &config.database),
        latest_snapshot_id: latest.map(|record| record.id),
        sealed_at: latest.map(|record| record.sealed_at.to_string()),
        seal_age_seconds: latest.map(|record| now.duration_since(record.sealed_at).as_secs_f64()),
        data_age_seconds: term.map(|term| term.data_age.as_secs_f64()),
        commit_sequence: latest.map(|record| record.commit_sequence),
        size_bytes: latest.map_or(0, |record| record.file_sizes.total_bytes()),
        retained_snapshot_count: database.retained_snapshot_count,
        layer_count: database.layer_count,
        active_gateway: database.active_gateway.clone(),
        active_since: term.map(|term| now.saturating_sub(term.serving_duration).to_string()),
        is_gateway_recovering: observed.is_recovering(),
        under_replicated_page_count: count_missing_copies(status) + lost_counts.sum::<u64>(),
        metadata_leader: status.leader_name.clone(),
        databases: status.view.databases.keys().cloned().collect(),
        nodes: nodes.chain(list_gateways(observed)).collect(),
        mounts: observation.list_mounts().map(HostReport::new).collect(),
        query_services: observation
            .list_query_services()
            .map(|service| ServiceReport {
                health: observation.get_service_health(service.0).cloned(),
                host: HostReport::new(service),
            })
            .collect(),
        ingested_rows_per_second: gateway_activity.map(|rates| rates.ingested_rows_per_second),
        statement_commits_per_second: gateway_activity
            .map(|rates| rates.statement_commits_per_second),
        statements: merge_statements(
            term.map(|term| term.statements.clone()).unwrap_or_default(),
            service_statements,
        ),
        snapshot_clients,
        top_queries: top_queries.unwrap_or_default(),
        pins,
        history: history.collect(),
    })
}

fn list_gateways(database: &DatabaseObservation) -> impl Iterator<Item = NodeReport> {
    database.gateways.iter().map(|(name, gateway)| NodeReport {
        name: name.clone(),
        role: "gateway",
        address: gateway.flight_uri.clone(),
        state: match gateway.health {
            None => "down",
            _ if database.status.active_gateway.as_ref() == Some(name) => "active",
            _ => "standby",
        },
        storage: None,
    })
}

pub fn list_metadata_nodes(status: &ClusterStatus) -> impl Iterator<Item = NodeReport> {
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

pub fn list_storage_nodes(status: &ClusterStatus) -> impl Iterator<Item = NodeReport> {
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
            is_disk_full: node.is_up
                && status
                    .storage_reports
                    .get(node_id)
                    .is_some_and(is_disk_full),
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
/// share of the pages. That share is estimated from the fullest placement groups elsewhere,
/// and is at least 1, because operators wait for a count of 0.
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
            .unwrap_or_else(|| {
                let group_count = count_groups(node_id);
                let estimate = (pages_per_group * group_count).ceil() as u64;
                estimate.max(u64::from(group_count > 0.0))
            })
    });
    missing_counts.sum()
}
