//! The statements of gateways and query services, and the services' top queries, in one format for
//! `pagelayer statement` and the status page.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use anyhow::Context;
use pagelayer_client::Cluster;
use pagelayer_core::{SnapshotId, Timestamp};
use pagelayer_rpc::protocol::health::StatementInfo;
use pagelayer_rpc::protocol::metadata::{
    CancelServiceStatement, ListServiceStatements, ListTopTemplates, ServiceStatement,
    TemplateStatistics,
};
use pagelayer_rpc::{Request, RpcClient};
use serde::Serialize;

#[derive(Serialize)]
pub struct StatementReport {
    #[serde(flatten)]
    pub info: StatementInfo,
    /// `None` on a gateway, as are the other fields.
    pub service: Option<String>,
    pub client: Option<SocketAddr>,
    /// The snapshot that it pins.
    pub snapshot_id: Option<SnapshotId>,
}

impl StatementReport {
    fn from_service(statement: ServiceStatement, now: Timestamp) -> Self {
        let info = StatementInfo {
            id: format!("{}:{}", statement.service_name, statement.number),
            is_transaction: statement.sql.is_none(),
            sql: (statement.sql).unwrap_or_else(|| "(open transaction)".to_owned()),
            token: Some(statement.token_name).filter(|name| !name.is_empty()),
            started_at: now.saturating_sub(statement.age).to_string(),
            age_seconds: statement.age.as_secs_f64(),
            state_seconds: statement.state_age.as_secs_f64(),
            state: statement.state,
            tables: Vec::new(),
            locked_tables: Vec::new(),
            blocked_by: Vec::new(),
        };
        Self {
            info,
            service: Some(statement.service_name),
            client: statement.client_address,
            snapshot_id: statement.snapshot_id,
        }
    }
}

/// Returns `None` unless `id` has the form of a query service's ids.
pub fn parse_service_statement_id(id: &str) -> Option<CancelServiceStatement> {
    let (service_name, number) = id.rsplit_once(':')?;
    Some(CancelServiceStatement {
        service_name: service_name.to_owned(),
        number: number.parse().ok()?,
    })
}

#[derive(Serialize)]
pub struct TemplateReport {
    /// Distinguishes long templates whose reported texts are equal.
    pub template_id: String,
    pub template: String,
    pub token: String,
    pub calls: u64,
    pub errors: u64,
    pub total_seconds: f64,
    pub p50_seconds: f64,
    pub p99_seconds: f64,
    /// The number of calls that were "cached", "incremental" and "full".
    pub executions: BTreeMap<&'static str, u64>,
}

impl From<TemplateStatistics> for TemplateReport {
    fn from(statistics: TemplateStatistics) -> Self {
        let calls = statistics.calls;
        let compute_quantile = |quantile| calls.durations.compute_quantile_seconds(quantile);
        let kinds = ["cached", "incremental", "full"];
        Self {
            template_id: format!("{:016x}", statistics.template_hash),
            template: (statistics.template).unwrap_or_else(|| "(not reported yet)".to_owned()),
            token: statistics.token_name,
            calls: calls.durations.count_values(),
            errors: calls.error_count,
            total_seconds: calls.total_duration.as_secs_f64(),
            p50_seconds: compute_quantile(0.5).unwrap_or(0.0),
            p99_seconds: compute_quantile(0.99).unwrap_or(0.0),
            executions: kinds.into_iter().zip(calls.execution_counts).collect(),
        }
    }
}

/// Returns the reply of each metadata node that answers, and fails if none does.
pub async fn collect_replies<R: Request>(
    cluster: &Cluster,
    viewer: &RpcClient,
    request: &R,
) -> anyhow::Result<Vec<R::Response>> {
    let (mut replies, mut last_error) = (Vec::new(), None);
    for (_, reply) in cluster.call_metadata_nodes(viewer, request).await {
        match reply {
            Ok(reply) => replies.push(reply),
            Err(error) => last_error = Some(error),
        }
    }
    match last_error {
        Some(error) if replies.is_empty() => {
            Err(error).context("cannot ask any metadata node about the query services")
        }
        _ => Ok(replies),
    }
}

/// Returns what the token of `viewer` may see. A node may have missed a service's reports, so this
/// is the union over all nodes. The second list has the clients that have selected a snapshot.
pub async fn collect_service_statements(
    cluster: &Cluster,
    viewer: &RpcClient,
    database_name: &str,
) -> anyhow::Result<(Vec<StatementReport>, Vec<StatementReport>)> {
    let database_name = database_name.to_owned();
    let replies =
        collect_replies(cluster, viewer, &ListServiceStatements { database_name }).await?;
    let now = cluster.context().environment.wall_time();
    let convert_statements = |statements: Vec<ServiceStatement>| {
        let reports = statements.into_iter().map(|statement| {
            let report = StatementReport::from_service(statement, now);
            (report.info.id.clone(), report)
        });
        BTreeMap::from_iter(reports).into_values().collect()
    };
    let (clients, statements) =
        (replies.into_iter().flatten().flatten()).partition(ServiceStatement::is_snapshot_client);
    Ok((convert_statements(statements), convert_statements(clients)))
}

/// Returns both lists as one, oldest first.
pub fn merge_statements(
    gateway_statements: Vec<StatementInfo>,
    service_statements: Vec<StatementReport>,
) -> Vec<StatementReport> {
    let reports = gateway_statements.into_iter().map(|info| StatementReport {
        info,
        service: None,
        client: None,
        snapshot_id: None,
    });
    let mut reports = Vec::from_iter(reports.chain(service_statements));
    reports.sort_by(|left, right| right.info.age_seconds.total_cmp(&left.info.age_seconds));
    reports
}

/// Uses the node that has counted the most time, because another may have restarted.
pub async fn collect_top_templates(
    cluster: &Cluster,
    viewer: &RpcClient,
    database_name: &str,
    max_count: u16,
) -> anyhow::Result<Vec<TemplateReport>> {
    let request = ListTopTemplates {
        database_name: database_name.to_owned(),
        max_count,
    };
    let replies = collect_replies(cluster, viewer, &request).await?;
    let templates = replies.into_iter().flatten().max_by_key(|templates| {
        let durations = templates
            .iter()
            .map(|entry| entry.calls.total_duration.as_nanos());
        durations.sum::<u128>()
    });
    Ok(templates.into_iter().flatten().map(Into::into).collect())
}
