//! Checks that a file is a whole DuckDB database that the engine can open.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

use anyhow::{Context, bail, ensure};
use pagelayer_core::{Geometry, PageKey};

const MAGIC: &[u8] = b"DUCK";
/// The version field of the main header. From storage version 2.0 on it holds a fixed marker, and
/// the database headers hold the version.
const MAIN_VERSIONS: std::ops::RangeInclusive<u64> = 64..=NEWEST_STORAGE_VERSION;
const VERSION_MARKER: u64 = 999;
/// DuckDB 2.0.
const NEWEST_STORAGE_VERSION: u64 = 69;
const ENCRYPTED_FLAG: u64 = 1;
const NO_POINTER: u64 = u64::MAX;
/// A metadata block is divided into this many linked parts.
const METADATA_PART_COUNT: usize = 64;

struct DatabaseHeader {
    iteration: u64,
    free_list: u64,
    block_count: u64,
    block_bytes: u64,
    storage_version: u64,
}

/// What the active header of a database file says about its blocks.
pub struct BlockLayout {
    pub geometry: Geometry,
    block_count: u64,
    free_block_ids: BTreeSet<u64>,
}

impl BlockLayout {
    /// Checks a page of the database file against DuckDB's checksum, if DuckDB may read it.
    pub fn check_page(&self, key: PageKey, page: &[u8], has_wal: bool) -> anyhow::Result<()> {
        let Some(offset) = (self.geometry.page_offset(key)).checked_sub(Geometry::HEADER_BYTES)
        else {
            return Ok(());
        };
        if has_valid_checksum(page) {
            return Ok(());
        }
        let block_id = offset / u64::from(self.geometry.block_bytes);
        ensure!(
            block_id >= self.block_count || self.free_block_ids.contains(&block_id),
            "the file is corrupt: block {block_id} does not match its checksum"
        );
        // A large commit writes its rows to free blocks, and only their ids to the WAL.
        ensure!(
            !has_wal || page.iter().all(|byte| *byte == 0),
            "the file may be corrupt: block {block_id} does not match its checksum, and the WAL may use it; run CHECKPOINT on the file in DuckDB, and import it again"
        );
        Ok(())
    }
}

/// The oldest DuckDB release that reads a file with these three header pages.
pub fn find_oldest_reader_version(headers: &[u8]) -> anyhow::Result<&'static str> {
    ensure!(
        headers.len() as u64 == Geometry::HEADER_BYTES,
        "the headers are incomplete"
    );
    // Before storage version 2.0, the field holds a serialization version.
    Ok(match parse_headers(headers)?.storage_version {
        0..=3 | 64 => "1.0",
        4 => "1.2",
        5 => "1.3",
        6 => "1.4",
        7 => "1.5",
        NEWEST_STORAGE_VERSION => "2.0",
        version => bail!("the storage version {version} is unknown"),
    })
}

/// Checks the headers and the size of `file`, which is `file_bytes`.
pub fn check_database_file(file: &File, file_bytes: u64) -> anyhow::Result<BlockLayout> {
    let mut headers = vec![0; file_bytes.min(Geometry::HEADER_BYTES) as usize];
    file.read_exact_at(&mut headers, 0)?;
    ensure!(
        headers.get(8..12) == Some(MAGIC),
        "not a DuckDB database file"
    );
    ensure!(
        file_bytes >= Geometry::HEADER_BYTES,
        "the file is truncated: it has {file_bytes} bytes, fewer than DuckDB's headers"
    );
    let header = parse_headers(&headers)?;
    let geometry = match header.block_bytes {
        0 => Geometry::default(),
        size @ 16_384..=262_144 if size.is_power_of_two() => Geometry {
            block_bytes: size as u32,
        },
        size => bail!("the block size is {size}: expected a power of two from 16384 to 262144"),
    };
    let data_bytes = file_bytes - Geometry::HEADER_BYTES;
    let stored_block_count = data_bytes / u64::from(geometry.block_bytes);
    let describe_truncation = || {
        format!(
            "the file is truncated: its header names {} blocks, and it holds {stored_block_count}",
            header.block_count
        )
    };
    ensure!(
        data_bytes.is_multiple_of(u64::from(geometry.block_bytes)),
        "the file is truncated: it ends inside block {stored_block_count}"
    );
    let free_block_ids = match read_free_list(file, geometry, &header, stored_block_count) {
        Err(error) if stored_block_count < header.block_count => {
            return Err(error.context(describe_truncation()));
        }
        result => result.context("the file is corrupt")?,
    };
    // DuckDB cuts free blocks off the end of the file after it has written the header.
    ensure!(
        (stored_block_count..header.block_count).all(|block_id| free_block_ids.contains(&block_id)),
        describe_truncation()
    );
    Ok(BlockLayout {
        geometry,
        block_count: header.block_count,
        free_block_ids,
    })
}

/// Returns the active database header.
fn parse_headers(headers: &[u8]) -> anyhow::Result<DatabaseHeader> {
    let pages: Vec<_> = (headers.chunks(Geometry::HEADER_PAGE_BYTES as usize)).collect();
    let version = read_u64(pages[0], 12);
    ensure!(
        version == VERSION_MARKER || MAIN_VERSIONS.contains(&version),
        "the file has DuckDB storage version {version}, but this release supports {MAIN_VERSIONS:?} (DuckDB 0.9 to 2.0)"
    );
    ensure!(
        read_u64(pages[0], 20) & ENCRYPTED_FLAG == 0,
        "the file is encrypted: copy it to an unencrypted one with COPY FROM DATABASE"
    );
    ensure!(
        pages.iter().all(|page| has_valid_checksum(page)),
        "the file is corrupt: a header does not match its checksum"
    );
    let [first, second] = [pages[1], pages[2]].map(|page| DatabaseHeader {
        iteration: read_u64(page, 8),
        free_list: read_u64(page, 24),
        block_count: read_u64(page, 32),
        block_bytes: read_u64(page, 40),
        storage_version: read_u64(page, 56),
    });
    let header = std::cmp::max_by_key(first, second, |header| header.iteration);
    ensure!(
        header.storage_version <= NEWEST_STORAGE_VERSION,
        "the file has DuckDB storage version {}, but this release supports up to {NEWEST_STORAGE_VERSION} (DuckDB 2.0)",
        header.storage_version
    );
    Ok(header)
}

/// Returns the ids of the blocks that the last checkpoint does not use.
fn read_free_list(
    file: &File,
    geometry: Geometry,
    header: &DatabaseHeader,
    stored_block_count: u64,
) -> anyhow::Result<BTreeSet<u64>> {
    let block_bytes = geometry.block_bytes as usize;
    let part_bytes = (block_bytes - 8) / METADATA_PART_COUNT / 8 * 8;
    let mut block = vec![0; block_bytes];
    let mut pointer = header.free_list;
    // The list is its length and then the block ids, in parts that start with the next pointer.
    let mut remaining_count = None;
    let mut free_block_ids = BTreeSet::new();
    while pointer != NO_POINTER && remaining_count != Some(0) {
        let (block_id, part_index) = (pointer & (u64::MAX >> 8), (pointer >> 56) as usize);
        ensure!(
            block_id < stored_block_count && part_index < METADATA_PART_COUNT,
            "its free list is in a missing block"
        );
        let offset = geometry.page_offset(Geometry::block_key(block_id));
        file.read_exact_at(&mut block, offset)?;
        ensure!(
            has_valid_checksum(&block),
            "block {block_id} does not match its checksum"
        );
        let part = &block[8 + part_index * part_bytes..][..part_bytes];
        pointer = read_u64(part, 0);
        for value in (8..part_bytes).step_by(8).map(|at| read_u64(part, at)) {
            remaining_count = match remaining_count {
                None => Some(value.min(header.block_count).min(u32::MAX.into())),
                Some(0) => break,
                Some(count) => {
                    free_block_ids.insert(value);
                    Some(count - 1)
                }
            };
        }
    }
    Ok(free_block_ids)
}

/// A header or block starts with DuckDB's checksum of its other bytes.
fn has_valid_checksum(block: &[u8]) -> bool {
    let words = (8..block.len()).step_by(8).map(|at| read_u64(block, at));
    let checksum = words.fold(5381, |checksum, word| {
        checksum ^ word.wrapping_mul(0xbf58_476d_1ce4_e5b9)
    });
    checksum == read_u64(block, 0)
}

fn read_u64(bytes: &[u8], offset: usize) -> u64 {
    let field = bytes[offset..].first_chunk();
    u64::from_le_bytes(*field.expect("offset is inside the block"))
}
