//! `pagelayer verify`.

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use pagelayer_client::{Cluster, Lease, LeaseOptions, Verification, verify_database};
use pagelayer_core::{DatabaseId, SnapshotId};
use pagelayer_rpc::protocol::metadata::ListSnapshots;
use serde::Serialize;

use crate::context::CommandContext;
use crate::transfer::{Progress, run_until_interrupted};

const MAX_LISTED_SNAPSHOT_COUNT: usize = 20;

#[derive(Serialize)]
struct VerifyReport {
    is_successful: bool,
    databases: Vec<DatabaseReport>,
}

#[derive(Serialize)]
struct DatabaseReport {
    database: String,
    #[serde(flatten)]
    verification: Verification,
}

/// Verifies the database that `--database` names, and otherwise all of them.
pub async fn run(context: &CommandContext) -> anyhow::Result<()> {
    let database_ids = if context.has_database_option {
        [(
            context.database_name.clone(),
            context.find_database().await?,
        )]
        .into()
    } else {
        context.cluster.refresh_view().await?.databases.clone()
    };
    let mut databases = Vec::new();
    for (database, database_id) in database_ids {
        let verification = verify_under_lease(&context.cluster, database_id)
            .await
            .with_context(|| format!("cannot verify database {database}"))?;
        databases.push(DatabaseReport {
            database,
            verification,
        });
    }
    let report = VerifyReport {
        is_successful: (databases.iter()).all(|report| report.verification.is_successful()),
        databases,
    };
    context.print_report(&report, || {
        report.databases.iter().map(format_database).collect()
    })?;
    ensure!(
        report.is_successful,
        "verification failed. Storage nodes repair a missing or damaged copy from a valid one: \
         repeat `verify` once `status` shows no under-replicated pages"
    );
    Ok(())
}

async fn verify_under_lease(
    cluster: &Cluster,
    database_id: DatabaseId,
) -> anyhow::Result<Verification> {
    let listing = cluster.call(ListSnapshots { database_id }).await?;
    let latest = listing.snapshots.last();
    let latest_bytes = latest.map_or(0, |record| record.file_sizes.total_bytes());
    let progress = Progress::start("verifying", latest_bytes);
    let options = LeaseOptions {
        holder: format!("verify (process {})", std::process::id()),
        ..LeaseOptions::default()
    };
    let lease = Lease::acquire(cluster, database_id, options).await?;
    let report_progress = |byte_count| progress.add_bytes(byte_count);
    let verification = verify_database(cluster, database_id, &lease, &report_progress);
    let result = run_until_interrupted(async { Ok(verification.await?) }).await;
    lease.release().await;
    result
}

fn format_database(report: &DatabaseReport) -> String {
    let verification = &report.verification;
    let mut text = format!(
        "{}: {} snapshots, {} pages, {}: {}\n",
        report.database,
        verification.snapshot_count,
        verification.page_count,
        ByteSize(verification.page_bytes),
        match verification.is_successful() {
            true => "every digest and every copy is valid",
            false => "FAILED",
        }
    );
    if !verification.digest_mismatch_snapshot_ids.is_empty() {
        let ids = format_snapshot_ids(verification.digest_mismatch_snapshot_ids.iter());
        text += &format!("  the page table does not match the digest in snapshots {ids}\n");
    }
    if verification.unreadable_page_count > 0 {
        text += &format!(
            "  {} pages have no valid copy on a reachable node, in snapshots {}\n",
            verification.unreadable_page_count,
            format_snapshot_ids(verification.unreadable_snapshot_ids.iter())
        );
    }
    if verification.invalid_log_copy_count > 0 {
        text += &format!(
            "  {} copies of log segments are incomplete, or on a node that did not answer\n",
            verification.invalid_log_copy_count
        );
    }
    if verification.lost_log_segment_count > 0 {
        text += &format!(
            "  {} log segments may have lost acknowledged writes: see `pagelayer status`\n",
            verification.lost_log_segment_count
        );
    }
    for (name, counts) in &verification.invalid_copies {
        text += &format!(
            "  {name}: {} copies missing, {} damaged, {} unchecked because the node did not answer\n",
            counts.missing_count, counts.damaged_count, counts.unchecked_count
        );
    }
    text
}

fn format_snapshot_ids<'a>(mut ids: impl ExactSizeIterator<Item = &'a SnapshotId>) -> String {
    let listed = ids.by_ref().take(MAX_LISTED_SNAPSHOT_COUNT);
    let text = listed
        .map(ToString::to_string)
        .collect::<Vec<_>>()
        .join(", ");
    match ids.len() {
        0 => text,
        remaining_count => format!("{text} and {remaining_count} more"),
    }
}
