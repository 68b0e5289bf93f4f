//! `pagelayer seal`.

use std::time::Duration;

use pagelayer_core::{SnapshotRecord, SnapshotSelector};
use pagelayer_rpc::protocol::gateway::Seal;
use pagelayer_rpc::protocol::metadata::GetSnapshot;

use crate::context::CommandContext;

pub const SEAL_TIMEOUT: Duration = Duration::from_secs(300);

pub async fn run(context: &CommandContext) -> anyhow::Result<()> {
    let (cluster, database_id) = (&context.cluster, context.find_database().await?);
    let record = cluster
        .call_gateway(database_id, Seal, SEAL_TIMEOUT)
        .await?;
    // The metadata leader corrects the `sealed_at` of a gateway whose clock is behind.
    let request = GetSnapshot {
        database_id,
        selector: SnapshotSelector::Id(record.id),
        allow_staged: false,
    };
    let view = cluster.call(request).await;
    print_snapshot(context, &view.map_or(record, |view| view.record))
}

/// Reports the snapshot that a command produced.
pub fn print_snapshot(context: &CommandContext, record: &SnapshotRecord) -> anyhow::Result<()> {
    let report = serde_json::json!({
        "snapshot_id": record.id,
        "sealed_at": record.sealed_at.to_string(),
        "commit_sequence": record.commit_sequence,
    });
    context.print_report(&report, || {
        format!(
            "snapshot {}, sealed at {}, commit sequence {}",
            record.id, record.sealed_at, record.commit_sequence
        )
    })
}
