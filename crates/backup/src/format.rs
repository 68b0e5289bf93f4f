//! The stored form of a backup. docs/operations/backup.md describes the layout.

use std::collections::BTreeSet;
use std::time::Duration;

use pagelayer_core::encoding::StoredFormat;
use pagelayer_core::{
    Checksum, CommitSequence, Environment, FileId, FileSizes, Geometry, PageKey, SnapshotId,
    TableDigest, Timestamp,
};
use serde::{Deserialize, Serialize};

pub const MANIFEST_FORMAT: StoredFormat = StoredFormat {
    name: "backup manifest",
    version: 1,
};
pub const TABLE_FORMAT: StoredFormat = StoredFormat {
    name: "backup table",
    version: 1,
};
pub const DELETION_LIST_FORMAT: StoredFormat = StoredFormat {
    name: "backup deletion list",
    version: 1,
};
pub const MANIFEST_DIRECTORY: &str = "manifests";
pub const TABLE_DIRECTORY: &str = "tables";
pub const PACK_DIRECTORY: &str = "packs";
/// Holds a table for each pack, from which an interrupted backup resumes. No manifest names one.
pub const PART_DIRECTORY: &str = "parts";
/// Holds a copy of each manifest, which is written before its backup checks for prunes.
pub const PENDING_DIRECTORY: &str = "pending";
/// Holds an empty object for each pending manifest that a prune has deleted for its age.
pub const ABANDONED_DIRECTORY: &str = "abandoned";
pub const DELETION_DIRECTORY: &str = "deletions";
/// A prune deletes what an unfinished backup wrote this long before the newest manifest.
pub const ABANDONMENT_TIMEOUT: Duration = Duration::from_secs(86_400);
/// 256 MiB of default-sized blocks.
pub const RANGE_PAGE_COUNT: u64 = 1024;

/// One complete backup.
#[derive(Serialize, Deserialize)]
pub struct BackupManifest {
    pub database: String,
    pub snapshot_id: SnapshotId,
    pub sealed_at: Timestamp,
    pub commit_sequence: CommitSequence,
    pub geometry: Geometry,
    pub file_sizes: FileSizes,
    pub digest: TableDigest,
    /// In key order.
    pub table_names: Vec<String>,
}

/// The objects that a prune may delete.
#[derive(Serialize, Deserialize)]
pub struct DeletionList {
    pub table_names: BTreeSet<String>,
    pub pack_names: BTreeSet<String>,
}

/// The pages of one range, in key order.
#[derive(Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeTable {
    pub entries: Vec<TableEntry>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableEntry {
    pub key: PageKey,
    /// Of the plain bytes.
    pub checksum: Checksum,
    pub plain_length: u32,
    /// A pack is a concatenation of encoded pages.
    pub pack_id: PackId,
    pub offset: u32,
    pub stored_length: u32,
}

impl TableEntry {
    pub fn get_byte_range(&self) -> std::ops::Range<u64> {
        u64::from(self.offset)..u64::from(self.offset) + u64::from(self.stored_length)
    }
}

/// Random.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackId(pub [u64; 2]);

impl PackId {
    pub fn generate(environment: &Environment) -> Self {
        Self([environment.random_u64(), environment.random_u64()])
    }

    pub fn get_object_name(self) -> String {
        format!("{:016x}{:016x}", self.0[0], self.0[1])
    }
}

/// [`RANGE_PAGE_COUNT`] consecutive page numbers of one file.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct PageRange {
    file: FileId,
    index: u64,
}

impl PageRange {
    pub fn from_key(key: PageKey) -> Self {
        Self {
            file: key.file,
            index: key.page_number / RANGE_PAGE_COUNT,
        }
    }

    /// The names of this range's tables are this prefix and then the name of a backup.
    pub fn get_table_prefix(self) -> String {
        format!("{}-{:08}-", self.file as u8, self.index)
    }
}

/// Returns the name for the attempt after that of `name`. It keeps the backup's position in the
/// order, so that it does not pass a backup of a newer snapshot.
pub fn generate_retry_name(name: &str, snapshot_id: SnapshotId) -> String {
    let (time, _) = parse_backup_name(name).expect("this process has generated the name");
    format_backup_name(time.saturating_add(Duration::from_micros(1)), snapshot_id)
}

pub fn parse_backup_name(name: &str) -> Option<(Timestamp, SnapshotId)> {
    let (time, snapshot_id) = name.split_once('-')?;
    Some((time.parse().ok()?, snapshot_id.parse().ok()?))
}

/// Returns a name such as `20270108T060000.000000Z-42`.
pub fn format_backup_name(created_at: Timestamp, snapshot_id: SnapshotId) -> String {
    let time = created_at.to_string().replace(['-', ':'], "");
    format!("{time}-{snapshot_id}")
}

pub fn format_part_name(table_name: &str, pack_id: PackId) -> String {
    format!("{table_name}-{}", pack_id.get_object_name())
}

/// Returns the name of the backup that wrote the table.
pub fn get_table_backup_name(table_name: &str) -> Option<&str> {
    (table_name.splitn(3, '-').nth(2)).filter(|name| is_backup_name(name))
}

/// Returns the name of the backup that wrote the part.
pub fn get_part_backup_name(part_name: &str) -> Option<&str> {
    let (table_name, pack_name) = part_name.rsplit_once('-')?;
    get_table_backup_name(table_name).filter(|_| is_random_name(pack_name))
}

/// Whether a backup or a prune can have written `name`. File managers and copy tools leave files of
/// their own, which are neither read nor deleted.
pub fn is_object_name(directory: &str, name: &str) -> bool {
    match directory {
        MANIFEST_DIRECTORY | PENDING_DIRECTORY | ABANDONED_DIRECTORY => is_backup_name(name),
        TABLE_DIRECTORY => get_table_backup_name(name).is_some(),
        PART_DIRECTORY => get_part_backup_name(name).is_some(),
        _ => is_random_name(name),
    }
}

fn is_backup_name(name: &str) -> bool {
    let suffix = name.split_once("Z-").map(|(_, suffix)| suffix);
    name.starts_with(|first: char| first.is_ascii_digit())
        && suffix.is_some_and(|snapshot_id| snapshot_id.parse::<u64>().is_ok())
}

fn is_random_name(name: &str) -> bool {
    name.len() == 32 && name.bytes().all(|byte| byte.is_ascii_hexdigit())
}
