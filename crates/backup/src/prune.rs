//! Deletes old backups, and the objects that only they need. The module `backup` states why that is
//! safe beside a running backup.

use std::collections::BTreeSet;
use std::time::SystemTime;

use anyhow::{Context, bail};
use pagelayer_core::Environment;
use serde::Serialize;

use super::format::*;
use super::inventory::{Inventory, References, list_complete_backups};
use super::repository::{ObjectListing, Repository, ignore_damage, is_damaged, is_missing};

#[derive(Default, Serialize)]
pub struct PruneReport {
    pub removed_backups: Vec<String>,
    pub kept_backups: Vec<String>,
    /// Of tables and packs.
    pub deleted_object_count: u64,
    pub freed_bytes: u64,
}

/// Keeps the newest `keep_count` backups, which must be at least 1.
pub async fn prune_backups(
    repository: &Repository,
    environment: &Environment,
    keep_count: usize,
) -> anyhow::Result<PruneReport> {
    let manifests = list_complete_backups(repository).await?;
    let Some((newest_name, newest)) = manifests.last_key_value() else {
        return Ok(PruneReport::default());
    };
    // Both sides of each comparison come from the store's clock.
    let abandoned_before = newest.modified_at - ABANDONMENT_TIMEOUT;
    let mut removed_backups: Vec<_> = manifests.keys().cloned().collect();
    let kept_backups = removed_backups.split_off(manifests.len().saturating_sub(keep_count));

    let inventory = Inventory::read(repository).await?;
    let mut needed = read_kept_references(repository, &inventory, &kept_backups).await?;
    let mut garbage = list_candidates(
        repository,
        &inventory,
        &needed,
        &removed_backups,
        abandoned_before,
    )
    .await?;
    remove_needed(&mut garbage, &needed);
    let list_name = PackId::generate(environment).get_object_name();
    repository.write_deletion_list(&list_name, &garbage).await?;
    environment.crash_point("prune.after_deletion_list").await;

    // If the store's clock has jumped back since the newest manifest, a running backup's pending
    // manifest is older than `abandoned_before`. The deletion list has the store's current time.
    let deletion_lists = repository.list_objects(DELETION_DIRECTORY).await?;
    let abandoned_before = (deletion_lists.get(&list_name))
        .map_or(SystemTime::UNIX_EPOCH, |list| {
            abandoned_before.min(list.modified_at - ABANDONMENT_TIMEOUT)
        });
    let mut pending = repository.list_objects(PENDING_DIRECTORY).await?;
    pending.retain(|name, object| {
        manifests.contains_key(name) || object.modified_at < abandoned_before
    });
    for name in pending.keys().filter(|name| !manifests.contains_key(*name)) {
        repository.mark_abandoned(name).await?;
    }
    repository
        .delete_objects(PENDING_DIRECTORY, pending.keys())
        .await?;
    repository
        .delete_objects(MANIFEST_DIRECTORY, &removed_backups)
        .await?;
    delete_abandoned_manifests(repository, &removed_backups).await?;
    environment.crash_point("prune.after_manifests").await;

    // In this order, because a backup completes only if its pending manifest exists until its manifest does.
    for directory in [PENDING_DIRECTORY, MANIFEST_DIRECTORY] {
        for name in repository.list_objects(directory).await?.keys() {
            let result = repository.read_manifest_in(directory, name).await;
            if let Some(manifest) = ignore_damage(result, "it protects no object")? {
                needed
                    .add_manifest(repository, manifest, is_missing)
                    .await?;
            }
        }
    }
    remove_needed(&mut garbage, &needed);
    environment.crash_point("prune.before_objects").await;
    repository
        .delete_objects(TABLE_DIRECTORY, &garbage.table_names)
        .await?;
    environment.crash_point("prune.after_tables").await;
    repository
        .delete_objects(PACK_DIRECTORY, &garbage.pack_names)
        .await?;

    let mut parts = repository.list_objects(PART_DIRECTORY).await?;
    parts.retain(|name, _| get_part_backup_name(name) <= Some(newest_name));
    repository
        .delete_objects(PART_DIRECTORY, parts.keys())
        .await?;
    repository.delete_staging_files(abandoned_before)?;
    // The prune that wrote another list may only be paused, so the list outlives its objects.
    let finished_names = (inventory.deletion_lists.iter())
        .filter(|(_, list)| {
            are_deleted(&list.table_names, &inventory.tables, &garbage.table_names)
                && are_deleted(&list.pack_names, &inventory.packs, &garbage.pack_names)
        })
        .map(|(name, _)| name);
    repository
        .delete_objects(DELETION_DIRECTORY, finished_names.chain([&list_name]))
        .await?;

    let tables = garbage
        .table_names
        .iter()
        .map(|name| &inventory.tables[name]);
    let objects = tables.chain(garbage.pack_names.iter().map(|name| &inventory.packs[name]));
    Ok(PruneReport {
        removed_backups,
        kept_backups,
        deleted_object_count: objects.clone().count() as u64,
        freed_bytes: objects.map(|object| object.size_bytes).sum(),
    })
}

/// Deletes the marked manifests up to the last of `removed_names`, and then their marks. A mark
/// without a manifest stays, because a copy may still create that manifest.
async fn delete_abandoned_manifests(
    repository: &Repository,
    removed_names: &[String],
) -> anyhow::Result<()> {
    let manifests = repository.list_objects(MANIFEST_DIRECTORY).await?;
    let mut marks = repository.list_objects(ABANDONED_DIRECTORY).await?;
    marks.retain(|name, _| {
        removed_names.contains(name)
            || (manifests.contains_key(name) && Some(name) < removed_names.last())
    });
    for directory in [MANIFEST_DIRECTORY, ABANDONED_DIRECTORY] {
        repository.delete_objects(directory, marks.keys()).await?;
    }
    Ok(())
}

/// Fails if a kept backup is incomplete: an older one may then be the last that restores.
async fn read_kept_references(
    repository: &Repository,
    inventory: &Inventory,
    names: &[String],
) -> anyhow::Result<References> {
    const CONSEQUENCE: &str = "a backup that would be kept is damaged, so nothing was deleted";
    let mut references = References::default();
    for name in names {
        let read = async {
            let manifest = repository.read_manifest(name).await?;
            references
                .add_manifest(repository, manifest, |_| false)
                .await
        };
        match read.await {
            Err(error) if is_damaged(&error) => return Err(error).context(CONSEQUENCE),
            result => result?,
        }
    }
    if let Some(path) = inventory.find_absent(&references) {
        bail!("{CONSEQUENCE}: {path} is missing or truncated");
    }
    Ok(references)
}

/// Lists the objects of the removed backups and of other prunes, and every old object. A recent
/// object that no manifest names belongs to a running or interrupted backup.
async fn list_candidates(
    repository: &Repository,
    inventory: &Inventory,
    needed: &References,
    removed_names: &[String],
    abandoned_before: SystemTime,
) -> anyhow::Result<DeletionList> {
    let mut named = needed.clone();
    for name in removed_names {
        match repository.read_manifest(name).await {
            Err(error) if is_damaged(&error) => {}
            result => named.add_manifest(repository, result?, is_damaged).await?,
        }
    }
    let (mut table_names, mut pack_names) = (named.table_names, BTreeSet::new());
    pack_names.extend(named.packs.into_keys());
    for list in inventory.deletion_lists.values() {
        table_names.extend(list.table_names.iter().cloned());
        pack_names.extend(list.pack_names.iter().cloned());
    }
    let select_names = |objects: &ObjectListing, names: &BTreeSet<String>| {
        (objects.iter())
            .filter(|(name, object)| names.contains(*name) || object.modified_at < abandoned_before)
            .map(|(name, _)| name.clone())
            .collect()
    };
    Ok(DeletionList {
        table_names: select_names(&inventory.tables, &table_names),
        pack_names: select_names(&inventory.packs, &pack_names),
    })
}

fn remove_needed(garbage: &mut DeletionList, needed: &References) {
    (garbage.table_names).retain(|name| !needed.table_names.contains(name));
    (garbage.pack_names).retain(|name| !needed.packs.contains_key(name));
}

fn are_deleted(
    names: &BTreeSet<String>,
    existing: &ObjectListing,
    deleted: &BTreeSet<String>,
) -> bool {
    (names.iter()).all(|name| !existing.contains_key(name) || deleted.contains(name))
}
