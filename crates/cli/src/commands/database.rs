//! `pagelayer database`.

use std::time::Duration;

use anyhow::ensure;
use bytesize::ByteSize;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pagelayer_client::Cluster;
use pagelayer_core::SnapshotId;
use pagelayer_rpc::protocol::metadata::{DropDatabase, GetStatus, ListLeases, LogSegment};
use pagelayer_rpc::protocol::storage::{FenceLog, StorageError};
use serde::Serialize;
use tokio::time::{sleep, timeout};

use crate::context::CommandContext;
use crate::output::format_table;

const FENCE_TIMEOUT: Duration = Duration::from_secs(30);
const FENCE_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const FENCE_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The kernel caches the name of a database on a mount for 1 s.
const NAME_CACHE_TIMEOUT: Duration = Duration::from_millis(1200);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show each database with its latest snapshot, size and gateway.
    List,
    /// Delete a database and all its snapshots. Its clones and its source are not affected.
    Drop {
        /// A name from `database list`.
        name: String,
        /// Confirm the deletion, which cannot be undone.
        #[arg(long)]
        yes: bool,
    },
}

#[derive(Serialize)]
struct DatabaseSummary {
    name: String,
    latest_snapshot_id: Option<SnapshotId>,
    sealed_at: Option<String>,
    /// Of the latest snapshot, pages that it shares with other databases included.
    size_bytes: u64,
    retained_snapshot_count: u64,
    active_gateway: Option<String>,
}

pub async fn run(context: &CommandContext, command: Command) -> anyhow::Result<()> {
    match command {
        Command::List => list_databases(context).await,
        Command::Drop { name, yes } => drop_database(context, &name, yes).await,
    }
}

async fn list_databases(context: &CommandContext) -> anyhow::Result<()> {
    let databases = context.cluster.call(GetStatus).await?.databases;
    let summaries = databases.into_iter().map(|database| {
        let latest = database.latest_snapshot;
        DatabaseSummary {
            name: database.name,
            latest_snapshot_id: latest.map(|record| record.id),
            sealed_at: latest.map(|record| record.sealed_at.to_string()),
            size_bytes: latest.map_or(0, |record| record.file_sizes.total_bytes()),
            retained_snapshot_count: database.retained_snapshot_count,
            active_gateway: database.active_gateway,
        }
    });
    let mut summaries: Vec<_> = summaries.collect();
    summaries.sort_by(|left, right| left.name.cmp(&right.name));
    context.print_report(&summaries, || {
        let format_cell = |text: Option<String>| text.unwrap_or_else(|| "-".to_owned());
        let rows = summaries.iter().map(|summary| {
            [
                summary.name.clone(),
                format_cell(summary.latest_snapshot_id.map(|id| id.to_string())),
                format_cell(summary.sealed_at.clone()),
                ByteSize(summary.size_bytes).to_string(),
                summary.retained_snapshot_count.to_string(),
                format_cell(summary.active_gateway.clone()),
            ]
        });
        let headings = [
            "DATABASE",
            "LATEST",
            "SEALED AT",
            "SIZE",
            "SNAPSHOTS",
            "GATEWAY",
        ];
        format_table(headings, rows)
    })
}

async fn drop_database(
    context: &CommandContext,
    name: &str,
    is_confirmed: bool,
) -> anyhow::Result<()> {
    let cluster = &context.cluster;
    let database_id = cluster.find_database(name).await?;
    let lease_count = cluster.call(ListLeases { database_id }).await?.len();
    ensure!(
        is_confirmed,
        "this deletes database {name} with all its snapshots, and revokes its {lease_count} leases: repeat the command with --yes"
    );
    let dropped = cluster.call(DropDatabase { database_id }).await?;
    let fence = async {
        if let Some(segment) = &dropped.open_segment
            && (timeout(FENCE_TIMEOUT, fence_segment(cluster, segment)).await).is_err()
        {
            eprintln!(
                "warning: the replicas of its log did not answer within {FENCE_TIMEOUT:?}, so a gateway that is cut off from the metadata nodes may still acknowledge writes: stop the gateways of database {name}"
            );
        }
    };
    // Afterwards no mount resolves the name, or its `latest`, from a cache.
    let cache_expiry = sleep(dropped.max_promised_delay.max(NAME_CACHE_TIMEOUT));
    tokio::join!(fence, cache_expiry);
    let report = serde_json::json!({"database": name, "revoked_lease_count": lease_count});
    context.print_report(&report, || match lease_count {
        0 => format!("dropped database {name}"),
        _ => format!(
            "dropped database {name}; its space returns once its {lease_count} leases have expired"
        ),
    })
}

/// Returns once at most one replica accepts appends, so that no gateway can acknowledge a write (P5).
async fn fence_segment(cluster: &Cluster, segment: &LogSegment) {
    let request = &FenceLog {
        segment: segment.header,
        fencing_epoch: segment.header.epoch.next(),
    };
    let fences = segment.replicas.iter().map(|(node_id, _)| async move {
        while !matches!(
            (cluster.call_node(*node_id, request, FENCE_ATTEMPT_TIMEOUT)).await,
            Ok(Ok(_) | Err(StorageError::Trimmed(_)))
        ) {
            sleep(FENCE_RETRY_DELAY).await;
        }
    });
    let fences: FuturesUnordered<_> = fences.collect();
    fences.take(segment.replicas.len() - 1).count().await;
}
