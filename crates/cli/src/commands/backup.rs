//! `pagelayer backup`.

use std::num::NonZeroUsize;

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::{StreamExt, TryStreamExt, stream};
use pagelayer_backup::create::{ProgressCallback, create_backup};
use pagelayer_backup::inventory::list_complete_backups;
use pagelayer_backup::naming::StartTimes;
use pagelayer_backup::prune::prune_backups;
use pagelayer_backup::repository::{Repository, ignore_damage};
use pagelayer_backup::restore::stream_backup_pages;
use pagelayer_client::SnapshotReader;
use pagelayer_core::{SnapshotId, SnapshotSelector};
use serde::Serialize;

use super::seal::print_snapshot;
use crate::context::CommandContext;
use crate::output::format_table;
use crate::transfer::importer::{ImportSource, ResumeOptions, import_database};
use crate::transfer::{Progress, with_pinned_snapshot};

const CONCURRENT_MANIFEST_COUNT: usize = 16;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy a snapshot's pages that URL lacks. An interrupted backup resumes when repeated.
    Create {
        #[command(flatten)]
        location: Location,
        /// An id, a tag, an RFC 3339 time or `latest`.
        #[arg(long, default_value = "latest")]
        snapshot: SnapshotSelector,
        /// Send every page, and depend on no earlier backup.
        #[arg(long)]
        full: bool,
    },
    /// List the complete backups, oldest first.
    List {
        #[command(flatten)]
        location: Location,
    },
    /// Delete all but the newest backups, and the objects that only they need.
    Prune {
        #[command(flatten)]
        location: Location,
        /// How many complete backups to keep, at least 1.
        #[arg(long, value_name = "N")]
        keep_last: NonZeroUsize,
    },
    /// Copy a backup into an empty database. An interrupted restore resumes when repeated.
    Restore {
        #[command(flatten)]
        location: Location,
        /// A name from `backup list` [default: the newest backup].
        #[arg(long, value_name = "NAME")]
        backup: Option<String>,
        #[command(flatten)]
        resume: ResumeOptions,
    },
}

#[derive(clap::Args)]
pub struct Location {
    /// A directory, or s3://BUCKET/PREFIX with the usual AWS_* environment variables.
    url: String,
}

#[derive(Serialize)]
struct BackupSummary {
    backup: String,
    database: String,
    snapshot_id: SnapshotId,
    sealed_at: String,
    size_bytes: u64,
}

pub async fn run(context: &CommandContext, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Create {
            location: Location { url },
            snapshot,
            full,
        } => (run_create(context, &url, snapshot, full).await)
            .with_context(|| format!("cannot back up to {url}")),
        Command::List {
            location: Location { url },
        } => (run_list(context, &url).await).with_context(|| format!("cannot list {url}")),
        Command::Prune {
            location: Location { url },
            keep_last,
        } => (run_prune(context, &url, keep_last).await)
            .with_context(|| format!("cannot prune {url}")),
        Command::Restore {
            location: Location { url },
            backup,
            resume,
        } => (run_restore(context, &url, backup, &resume).await)
            .with_context(|| format!("cannot restore from {url}")),
    }
}

async fn run_create(
    context: &CommandContext,
    url: &str,
    selector: SnapshotSelector,
    is_full: bool,
) -> anyhow::Result<()> {
    let environment = &context.cluster.context().environment;
    let started_at = environment.wall_time();
    let create = async |reader: &SnapshotReader, _: &_| {
        let pinned_at = environment.wall_time();
        let times = StartTimes {
            started_at,
            pinned_at,
        };
        let repository = Repository::open(url, true)?;
        create_backup(
            &repository,
            &context.database_name,
            reader,
            is_full,
            times,
            start_progress,
        )
        .await
    };
    let report = with_pinned_snapshot(context, "backup", selector, create).await?;
    context.print_report(&report, || {
        format!(
            "backup {} of snapshot {}: sent {} of {} pages ({})",
            report.backup,
            report.snapshot_id,
            report.sent_page_count,
            report.page_count,
            ByteSize(report.sent_bytes)
        )
    })
}

fn start_progress(total_bytes: u64) -> ProgressCallback {
    let progress = Progress::start("backing up", total_bytes);
    Box::new(move |byte_count| progress.add_bytes(byte_count))
}

async fn run_list(context: &CommandContext, url: &str) -> anyhow::Result<()> {
    let repository = Repository::open(url, false)?;
    let read_summary = async |backup: String| {
        let manifest = ignore_damage(
            repository.read_manifest(&backup).await,
            "that backup is omitted",
        )?;
        anyhow::Ok(manifest.map(|manifest| BackupSummary {
            backup,
            database: manifest.database,
            snapshot_id: manifest.snapshot_id,
            sealed_at: manifest.sealed_at.to_string(),
            size_bytes: manifest.file_sizes.total_bytes(),
        }))
    };
    let summaries: Vec<_> = stream::iter(list_complete_backups(&repository).await?.into_keys())
        .map(read_summary)
        .buffered(CONCURRENT_MANIFEST_COUNT)
        .try_filter_map(async |summary| Ok(summary))
        .try_collect()
        .await?;
    context.print_report(&summaries, || {
        let rows = summaries.iter().map(|summary| {
            [
                summary.backup.clone(),
                summary.database.clone(),
                summary.snapshot_id.to_string(),
                summary.sealed_at.clone(),
                ByteSize(summary.size_bytes).to_string(),
            ]
        });
        format_table(
            ["BACKUP", "DATABASE", "SNAPSHOT", "SEALED AT", "SIZE"],
            rows,
        )
    })
}

async fn run_prune(
    context: &CommandContext,
    url: &str,
    keep_count: NonZeroUsize,
) -> anyhow::Result<()> {
    let repository = Repository::open(url, false)?;
    let environment = &context.cluster.context().environment;
    let report = prune_backups(&repository, environment, keep_count.get()).await?;
    context.print_report(&report, || {
        format!(
            "removed {} backups and kept {}; freed {}",
            report.removed_backups.len(),
            report.kept_backups.len(),
            ByteSize(report.freed_bytes)
        )
    })
}

async fn run_restore(
    context: &CommandContext,
    url: &str,
    requested_name: Option<String>,
    resume: &ResumeOptions,
) -> anyhow::Result<()> {
    let repository = Repository::open(url, false)?;
    let names = Vec::from_iter(list_complete_backups(&repository).await?.into_keys());
    let newest_name = names.last().context("it holds no complete backup")?;
    let name = requested_name.unwrap_or_else(|| newest_name.clone());
    ensure!(
        names.contains(&name),
        "it holds no complete backup named {name:?}: see `pagelayer backup list`"
    );
    let manifest = repository.read_manifest(&name).await?;
    let source = ImportSource {
        name: repository.location.clone(),
        fingerprint: name,
        geometry: manifest.geometry,
        file_sizes: manifest.file_sizes,
        expected_digest: Some(manifest.digest),
    };
    let stream_pages = |after_key| stream_backup_pages(repository, manifest.table_names, after_key);
    let record = import_database(context, resume, &source, stream_pages).await?;
    print_snapshot(context, &record)
}
