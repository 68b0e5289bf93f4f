//! Copies the pages of a snapshot that the repository lacks.
//!
//! Each range is compared with its newest table, whether or not that table's backup completed, so
//! the same comparison makes a backup incremental and resumes an interrupted one.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::ensure;
use futures::stream::Peekable;
use futures::{StreamExt, TryStreamExt, future, stream};
use pagelayer_client::{PageTableStream, SnapshotReader};
use pagelayer_core::{PageKey, PageRef, SnapshotId, TableDigest};
use pagelayer_rpc::protocol::storage::ReadPriority;
use serde::Serialize;
use tokio::sync::Semaphore;

use super::format::*;
use super::repository::Repository;
use crate::transfer::{Progress, run_in_task};

/// At most 8 MiB of default-sized blocks.
const PACK_PAGE_COUNT: usize = 32;
const CONCURRENT_PACK_COUNT: usize = 16;
const CONCURRENT_RANGE_COUNT: usize = 16;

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
    /// The sizes of the objects that existed at the start, by name.
    existing_tables: BTreeMap<String, u64>,
    existing_packs: BTreeMap<String, u64>,
    is_full: bool,
    pack_permits: Semaphore,
    progress: Progress,
    sent_page_count: AtomicU64,
    sent_bytes: AtomicU64,
}

/// With `is_full`, the backup shares no object with earlier ones.
pub async fn create_backup(
    repository: &Repository,
    database_name: &str,
    reader: &SnapshotReader,
    is_full: bool,
) -> anyhow::Result<BackupReport> {
    let (record, environment) = (reader.record(), &reader.cluster().context().environment);
    if let Some(newest_name) = repository.list_backups().await?.last() {
        let owner = repository.read_manifest(newest_name).await?.database;
        ensure!(
            owner == database_name,
            "it holds the backups of database {owner}: give {database_name} a location of its own"
        );
    }
    let backup = Arc::new(Backup {
        name: format_backup_name(environment.wall_time(), record.id),
        reader: reader.clone(),
        repository: repository.clone(),
        existing_tables: repository.list_objects(TABLE_DIRECTORY).await?,
        existing_packs: repository.list_objects(PACK_DIRECTORY).await?,
        is_full,
        pack_permits: Semaphore::new(CONCURRENT_PACK_COUNT),
        progress: Progress::start("backing up", record.file_sizes.total_bytes()),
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
    repository.write_manifest(&backup.name, &manifest).await?;
    Ok(BackupReport {
        backup: backup.name.clone(),
        snapshot_id: record.id,
        page_count,
        sent_page_count: backup.sent_page_count.load(Ordering::Relaxed),
        sent_bytes: backup.sent_bytes.load(Ordering::Relaxed),
    })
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

impl Backup {
    /// Returns the name of a stored table that lists exactly `pages`.
    async fn copy_range(self: &Arc<Self>, pages: Pages) -> anyhow::Result<String> {
        let prefix = PageRange::from_key(pages[0].0).get_table_prefix();
        let (base_name, base) = self.read_newest_table(&prefix).await?.unwrap_or_default();
        let (mut entries, mut changed_pages) = (Vec::new(), Vec::new());
        for (key, page) in pages {
            match self.find_stored_page(&base, key, page) {
                Some(entry) => {
                    entries.push(entry);
                    self.progress.add_bytes(page.length.into());
                }
                None => changed_pages.push((key, page)),
            }
        }
        let uploads = changed_pages
            .chunks(PACK_PAGE_COUNT)
            .map(|pages| run_in_task(self.clone().copy_pack(pages.to_vec())));
        entries.extend(future::try_join_all(uploads).await?.into_iter().flatten());
        entries.sort_by_key(|entry| entry.key);
        let table = RangeTable { entries };
        if table == base {
            return Ok(base_name);
        }
        let name = format!("{prefix}{}", self.name);
        self.repository.write_table(&name, &table).await?;
        Ok(name)
    }

    async fn read_newest_table(
        &self,
        prefix: &str,
    ) -> anyhow::Result<Option<(String, RangeTable)>> {
        let mut tables = (self.existing_tables).range(prefix.to_owned()..format!("{prefix}~"));
        let Some((name, _)) = tables.next_back().filter(|_| !self.is_full) else {
            return Ok(None);
        };
        match self.repository.read_table(name).await {
            Ok(table) => Ok(Some((name.clone(), table))),
            Err(error) if error.is::<pagelayer_core::encoding::DecodeError>() => {
                eprintln!("warning: {error:#}; sending its pages again");
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// A page whose pack was deleted or truncated counts as absent.
    fn find_stored_page(
        &self,
        table: &RangeTable,
        key: PageKey,
        page: PageRef,
    ) -> Option<TableEntry> {
        let index = table.entries.binary_search_by_key(&key, |entry| entry.key);
        let entry = table.entries[index.ok()?];
        let pack_bytes = self.existing_packs.get(&entry.pack_id.get_object_name())?;
        let is_stored = entry.get_byte_range().end <= *pack_bytes;
        (is_stored && entry.checksum == page.checksum).then_some(entry)
    }

    async fn copy_pack(self: Arc<Self>, pages: Pages) -> anyhow::Result<Vec<TableEntry>> {
        let _permit = self.pack_permits.acquire().await?;
        let cluster = self.reader.cluster();
        let environment = &cluster.context().environment;
        let pack_id = PackId([environment.random_u64(), environment.random_u64()]);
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
        environment.crash_point("backup.after_pack").await;
        (self.sent_page_count).fetch_add(entries.len() as u64, Ordering::Relaxed);
        self.sent_bytes.fetch_add(offset.into(), Ordering::Relaxed);
        let plain_lengths = entries.iter().map(|entry| u64::from(entry.plain_length));
        self.progress.add_bytes(plain_lengths.sum());
        Ok(entries)
    }
}
