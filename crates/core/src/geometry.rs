//! The engine's files and their division into pages.

use std::ops::{Index, IndexMut};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One of the files that DuckDB keeps for a database. The discriminants are a stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum FileId {
    Database = 0,
    Wal = 1,
    WalCheckpoint = 2,
    WalRecovery = 3,
}

impl FileId {
    pub const ALL: [Self; 4] = [
        Self::Database,
        Self::Wal,
        Self::WalCheckpoint,
        Self::WalRecovery,
    ];

    /// What follows the database name in the file name.
    pub const fn suffix(self) -> &'static str {
        match self {
            Self::Database => ".duckdb",
            Self::Wal => ".duckdb.wal",
            Self::WalCheckpoint => ".duckdb.wal.checkpoint",
            Self::WalRecovery => ".duckdb.wal.recovery",
        }
    }

    pub fn file_name(self, database_name: &str) -> String {
        format!("{database_name}{}", self.suffix())
    }

    pub fn from_file_name(database_name: &str, file_name: &str) -> Option<Self> {
        let suffix = file_name.strip_prefix(database_name)?;
        Self::ALL.into_iter().find(|file| file.suffix() == suffix)
    }
}

/// The size in bytes of each file; `None` for a file that does not exist.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileSizes(pub [Option<u64>; 4]);

impl FileSizes {
    pub fn total_bytes(&self) -> u64 {
        self.0.iter().flatten().sum()
    }
}

impl Index<FileId> for FileSizes {
    type Output = Option<u64>;

    fn index(&self, file: FileId) -> &Option<u64> {
        &self.0[file as usize]
    }
}

impl IndexMut<FileId> for FileSizes {
    fn index_mut(&mut self, file: FileId) -> &mut Option<u64> {
        &mut self.0[file as usize]
    }
}

/// The position of a page in the engine's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PageKey {
    pub file: FileId,
    pub page_number: u64,
}

/// The part of one page that a byte range covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PageSpan {
    pub key: PageKey,
    pub offset_in_page: usize,
    pub length: usize,
}

impl PageSpan {
    /// Returns this span of a page's stored bytes, and zeros where it passes their end.
    pub fn slice_page(self, plain: &Bytes) -> Bytes {
        let range = self.offset_in_page..self.offset_in_page + self.length;
        if range.end <= plain.len() {
            return plain.slice(range);
        }
        let mut padded = plain.get(range.start..).unwrap_or_default().to_vec();
        padded.resize(self.length, 0);
        padded.into()
    }
}

/// Maps file offsets to pages.
///
/// The database file is three 4 KiB header pages and then one page for each DuckDB block. A WAL
/// file is cut into pages of [`Self::WAL_PAGE_BYTES`]. Inside the file size, a page without an
/// index entry and the bytes past the end of a short page read as zeros.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Geometry {
    pub block_bytes: u32,
}

impl Default for Geometry {
    fn default() -> Self {
        Self {
            block_bytes: 256 * 1024,
        }
    }
}

impl Geometry {
    pub const HEADER_PAGE_BYTES: u64 = 4096;
    pub const HEADER_PAGE_COUNT: u64 = 3;
    pub const HEADER_BYTES: u64 = Self::HEADER_PAGE_BYTES * Self::HEADER_PAGE_COUNT;
    pub const WAL_PAGE_BYTES: u64 = 256 * 1024;

    /// The page that holds DuckDB block `block_id`.
    pub const fn block_key(block_id: u64) -> PageKey {
        PageKey {
            file: FileId::Database,
            page_number: Self::HEADER_PAGE_COUNT + block_id,
        }
    }

    pub fn key_at(self, file: FileId, offset: u64) -> PageKey {
        let page_number = match file {
            FileId::Database if offset < Self::HEADER_BYTES => offset / Self::HEADER_PAGE_BYTES,
            FileId::Database => {
                Self::HEADER_PAGE_COUNT
                    + (offset - Self::HEADER_BYTES) / u64::from(self.block_bytes)
            }
            _ => offset / Self::WAL_PAGE_BYTES,
        };
        PageKey { file, page_number }
    }

    pub fn page_offset(self, key: PageKey) -> u64 {
        match (
            key.file,
            key.page_number.checked_sub(Self::HEADER_PAGE_COUNT),
        ) {
            (FileId::Database, None) => key.page_number * Self::HEADER_PAGE_BYTES,
            (FileId::Database, Some(block_id)) => {
                Self::HEADER_BYTES + block_id * u64::from(self.block_bytes)
            }
            _ => key.page_number * Self::WAL_PAGE_BYTES,
        }
    }

    /// The size of a full page at `key`.
    pub fn page_bytes(self, key: PageKey) -> usize {
        match key.file {
            FileId::Database if key.page_number < Self::HEADER_PAGE_COUNT => {
                Self::HEADER_PAGE_BYTES as usize
            }
            FileId::Database => self.block_bytes as usize,
            _ => Self::WAL_PAGE_BYTES as usize,
        }
    }

    /// The number of pages that a file of `file_bytes` touches.
    pub fn page_count(self, file: FileId, file_bytes: u64) -> u64 {
        file_bytes.checked_sub(1).map_or(0, |last_offset| {
            self.key_at(file, last_offset).page_number + 1
        })
    }

    /// Splits `length` bytes at `offset` along page boundaries.
    pub fn split_range(
        self,
        file: FileId,
        offset: u64,
        length: usize,
    ) -> impl Iterator<Item = PageSpan> {
        let end_offset = offset + length as u64;
        let mut position = offset;
        std::iter::from_fn(move || {
            if position >= end_offset {
                return None;
            }
            let key = self.key_at(file, position);
            let offset_in_page = (position - self.page_offset(key)) as usize;
            let length =
                (self.page_bytes(key) - offset_in_page).min((end_offset - position) as usize);
            position += length as u64;
            Some(PageSpan {
                key,
                offset_in_page,
                length,
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn range_is_split_at_header_and_block_boundaries() {
        let spans: Vec<_> = Geometry { block_bytes: 16384 }
            .split_range(FileId::Database, 8000, 21000)
            .map(|span| (span.key.page_number, span.offset_in_page, span.length))
            .collect();
        assert_eq!(
            spans,
            [(1, 3904, 192), (2, 0, 4096), (3, 0, 16384), (4, 0, 328)]
        );
    }

    #[test]
    fn page_count_includes_a_partial_page() {
        let geometry = Geometry::default();
        assert_eq!(geometry.page_count(FileId::Database, 0), 0);
        assert_eq!(geometry.page_count(FileId::Database, 12288), 3);
        assert_eq!(geometry.page_count(FileId::Database, 12289), 4);
        assert_eq!(geometry.page_count(FileId::Wal, 262_145), 2);
    }
}
