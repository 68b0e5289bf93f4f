//! `pagelayer restore` and `pagelayer clone`.

use anyhow::anyhow;
use pagelayer_client::SnapshotReader;
use pagelayer_core::{SnapshotSelector, validate_database_name};
use pagelayer_rpc::protocol::gateway::{ReplaceDatabase, ReplacementSource};
use pagelayer_rpc::protocol::metadata::CloneDatabase;

use super::seal::print_snapshot;
use crate::context::CommandContext;
use crate::transfer::importer::REPLACEMENT_TIMEOUT;
use crate::transfer::with_pinned_snapshot;

#[derive(clap::Args)]
pub struct RestoreOptions {
    /// An id, a tag, an RFC 3339 time or `latest`.
    snapshot: SnapshotSelector,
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
    let database_id = context.find_database().await?;
    let restore = async |reader: &SnapshotReader, _: &_| {
        let source = ReplacementSource::Restore(reader.record().id);
        let request = ReplaceDatabase { source };
        let call = (context.cluster).call_gateway(database_id, request, REPLACEMENT_TIMEOUT);
        Ok(call.await?)
    };
    let record = with_pinned_snapshot(context, "restore", options.snapshot, restore).await?;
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
        cluster.call(request).await?;
        Ok(reader.record().id)
    };
    let snapshot_id =
        with_pinned_snapshot(context, "clone", options.snapshot, create_clone).await?;
    let report = serde_json::json!({"database": name, "snapshot_id": snapshot_id});
    context.print_report(&report, || {
        format!(
            "created database {name} from snapshot {snapshot_id}; to write to it, start `pagelayer gateway --database {name}`"
        )
    })
}
