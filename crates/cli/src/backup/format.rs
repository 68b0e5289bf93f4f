//! The stored form of a backup. docs/operations/backup.md describes the layout.

use pagelayer_core::encoding::StoredFormat;
use pagelayer_core::{
    Checksum, CommitSequence, FileId, FileSizes, Geometry, PageKey, SnapshotId, TableDigest,
    Timestamp,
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
pub const MANIFEST_DIRECTORY: &str = "manifests";
pub const TABLE_DIRECTORY: &str = "tables";
pub const PACK_DIRECTORY: &str = "packs";
/// 256 MiB of default-sized blocks: the most work that an interruption loses for each range.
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

/// Returns a name such as `20270108T060000.000000Z-42`. Names sort by `created_at`.
pub fn format_backup_name(created_at: Timestamp, snapshot_id: SnapshotId) -> String {
    let time = created_at.to_string().replace(['-', ':'], "");
    format!("{time}-{snapshot_id}")
}
