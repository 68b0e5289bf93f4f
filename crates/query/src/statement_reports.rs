//! Reports the registry to the metadata nodes, and applies the cancellations in their replies.

use std::collections::BTreeMap;
use std::convert::Infallible;

use pagelayer_client::Cluster;
use pagelayer_core::encoding;
use pagelayer_rpc::protocol::health::StatementState;
use pagelayer_rpc::protocol::metadata::{
    MAX_REPORTED_STATEMENT_BYTES, MIN_STATEMENT_REPORT_INTERVAL, ReportStatements, ServiceStatement,
};

use crate::registry::{Activity, ActivityId, ActivityKind, ActivityState, Registry};
use crate::statistics::truncate_text;

pub async fn report_statements(
    cluster: &Cluster,
    registry: &Registry,
    service_name: &str,
    database_name: &str,
) -> Infallible {
    let context = cluster.context();
    let reporter_id = context.environment.random_u64();
    let (mut interval, mut has_reported_statements) = (MIN_STATEMENT_REPORT_INTERVAL, false);
    loop {
        tokio::time::sleep(interval).await;
        let report = ReportStatements {
            reporter_id,
            database_name: database_name.to_owned(),
            statements: select_statements(registry, service_name),
            templates: registry.statistics.take_templates(),
        };
        if !has_reported_statements && report.statements.is_empty() && report.templates.is_empty() {
            continue;
        }
        has_reported_statements = !report.statements.is_empty();
        interval = MIN_STATEMENT_REPORT_INTERVAL;
        for (node, reply) in cluster.call_metadata_nodes(&context.rpc, &report).await {
            let Ok(Ok(reply)) = reply else {
                tracing::debug!(node = node.name, ?reply, "cannot report the statements");
                continue;
            };
            interval = interval.max(reply.report_interval);
            for number in reply.cancelled_numbers {
                registry.cancel_activity(ActivityId(number));
            }
        }
    }
}

/// Takes the oldest activity of each token and state in turn, until the report is full. So
/// thousands of queued queries or cursors hide neither a running query nor another token.
fn select_statements(registry: &Registry, service_name: &str) -> Vec<ServiceStatement> {
    let mut counts = BTreeMap::<_, usize>::new();
    let mut activities = Vec::from_iter(registry.list_activities().into_iter().map(|activity| {
        let group = (activity.token_name.clone(), activity.get_progress().state);
        let count = counts.entry(group).or_default();
        *count += 1;
        (*count, activity)
    }));
    activities.sort_by_key(|(rank, _)| *rank);
    let clients = registry.list_snapshot_clients().into_iter();
    let clients = clients.map(|(client, (id, started_at, ended_at))| ServiceStatement {
        service_name: service_name.to_owned(),
        number: id.0,
        token_name: client.token_name.to_string(),
        client_address: client.address,
        sql: Some("(selected snapshot)".to_owned()),
        state: StatementState::Idle,
        age: started_at.elapsed(),
        state_age: ended_at.elapsed(),
        snapshot_id: Some(client.snapshot_id),
    });
    let mut size_bytes = 0;
    (activities.iter())
        .map(|(_, activity)| describe_activity(activity, service_name))
        .chain(clients)
        .take_while(|statement| {
            size_bytes += encoding::encode(statement).len();
            size_bytes <= MAX_REPORTED_STATEMENT_BYTES
        })
        .collect()
}

fn describe_activity(activity: &Activity, service_name: &str) -> ServiceStatement {
    let progress = activity.get_progress();
    ServiceStatement {
        service_name: service_name.to_owned(),
        number: activity.id.0,
        token_name: activity.token_name.to_string(),
        client_address: activity.origin.address,
        sql: (activity.kind != ActivityKind::Transaction)
            .then(|| truncate_text(&activity.sql).to_owned()),
        state: match progress.state {
            ActivityState::Queued => StatementState::Queued,
            ActivityState::Running => StatementState::Running,
            ActivityState::WaitingForClient => StatementState::Unread,
            ActivityState::InTransaction => StatementState::Idle,
        },
        age: activity.started_at.elapsed(),
        state_age: progress.changed_at.elapsed(),
        snapshot_id: *activity.snapshot_id.lock(),
    }
}
