//! `pagelayer snapshot`.

use bytesize::ByteSize;
use futures::TryStreamExt;
use pagelayer_client::{SnapshotReader, diff_page_tables};
use pagelayer_core::{SnapshotId, SnapshotRecord, SnapshotSelector};
use pagelayer_rpc::protocol::metadata::{ListSnapshots, TagSnapshot, UntagSnapshot};
use serde::Serialize;

use crate::context::CommandContext;
use crate::output::format_table;

#[derive(clap::Subcommand)]
pub enum Command {
    /// List the retained snapshots, oldest first.
    List,
    /// Name a snapshot, and retain it until the tag is removed.
    Tag {
        /// An id, a tag, an RFC 3339 time or `latest`.
        snapshot: SnapshotSelector,
        /// The tag. A mount shows the snapshot as tags/NAME.
        name: String,
    },
    /// Remove a tag.
    Untag {
        /// The tag.
        name: String,
    },
    /// Count the pages in which two snapshots differ.
    Diff {
        /// An id, a tag, an RFC 3339 time or `latest`.
        old: SnapshotSelector,
        /// The snapshot to compare it with.
        #[arg(default_value = "latest")]
        new: SnapshotSelector,
    },
}

pub async fn run(context: &CommandContext, command: Command) -> anyhow::Result<()> {
    let (cluster, database_id) = (&context.cluster, context.find_database().await?);
    let open_snapshot = |selector| SnapshotReader::open(cluster, database_id, selector);
    match command {
        Command::List => list_snapshots(context).await,
        Command::Tag { snapshot, name } => {
            let snapshot_id = open_snapshot(snapshot).await?.record().id;
            let report = serde_json::json!({"tag": name, "snapshot_id": snapshot_id});
            let text = format!("tagged snapshot {snapshot_id} as {name}");
            let request = TagSnapshot {
                database_id,
                snapshot_id,
                name,
            };
            cluster.call(request).await?;
            context.print_report(&report, || text)
        }
        Command::Untag { name } => {
            // The request is idempotent, so it would accept a misspelled name.
            let selector = SnapshotSelector::Tag(name.clone());
            let snapshot_id = open_snapshot(selector).await?.record().id;
            let report = serde_json::json!({"tag": name, "snapshot_id": snapshot_id});
            let text = format!("removed the tag {name} from snapshot {snapshot_id}");
            cluster.call(UntagSnapshot { database_id, name }).await?;
            context.print_report(&report, || text)
        }
        Command::Diff { old, new } => {
            let (old, new) = (open_snapshot(old).await?, open_snapshot(new).await?);
            print_difference(context, &old, &new).await
        }
    }
}

#[derive(Serialize)]
struct SnapshotReport<'a> {
    snapshot_id: SnapshotId,
    sealed_at: String,
    commit_sequence: u64,
    size_bytes: u64,
    tags: Vec<&'a str>,
}

async fn list_snapshots(context: &CommandContext) -> anyhow::Result<()> {
    let database_id = context.find_database().await?;
    let listing = context.cluster.call(ListSnapshots { database_id }).await?;
    let create_report = |record: &SnapshotRecord| SnapshotReport {
        snapshot_id: record.id,
        sealed_at: record.sealed_at.to_string(),
        commit_sequence: record.commit_sequence.0,
        size_bytes: record.file_sizes.total_bytes(),
        tags: (listing.tags.iter())
            .filter(|(_, snapshot_id)| *snapshot_id == record.id)
            .map(|(name, _)| name.as_str())
            .collect(),
    };
    let reports: Vec<_> = listing.snapshots.iter().map(create_report).collect();
    context.print_report(&reports, || {
        let rows = reports.iter().map(|report| {
            [
                report.snapshot_id.to_string(),
                report.sealed_at.clone(),
                report.commit_sequence.to_string(),
                ByteSize(report.size_bytes).to_string(),
                report.tags.join(", "),
            ]
        });
        format_table(["ID", "SEALED AT", "COMMIT SEQUENCE", "SIZE", "TAGS"], rows)
    })
}

#[derive(Default, Serialize)]
struct DifferenceReport {
    old_snapshot_id: SnapshotId,
    new_snapshot_id: SnapshotId,
    added_page_count: u64,
    changed_page_count: u64,
    removed_page_count: u64,
    /// The size of the added and changed pages.
    written_bytes: u64,
    old_size_bytes: u64,
    new_size_bytes: u64,
}

async fn print_difference(
    context: &CommandContext,
    old: &SnapshotReader,
    new: &SnapshotReader,
) -> anyhow::Result<()> {
    let mut report = DifferenceReport {
        old_snapshot_id: old.record().id,
        new_snapshot_id: new.record().id,
        old_size_bytes: old.record().file_sizes.total_bytes(),
        new_size_bytes: new.record().file_sizes.total_bytes(),
        ..DifferenceReport::default()
    };
    let mut changes = diff_page_tables(old.stream_pages(), new.stream_pages());
    while let Some(change) = changes.try_next().await? {
        report.written_bytes += change.new.map_or(0, |page| u64::from(page.length));
        match (change.old, change.new) {
            (None, _) => report.added_page_count += 1,
            (_, None) => report.removed_page_count += 1,
            _ => report.changed_page_count += 1,
        }
    }
    context.print_report(&report, || {
        format!(
            "snapshot {} ({}) to {} ({}): {} pages added, {} changed, {} removed; {} written",
            report.old_snapshot_id,
            ByteSize(report.old_size_bytes),
            report.new_snapshot_id,
            ByteSize(report.new_size_bytes),
            report.added_page_count,
            report.changed_page_count,
            report.removed_page_count,
            ByteSize(report.written_bytes)
        )
    })
}
