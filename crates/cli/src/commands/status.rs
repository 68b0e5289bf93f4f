//! `pagelayer status`.

use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use pagelayer_core::FormatLevel;
use pagelayer_rpc::protocol::metadata::{
    ProcessKey, ReportGateway, ReportMount, ReportQueryService, SeriesValues,
};

use super::table::{PartitioningHint, create_hints, format_hints, try_list_tables};
use crate::context::CommandContext;
use crate::observation::{MetadataOutage, call_metadata_nodes, collect_reports};
use crate::output::format_table;
use crate::pin_report::format_pins;
use crate::problems::format_problems;
use crate::reader_versions::{ReaderVersions, collect_reader_versions, format_reader_versions};
use crate::status_report::{NodeReport, OutageReport, StatusReport, collect_status};

/// After this time without a metadata leader, the command says which nodes do not answer.
const OUTAGE_NOTICE_TIMEOUT: Duration = Duration::from_secs(3);
const LEADER_TIMEOUT: Duration = Duration::from_secs(25);

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    status: StatusReport,
    /// `None` if no metadata node has reported it in time.
    format_level: Option<FormatLevel>,
    newest_format_level: FormatLevel,
    oldest_duckdb_versions: ReaderVersions,
    partitioning_hints: Vec<PartitioningHint>,
}

pub async fn run(context: &CommandContext) -> anyhow::Result<()> {
    let (status, format_level, oldest_duckdb_versions, tables) = tokio::join!(
        wait_for_status(context),
        context.cluster.fetch_format_level(),
        collect_reader_versions(&context.cluster),
        try_list_tables(context)
    );
    let report = Report {
        status: status?,
        format_level: format_level.ok(),
        newest_format_level: FormatLevel::NEWEST,
        oldest_duckdb_versions,
        partitioning_hints: create_hints(context, tables.unwrap_or_default()),
    };
    context.print_report(&report, || {
        format_status(&report.status, report.format_level)
            + "\n"
            + &format_reader_versions(&report.oldest_duckdb_versions)
            + &format_hints(&report.partitioning_hints)
    })
}

async fn wait_for_status(context: &CommandContext) -> anyhow::Result<StatusReport> {
    let (cluster, name) = (&context.cluster, &context.database_name);
    let collect = |timeout| collect_status(cluster, &cluster.context().rpc, name, timeout);
    let find_outage = |result: &anyhow::Result<_>| {
        let outage = result.as_ref().err()?.downcast_ref::<MetadataOutage>()?;
        Some(OutageReport::from(outage))
    };
    let result = collect(OUTAGE_NOTICE_TIMEOUT).await;
    let Some(report) = find_outage(&result) else {
        return result;
    };
    let problems = format_problems(&report.problems);
    eprintln!("{problems}waiting up to {LEADER_TIMEOUT:?} for a leader");
    let result = collect(LEADER_TIMEOUT).await;
    if let Some(report) = find_outage(&result) {
        context.print_report(&report, || format_nodes(&report.nodes))?;
    }
    result
}

/// Reports the shutdown of each mount, query service or gateway of the database called `name`.
pub async fn forget_process(context: &CommandContext, name: &str) -> anyhow::Result<()> {
    let (cluster, name) = (&context.cluster, name.to_owned());
    // The metadata nodes also accept the process's own token, which other readers may share.
    let (view, token_hash) = (
        cluster.refresh_view().await?,
        cluster.context().config.token.hash(),
    );
    ensure!(
        (view.tokens.iter())
            .any(|token| token.hash == token_hash
                && token.role == pagelayer_core::Role::Administrator),
        "`node forget` requires an administrator token"
    );
    let (reports, _) = collect_reports(cluster, &context.database_name).await;
    let is_named = |key: &ProcessKey| {
        key.name == name && (key.database_name.iter()).all(|name| *name == context.database_name)
    };
    let mut replies = Vec::new();
    for key in reports.processes.into_keys().filter(is_named) {
        let (name, values) = (key.name, SeriesValues::new());
        replies.extend(match key.database_name {
            Some(database_name) => {
                let report = ReportGateway {
                    database_name,
                    name,
                    activity: None,
                    values,
                };
                call_metadata_nodes(cluster, &report).await
            }
            None if key.is_query_service => {
                let report = ReportQueryService {
                    name,
                    activity: None,
                };
                call_metadata_nodes(cluster, &report).await
            }
            None => {
                call_metadata_nodes(
                    cluster,
                    &ReportMount {
                        name,
                        activity: None,
                        values,
                    },
                )
                .await
            }
        });
    }
    ensure!(
        !replies.is_empty(),
        "no metadata node knows a mount, a query service, or a gateway of database {}, with the name {name:?}",
        context.database_name
    );
    let results = replies.into_iter().map(|(_, reply)| anyhow::Ok(reply??));
    results.reduce(Result::or).expect("there are replies")
}

fn format_nodes(nodes: &[NodeReport]) -> String {
    let headings = ["NODE", "ROLE", "STATE", "ADDRESS", "USAGE"];
    format_table(headings, nodes.iter().map(format_node))
}

fn format_status(report: &StatusReport, format_level: Option<FormatLevel>) -> String {
    let latest = match (report.latest_snapshot_id, report.seal_age_seconds) {
        (Some(id), Some(age_seconds)) => format!(
            "{id}, sealed {age_seconds:.1} s ago, {}",
            ByteSize(report.size_bytes)
        ),
        _ => "none".to_owned(),
    };
    let up_mount_count = report
        .mounts
        .iter()
        .filter(|mount| mount.state == "up")
        .count();
    let up_services = (report.query_services.iter()).filter(|service| service.host.state == "up");
    let summary = [
        ["latest snapshot".to_owned(), latest],
        [
            "data age".to_owned(),
            (report.data_age_seconds).map_or("-".to_owned(), |seconds| format!("{seconds:.1} s")),
        ],
        [
            "running statements".to_owned(),
            report.statements.len().to_string(),
        ],
        [
            "retained snapshots".to_owned(),
            report.retained_snapshot_count.to_string(),
        ],
        [
            "ingested rows/s".to_owned(),
            (report.ingested_rows_per_second).map_or("-".to_owned(), |rate| format!("{rate:.0}")),
        ],
        ["mounts".to_owned(), up_mount_count.to_string()],
        ["query services".to_owned(), up_services.count().to_string()],
        ["layers".to_owned(), report.layer_count.to_string()],
        [
            "active gateway".to_owned(),
            match &report.active_gateway {
                Some(name) if report.is_gateway_recovering => {
                    format!("{name}, recovering")
                }
                name => name.as_deref().unwrap_or("none").to_owned(),
            },
        ],
        [
            "under-replicated pages".to_owned(),
            report.under_replicated_page_count.to_string(),
        ],
        [
            "format level".to_owned(),
            match format_level {
                None => "-".to_owned(),
                Some(level) if level < FormatLevel::NEWEST => {
                    format!(
                        "{level}; `pagelayer raise-format-level` sets {}",
                        FormatLevel::NEWEST
                    )
                }
                Some(level) => level.to_string(),
            },
        ],
    ];
    let nodes = format_nodes(&report.nodes);
    let summary = format_table(["database", &report.database], summary);
    format_problems(&report.problems) + &[summary, nodes, format_pins(&report.pins)].join("\n")
}

fn format_node(node: &NodeReport) -> [String; 5] {
    let usage = node.storage.as_ref().map(|usage| {
        format!(
            "{} pages, {} used, {} free",
            usage.page_count,
            ByteSize(usage.used_bytes),
            ByteSize(usage.available_bytes)
        )
    });
    [
        node.name.clone(),
        node.role.to_owned(),
        node.state.to_owned(),
        node.address.clone(),
        usage.unwrap_or_default(),
    ]
}
