//! `pagelayer export`.
//!
//! The files get their names only once they are complete, synced and equal to the snapshot's digest.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use bytesize::ByteSize;
use futures::TryStreamExt;
use pagelayer_client::SnapshotReader;
use pagelayer_core::task::run_in_task;
use pagelayer_core::{FileId, SnapshotSelector, TableDigest};
use pagelayer_rpc::protocol::storage::ReadPriority;

use super::import::get_file_path;
use crate::context::CommandContext;
use crate::transfer::{CONCURRENT_PAGE_COUNT, Progress, with_pinned_snapshot};

#[derive(clap::Args)]
pub struct Options {
    /// An id, a tag, an RFC 3339 time or `latest`.
    snapshot: SnapshotSelector,
    /// The file to create. A snapshot that holds a WAL also creates FILE.wal.
    file: PathBuf,
}

pub async fn run(context: &CommandContext, options: Options) -> anyhow::Result<()> {
    let path = &options.file;
    // DuckDB would replay an unrelated WAL into the exported file.
    for file_path in FileId::ALL.map(|file| get_file_path(path, file)) {
        let is_absent = file_path.symlink_metadata().is_err();
        ensure!(is_absent, "{} already exists", file_path.display());
    }
    let export = async |reader: &SnapshotReader, _: &_| {
        let result = export_snapshot(reader, path).await;
        result.with_context(|| format!("cannot export to {}", path.display()))?;
        Ok(*reader.record())
    };
    let record = with_pinned_snapshot(context, "export", options.snapshot, export).await?;
    let size_bytes = record.file_sizes.total_bytes();
    let report = serde_json::json!({"snapshot_id": record.id, "size_bytes": size_bytes});
    context.print_report(&report, || {
        let (size, path) = (ByteSize(size_bytes), path.display());
        format!("exported snapshot {} to {path} ({size})", record.id)
    })
}

async fn export_snapshot(reader: &SnapshotReader, path: &Path) -> anyhow::Result<()> {
    let record = reader.record();
    let path = std::path::absolute(path)?;
    let directory = path.parent().context("the path has no file name")?;
    let (mut files, mut temporary_paths) = (BTreeMap::new(), Vec::new());
    for file_id in FileId::ALL {
        if let Some(file_bytes) = record.file_sizes[file_id] {
            let (file, temporary_path) = tempfile::Builder::new()
                .prefix(".pagelayer-export-")
                .tempfile_in(directory)?
                .into_parts();
            file.set_len(file_bytes)?;
            files.insert(file_id, file);
            temporary_paths.push((file_id, temporary_path));
        }
    }
    let progress = Progress::start("exporting", record.file_sizes.total_bytes());
    let mut pages = (reader.stream_pages().err_into::<anyhow::Error>())
        .map_ok(|(key, page)| {
            let reader = reader.clone();
            run_in_task(async move {
                Ok((
                    key,
                    page,
                    reader.fetch_page(page, ReadPriority::Prefetch).await?,
                ))
            })
        })
        .try_buffered(CONCURRENT_PAGE_COUNT);
    let mut digest = TableDigest::default();
    while let Some((key, page, mut bytes)) = pages.try_next().await? {
        let offset = record.geometry.page_offset(key);
        let file_bytes = record.file_sizes[key.file].unwrap_or(0);
        bytes.truncate(file_bytes.saturating_sub(offset) as usize);
        if !bytes.is_empty() {
            // Concurrent writes would only spin on the inode's lock. The fetches run in tasks.
            files[&key.file].write_all_at(&bytes, offset)?;
        }
        digest.add(key, page.checksum);
        progress.add_bytes(page.length.into());
    }
    ensure!(
        digest == record.digest,
        "the pages of snapshot {} do not match its digest",
        record.id
    );
    files.values().try_for_each(File::sync_all)?;
    // The database file comes last, so that it never exists without its WAL.
    for (file_id, temporary_path) in temporary_paths.into_iter().rev() {
        temporary_path.persist_noclobber(get_file_path(&path, file_id))?;
        File::open(directory)?.sync_all()?;
    }
    Ok(())
}
