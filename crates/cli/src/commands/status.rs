//! `pagelayer status`.

use bytesize::ByteSize;

use super::table::{PartitioningHint, create_hints, format_hints, try_list_tables};
use crate::context::CommandContext;
use crate::output::format_table;
use crate::pin_report::format_pins;
use crate::problems::format_problems;
use crate::reader_versions::{ReaderVersions, collect_reader_versions, format_reader_versions};
use crate::status_report::{NodeReport, StatusReport, collect_status};

#[derive(serde::Serialize)]
struct Report {
    #[serde(flatten)]
    status: StatusReport,
    oldest_duckdb_versions: ReaderVersions,
    partitioning_hints: Vec<PartitioningHint>,
}

pub async fn run(context: &CommandContext) -> anyhow::Result<()> {
    let (status, oldest_duckdb_versions, tables) = tokio::join!(
        collect_status(&context.cluster, &context.database_name),
        collect_reader_versions(&context.cluster),
        try_list_tables(context)
    );
    let report = Report {
        status: status?,
        oldest_duckdb_versions,
        partitioning_hints: create_hints(context, tables.unwrap_or_default()),
    };
    context.print_report(&report, || {
        format_status(&report.status)
            + "\n"
            + &format_reader_versions(&report.oldest_duckdb_versions)
            + &format_hints(&report.partitioning_hints)
    })
}

fn format_status(report: &StatusReport) -> String {
    let latest = match (report.latest_snapshot_id, report.seal_age_seconds) {
        (Some(id), Some(age_seconds)) => format!(
            "{id}, sealed {age_seconds:.1} s ago, {}",
            ByteSize(report.size_bytes)
        ),
        _ => "none".to_owned(),
    };
    let summary = [
        ["latest snapshot".to_owned(), latest],
        [
            "retained snapshots".to_owned(),
            report.retained_snapshot_count.to_string(),
        ],
        [
            "ingested rows/s".to_owned(),
            (report.ingested_rows_per_second).map_or("-".to_owned(), |rate| format!("{rate:.0}")),
        ],
        ["mounts".to_owned(), report.mounts.len().to_string()],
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
    ];
    let nodes = format_table(
        ["NODE", "ROLE", "STATE", "ADDRESS", "USAGE"],
        report.nodes.iter().map(format_node),
    );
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
