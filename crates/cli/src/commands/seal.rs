//! `pagelayer seal`.

use std::time::Duration;

use pagelayer_core::SnapshotRecord;
use pagelayer_rpc::protocol::gateway::Seal;

use crate::context::CommandContext;

pub const SEAL_TIMEOUT: Duration = Duration::from_secs(300);

pub async fn run(context: &CommandContext) -> anyhow::Result<()> {
    let record = context
        .cluster
        .call_gateway(context.find_database().await?, Seal, SEAL_TIMEOUT)
        .await?;
    print_snapshot(context, &record)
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
