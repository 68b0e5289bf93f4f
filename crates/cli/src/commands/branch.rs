//! `pagelayer restore` and `pagelayer clone`.

use std::path::PathBuf;

use anyhow::{Context, anyhow};
use pagelayer_client::{ClientError, SnapshotReader};
use pagelayer_core::{SnapshotSelector, validate_database_name};
use pagelayer_rpc::protocol::metadata::{CloneDatabase, ListSnapshots};

use super::recover::HaltedDatabase;
use super::seal::print_snapshot;
use crate::context::CommandContext;
use crate::transfer::replacement::commit_restore;
use crate::transfer::{report_unknown_outcome, with_pinned_snapshot};

#[derive(clap::Args)]
pub struct RestoreOptions {
    /// An id, a tag, an RFC 3339 time or `latest`.
    snapshot: SnapshotSelector,
    /// Where the unsealed writes are saved if the gateway is halted and cannot seal them.
    #[arg(long, value_name = "DIR", default_value = "pagelayer-unsealed")]
    output_dir: PathBuf,
}

#[derive(clap::Args)]
pub struct CloneOptions {
    /// An id, a tag, an RFC 3339 time or `latest`.
    snapshot: SnapshotSelector,
    /// The name of the new database.
    name: String,
}

pub async fn restore_snapshot(
    context: &CommandContext,
    options: RestoreOptions,
) -> anyhow::Result<()> {
    let restore = async |reader: &SnapshotReader, _: &_| {
        let error = match commit_restore(context, reader.record(), None).await {
            Err(error) if matches!(error.downcast_ref(), Some(ClientError::Rejected(_))) => error,
            result => return result,
        };
        // A halted gateway cannot seal the unsealed writes first, so they are saved instead.
        let halted = HaltedDatabase::find(context).await?.ok_or(error)?;
        let saved = halted
            .save_writes(&options.output_dir, Some(reader.record()))
            .await?;
        eprintln!("{}", saved.format_text());
        halted.resume_from(reader.record(), &saved).await
    };
    let record = with_pinned_snapshot(context, "restore", options.snapshot, restore)
        .await
        .map_err(report_unknown_outcome)?;
    print_snapshot(context, &record)
}

pub async fn clone_snapshot(context: &CommandContext, options: CloneOptions) -> anyhow::Result<()> {
    let (cluster, name) = (&context.cluster, options.name);
    validate_database_name(&name).map_err(|reason| anyhow!(reason))?;
    let source_database_id = context.find_database().await?;
    let create_clone = async |reader: &SnapshotReader, _: &_| {
        let request = CloneDatabase {
            source_database_id,
            snapshot_id: reader.record().id,
            name: name.clone(),
            request_id: cluster.context().environment.random_u64(),
        };
        let database_id = cluster.call(request).await?;
        let listing = cluster.call(ListSnapshots { database_id }).await?;
        let first = listing
            .snapshots
            .first()
            .context("the clone has no snapshot")?;
        Ok((reader.record().id, first.id))
    };
    let (source_snapshot_id, snapshot_id) =
        with_pinned_snapshot(context, "clone", options.snapshot, create_clone)
            .await
            .map_err(report_unknown_outcome)?;
    let report = serde_json::json!({"database": name, "snapshot_id": snapshot_id, "source_snapshot_id": source_snapshot_id});
    context.print_report(&report, || {
        format!(
            "created database {name} from snapshot {source_snapshot_id}, which is its snapshot {snapshot_id}; to write to it, start `pagelayer gateway --database {name}`"
        )
    })
}
