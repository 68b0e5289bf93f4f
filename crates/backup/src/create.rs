//! Copies the pages of a snapshot that the repository lacks.
//!
//! Each range is compared with its newest table, whether or not that table's backup completed, and
//! with the parts that interrupted backups wrote after it. So the same comparison makes a backup
//! incremental and resumes an interrupted one. A stored page is reused only after it was read back.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{bail, ensure};
use futures::stream::Peekable;
use futures::{StreamExt, TryStreamExt, future, stream};
use pagelayer_client::duckdb_metadata::load_catalog;
use pagelayer_client::{PageTableStream, SnapshotReader};
use pagelayer_core::task::run_in_task;
use pagelayer_core::{FileId, PageKey, PageRef, SnapshotId, TableDigest};
use pagelayer_engine_protocol::types::PROTECTED_SCHEMA;
use pagelayer_rpc::protocol::storage::ReadPriority;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Semaphore;

use super::format::*;
use super::inventory::{Inventory, References};
use super::naming::{StartTimes, choose_backup_name};
use super::repository::{ObjectListing, Repository, ignore_damage, ignore_missing};
use super::restore::read_run;

const RESEND_NOTICE: &str = "sending its pages again";
const MAX_ATTEMPT_COUNT: usize = 5;
/// At most 8 MiB of default-sized blocks.
const PACK_PAGE_COUNT: usize = 32;
const CONCURRENT_PACK_COUNT: usize = 16;
const CONCURRENT_RANGE_COUNT: usize = 16;

/// Receives the plain bytes of the pages that were just copied or verified.
pub type ProgressCallback = Box<dyn Fn(u64) + Send + Sync>;

#[derive(Serialize)]
pub struct BackupReport {
    pub backup: String,
    pub snapshot_id: SnapshotId,
    pub page_count: u64,
    pub sent_page_count: u64,
    pub sent_bytes: u64,
}

struct Backup {
    name: String,
    reader: SnapshotReader,
    repository: Repository,
    /// The objects that existed at the start.
    inventory: Inventory,
    /// Those that were written after the newest complete backup began.
    parts: ObjectListing,
    references: Mutex<References>,
    is_full: bool,
    pack_permits: Semaphore,
    report_progress: ProgressCallback,
    sent_page_count: AtomicU64,
    sent_bytes: AtomicU64,
}

/// With `is_full`, the backup shares no object with earlier ones. Each attempt calls
/// `start_progress` with the snapshot's size in bytes.
pub async fn create_backup(
    repository: &Repository,
    database_name: &str,
    reader: &SnapshotReader,
    is_full: bool,
    start_times: StartTimes,
    start_progress: impl Fn(u64) -> ProgressCallback,
) -> anyhow::Result<BackupReport> {
    check_location(repository, database_name, reader).await?;
    let mut name = None;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let attempt = attempt_backup(
            repository,
            database_name,
            reader,
            is_full,
            start_times,
            &start_progress,
            &mut name,
        );
        if let Some(report) = attempt.await? {
            return Ok(report);
        }
    }
    bail!("prunes deleted objects of this backup during each of {MAX_ATTEMPT_COUNT} attempts")
}

/// Fails unless the snapshot may follow the newest readable backup at this location.
async fn check_location(
    repository: &Repository,
    database_name: &str,
    reader: &SnapshotReader,
) -> anyhow::Result<()> {
    for name in repository.list_backups().await?.iter().rev() {
        let result = repository.read_manifest(name).await;
        let Some(manifest) = ignore_damage(result, "that backup cannot be restored")? else {
            continue;
        };
        let owner = &manifest.database;
        ensure!(
            owner == database_name,
            "it holds the backups of database {owner}: give {database_name} a location of its own"
        );
        // The timer of a new cluster can run before its `backup restore`.
        if reader.record().file_sizes.total_bytes() >= manifest.file_sizes.total_bytes() {
            break;
        }
        let cause = if !has_user_tables(reader).await? {
            "has no tables"
        } else if is_other_file(repository, &manifest, reader).await? {
            "is not the file that was backed up there"
        } else {
            break;
        };
        bail!(
            "database {database_name} {cause}, and its backup would supersede the larger backup {name}: run `backup restore` first, or use a new location"
        );
    }
    Ok(())
}

/// Compares the first pages. DuckDB writes that main header when it creates a file, with a random
/// identifier from storage version 1.4 on. False if the backup's first table cannot be restored.
async fn is_other_file(
    repository: &Repository,
    manifest: &BackupManifest,
    reader: &SnapshotReader,
) -> anyhow::Result<bool> {
    let Some(table_name) = manifest.table_names.first() else {
        return Ok(false);
    };
    let result = repository.read_table(table_name).await;
    let table = ignore_damage(result, "that backup cannot be restored")?.unwrap_or_default();
    let page = reader.stream_pages().try_next().await?;
    Ok((table.entries.first().zip(page))
        .is_some_and(|(entry, (_, page))| entry.checksum != page.checksum))
}

/// Also true if the catalog cannot be parsed, or a WAL may hold tables.
async fn has_user_tables(reader: &SnapshotReader) -> anyhow::Result<bool> {
    let (read_error, sizes) = (&Mutex::new(None), reader.record().file_sizes);
    let load_page = async |key| {
        let result = reader.read_page(key).await;
        result
            .map_err(|error| *read_error.lock() = Some(error))
            .ok()?
    };
    let Some(catalog) = load_catalog(load_page).await else {
        return read_error
            .lock()
            .take()
            .map_or(Ok(true), |error| Err(error.into()));
    };
    Ok(sizes[FileId::Database] != Some(sizes.total_bytes())
        || (catalog.tables.iter()).any(|table| table.schema_path != [PROTECTED_SCHEMA]))
}

/// Returns `None` if a prune may have deleted an object that the backup needs. `attempt_name` holds
/// the name of the previous attempt, and then of this one.
async fn attempt_backup(
    repository: &Repository,
    database_name: &str,
    reader: &SnapshotReader,
    is_full: bool,
    start_times: StartTimes,
    start_progress: impl Fn(u64) -> ProgressCallback,
    attempt_name: &mut Option<String>,
) -> anyhow::Result<Option<BackupReport>> {
    let (record, environment) = (reader.record(), &reader.cluster().context().environment);
    let complete_names = repository.list_backups().await?;
    let newest_name = complete_names.last().map(String::as_str);
    let mut parts = repository.list_objects(PART_DIRECTORY).await?;
    parts.retain(|name, _| get_part_backup_name(name) > newest_name);
    let inventory = Inventory::read_usable(repository).await?;
    // Running and interrupted backups count too.
    let other_names = (inventory.tables.keys())
        .filter_map(|name| get_table_backup_name(name))
        .chain(parts.keys().filter_map(|name| get_part_backup_name(name)))
        .chain(complete_names.iter().map(String::as_str))
        .collect();
    let name = match attempt_name {
        Some(name) => generate_retry_name(name, record.id),
        None => choose_backup_name(reader, start_times, other_names).await?,
    };
    let backup = Arc::new(Backup {
        name: attempt_name.insert(name).clone(),
        reader: reader.clone(),
        repository: repository.clone(),
        inventory,
        parts,
        references: Mutex::default(),
        is_full,
        pack_permits: Semaphore::new(CONCURRENT_PACK_COUNT),
        report_progress: start_progress(record.file_sizes.total_bytes()),
        sent_page_count: AtomicU64::new(0),
        sent_bytes: AtomicU64::new(0),
    });

    let (mut digest, mut page_count) = (TableDigest::default(), 0);
    let table_names = stream::try_unfold(reader.stream_pages().peekable(), take_range)
        .map_ok(|pages| {
            for (key, page) in &pages {
                digest.add(*key, page.checksum);
                page_count += 1;
            }
            backup.copy_range(pages)
        })
        .try_buffered(CONCURRENT_RANGE_COUNT)
        .try_collect()
        .await?;
    ensure!(
        digest == record.digest,
        "the pages of snapshot {} do not match its digest",
        record.id
    );
    environment.crash_point("backup.before_manifest").await;
    let manifest = BackupManifest {
        database: database_name.to_owned(),
        snapshot_id: record.id,
        sealed_at: record.sealed_at,
        commit_sequence: record.commit_sequence,
        geometry: record.geometry,
        file_sizes: record.file_sizes,
        digest,
        table_names,
    };
    if !backup.commit_manifest(&manifest).await? {
        return Ok(None);
    }
    Ok(Some(BackupReport {
        backup: backup.name.clone(),
        snapshot_id: record.id,
        page_count,
        sent_page_count: backup.sent_page_count.load(Ordering::Relaxed),
        sent_bytes: backup.sent_bytes.load(Ordering::Relaxed),
    }))
}

type Pages = Vec<(PageKey, PageRef)>;

/// Takes the pages of the next range that has any.
async fn take_range(
    mut table: Peekable<PageTableStream>,
) -> anyhow::Result<Option<(Pages, Peekable<PageTableStream>)>> {
    let Some(first) = table.try_next().await? else {
        return Ok(None);
    };
    let (range, mut pages) = (PageRange::from_key(first.0), vec![first]);
    let is_in_range = |item: &Result<(PageKey, _), _>| {
        (item.as_ref()).map_or(true, |(key, _)| PageRange::from_key(*key) == range)
    };
    while let Some(item) = Pin::new(&mut table).next_if(is_in_range).await {
        pages.push(item?);
    }
    Ok(Some((pages, table)))
}

fn list_range_names<'a>(
    objects: &'a ObjectListing,
    prefix: &str,
) -> impl DoubleEndedIterator<Item = &'a String> + use<'a> {
    (objects.range(prefix.to_owned()..format!("{prefix}~"))).map(|(name, _)| name)
}

impl Backup {
    /// Writes the manifest, unless a prune may delete an object that it needs.
    async fn commit_manifest(&self, manifest: &BackupManifest) -> anyhow::Result<bool> {
        let (repository, environment) = (
            &self.repository,
            &self.reader.cluster().context().environment,
        );
        repository
            .write_pending_manifest(&self.name, manifest)
            .await?;
        let inventory = Inventory::read_usable(repository).await?;
        if let Some(path) = inventory.find_absent(&self.references.lock()) {
            eprintln!("warning: {path} was pruned during the backup; sending its pages again");
            return Ok(false);
        }
        environment.crash_point("backup.after_prune_check").await;
        let is_committed = repository.commit_pending_manifest(&self.name).await?;
        if !is_committed {
            eprintln!(
                "warning: a prune deleted {PENDING_DIRECTORY}/{}; repeating the backup",
                self.name
            );
        }
        Ok(is_committed)
    }

    /// Returns the name of a stored table that lists exactly `pages`.
    async fn copy_range(self: &Arc<Self>, pages: Pages) -> anyhow::Result<String> {
        let prefix = PageRange::from_key(pages[0].0).get_table_prefix();
        let (base_name, base) = self.read_newest_table(&prefix).await?.unwrap_or_default();
        let part_entries = self.read_parts(&prefix, &base_name).await?;
        let stored_entries: BTreeMap<_, _> = (part_entries.iter().chain(&base.entries))
            .filter(|entry| {
                let pack_name = entry.pack_id.get_object_name();
                (self.inventory).has_pack_bytes(&pack_name, entry.get_byte_range().end)
            })
            .map(|entry| ((entry.key, entry.checksum.0), *entry))
            .collect();
        let mut runs: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (key, page) in &pages {
            if let Some(entry) = stored_entries.get(&(*key, page.checksum.0)) {
                runs.entry(entry.pack_id.0).or_default().push(*entry);
            }
        }
        let reads = (runs.into_values()).map(|run| run_in_task(self.clone().verify_run(run)));
        let mut entries = future::try_join_all(reads).await?.concat();
        let reused_keys: BTreeSet<_> = entries.iter().map(|entry| entry.key).collect();
        let mut changed_pages = pages;
        changed_pages.retain(|(key, _)| !reused_keys.contains(key));
        let mut name = format!("{prefix}{}", self.name);
        let uploads = changed_pages
            .chunks(PACK_PAGE_COUNT)
            .map(|pages| run_in_task(self.clone().copy_pack(name.clone(), pages.to_vec())));
        entries.extend(future::try_join_all(uploads).await?.into_iter().flatten());
        entries.sort_by_key(|entry| entry.key);
        let table = RangeTable { entries };
        if table == base {
            name = base_name;
        } else {
            self.repository.write_table(&name, &table).await?;
        }
        self.references.lock().add_table(name.clone(), &table);
        Ok(name)
    }

    /// Returns `run`, whose pages are in one pack, or no entry if one of them cannot be read back.
    async fn verify_run(self: Arc<Self>, run: Vec<TableEntry>) -> anyhow::Result<Vec<TableEntry>> {
        let _permit = self.pack_permits.acquire().await?;
        match ignore_missing(read_run(self.repository.clone(), run.clone()).await) {
            Ok(Some(_)) => {
                let plain_lengths = run.iter().map(|entry| u64::from(entry.plain_length));
                (self.report_progress)(plain_lengths.sum());
                return Ok(run);
            }
            Ok(None) => {}
            Err(error) => eprintln!("warning: {error:#}; {RESEND_NOTICE}"),
        }
        Ok(Vec::new())
    }

    async fn read_newest_table(
        &self,
        prefix: &str,
    ) -> anyhow::Result<Option<(String, RangeTable)>> {
        let mut names = list_range_names(&self.inventory.tables, prefix);
        let Some(name) = names.next_back().filter(|_| !self.is_full) else {
            return Ok(None);
        };
        let table = ignore_damage(self.repository.read_table(name).await, RESEND_NOTICE)?;
        Ok(table.map(|table| (name.clone(), table)))
    }

    /// Returns the entries of the range's parts that are newer than the table `base_name`.
    async fn read_parts(&self, prefix: &str, base_name: &str) -> anyhow::Result<Vec<TableEntry>> {
        let mut entries = Vec::new();
        for name in list_range_names(&self.parts, prefix) {
            if get_part_backup_name(name) > get_table_backup_name(base_name) {
                let part = ignore_damage(self.repository.read_part(name).await, RESEND_NOTICE)?;
                entries.extend(part.unwrap_or_default().entries);
            }
        }
        Ok(entries)
    }

    async fn copy_pack(
        self: Arc<Self>,
        table_name: String,
        pages: Pages,
    ) -> anyhow::Result<Vec<TableEntry>> {
        let _permit = self.pack_permits.acquire().await?;
        let cluster = self.reader.cluster();
        let environment = &cluster.context().environment;
        let pack_id = PackId::generate(environment);
        let references: Vec<_> = pages.iter().map(|(_, page)| *page).collect();
        let results = cluster
            .read_pages(&references, ReadPriority::Prefetch)
            .await;
        let (mut entries, mut encoded_pages, mut offset) = (Vec::new(), Vec::new(), 0);
        for ((key, page), result) in pages.into_iter().zip(results) {
            let encoded = result?.0.0;
            let stored_length = encoded.len() as u32;
            entries.push(TableEntry {
                key,
                checksum: page.checksum,
                plain_length: page.length,
                pack_id,
                offset,
                stored_length,
            });
            offset += stored_length;
            encoded_pages.push(encoded);
        }
        let payload = encoded_pages.into_iter().collect();
        self.repository.write_pack(pack_id, payload).await?;
        let part = RangeTable { entries };
        let part_name = format_part_name(&table_name, pack_id);
        self.repository.write_part(&part_name, &part).await?;
        let entries = part.entries;
        environment.crash_point("backup.after_pack").await;
        (self.sent_page_count).fetch_add(entries.len() as u64, Ordering::Relaxed);
        self.sent_bytes.fetch_add(offset.into(), Ordering::Relaxed);
        let plain_lengths = entries.iter().map(|entry| u64::from(entry.plain_length));
        (self.report_progress)(plain_lengths.sum());
        Ok(entries)
    }
}
