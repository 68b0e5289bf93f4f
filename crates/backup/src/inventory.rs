//! The tables and packs that a repository holds, and those that its backups need.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};

use super::format::*;
use super::repository::{ObjectListing, Repository, ignore_missing, is_damaged};

const CONCURRENT_READ_COUNT: usize = 16;

/// Lists the manifests, except those that a copy has created after a prune began to delete their objects.
pub async fn list_complete_backups(repository: &Repository) -> anyhow::Result<ObjectListing> {
    let mut manifests = repository.list_objects(MANIFEST_DIRECTORY).await?;
    for name in repository.list_objects(ABANDONED_DIRECTORY).await?.keys() {
        if manifests.contains_key(name) && !has_all_objects(repository, name).await? {
            manifests.remove(name);
        }
    }
    Ok(manifests)
}

async fn has_all_objects(repository: &Repository, backup_name: &str) -> anyhow::Result<bool> {
    let manifest = match repository.read_manifest(backup_name).await {
        Err(error) if is_damaged(&error) => return Ok(false),
        result => result?,
    };
    let mut references = References::default();
    (references.add_manifest(repository, manifest, is_damaged)).await?;
    let inventory = Inventory::read_usable(repository).await?;
    Ok(inventory.find_absent(&references).is_none())
}

pub struct Inventory {
    pub tables: ObjectListing,
    pub packs: ObjectListing,
    /// The deletion lists of running and interrupted prunes, by name.
    pub deletion_lists: BTreeMap<String, DeletionList>,
}

impl Inventory {
    /// Reads the deletion lists first: a list goes only after the objects that its prune deletes.
    pub async fn read(repository: &Repository) -> anyhow::Result<Self> {
        let mut deletion_lists = BTreeMap::new();
        let mut damaged_lists = Vec::new();
        for (name, object) in repository.list_objects(DELETION_DIRECTORY).await? {
            match ignore_missing(repository.read_deletion_list(&name).await) {
                Err(error) if is_damaged(&error) => damaged_lists.push((name, object.modified_at)),
                result => deletion_lists.extend(result?.map(|list| (name, list))),
            }
        }
        let tables = repository.list_objects(TABLE_DIRECTORY).await?;
        let packs = repository.list_objects(PACK_DIRECTORY).await?;
        // The prune of a damaged list may only be paused, and may delete any older object.
        for (name, written_at) in damaged_lists {
            let list_older_names = |objects: &ObjectListing| {
                (objects.iter())
                    .filter(|(_, object)| object.modified_at <= written_at)
                    .map(|(name, _)| name.clone())
                    .collect()
            };
            let list = DeletionList {
                table_names: list_older_names(&tables),
                pack_names: list_older_names(&packs),
            };
            deletion_lists.insert(name, list);
        }
        Ok(Self {
            tables,
            packs,
            deletion_lists,
        })
    }

    /// Omits the objects that a prune may delete at any time.
    pub async fn read_usable(repository: &Repository) -> anyhow::Result<Self> {
        let mut inventory = Self::read(repository).await?;
        for list in inventory.deletion_lists.values() {
            (inventory.tables).retain(|name, _| !list.table_names.contains(name));
            (inventory.packs).retain(|name, _| !list.pack_names.contains(name));
        }
        Ok(inventory)
    }

    /// A truncated pack counts as absent.
    pub fn has_pack_bytes(&self, name: &str, byte_count: u64) -> bool {
        (self.packs.get(name)).is_some_and(|pack| pack.size_bytes >= byte_count)
    }

    /// Returns the path of an object of `references` that is absent.
    pub fn find_absent(&self, references: &References) -> Option<String> {
        let (mut tables, mut packs) = (references.table_names.iter(), references.packs.iter());
        if let Some(name) = tables.find(|name| !self.tables.contains_key(*name)) {
            return Some(format!("{TABLE_DIRECTORY}/{name}"));
        }
        let (name, _) = packs.find(|(name, end)| !self.has_pack_bytes(name, **end))?;
        Some(format!("{PACK_DIRECTORY}/{name}"))
    }
}

/// The objects that some manifests need.
#[derive(Clone, Default)]
pub struct References {
    pub table_names: BTreeSet<String>,
    /// The end of the last needed byte of each pack, by name.
    pub packs: BTreeMap<String, u64>,
}

impl References {
    pub fn add_table(&mut self, name: String, table: &RangeTable) {
        for entry in &table.entries {
            let end = self
                .packs
                .entry(entry.pack_id.get_object_name())
                .or_default();
            *end = entry.get_byte_range().end.max(*end);
        }
        self.table_names.insert(name);
    }

    /// Adds the tables of `manifest` and their packs. A table whose error `is_ignored` has no packs.
    pub async fn add_manifest(
        &mut self,
        repository: &Repository,
        manifest: BackupManifest,
        is_ignored: fn(&anyhow::Error) -> bool,
    ) -> anyhow::Result<()> {
        let mut names = manifest.table_names;
        names.retain(|name| !self.table_names.contains(name));
        let read_table = async |name: String| match repository.read_table(&name).await {
            Err(error) if is_ignored(&error) => Ok((name, RangeTable::default())),
            result => result.map(|table| (name, table)),
        };
        let mut tables =
            (stream::iter(names).map(read_table)).buffer_unordered(CONCURRENT_READ_COUNT);
        while let Some((name, table)) = tables.try_next().await? {
            self.add_table(name, &table);
        }
        Ok(())
    }
}
