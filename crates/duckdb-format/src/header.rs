//! The three headers of a database file, and its free list.

use crate::blocks::{BlockSource, Pointer};
use crate::checksum::{has_valid_checksum, write_checksum};
use crate::error::{Result, ensure, unsupported};
use crate::reader::Reader;

/// The version field of the main header. From storage version 2.0 on it holds a fixed marker, and
/// the database headers hold the version.
const MAIN_VERSIONS: std::ops::RangeInclusive<u64> = 64..=NEWEST_STORAGE_VERSION;
const VERSION_MARKER: u64 = 999;
/// DuckDB 2.0.
const NEWEST_STORAGE_VERSION: u64 = 69;
const ENCRYPTED_FLAG: u64 = 1;
const DEFAULT_BLOCK_BYTES: u32 = 262_144;
pub(crate) const VECTOR_SIZE: u64 = 2048;
pub(crate) const HEADER_PAGE_BYTES: usize = 4096;

/// The active database header.
#[derive(Clone, Copy, Debug)]
pub struct Header {
    /// `None` before the first checkpoint.
    pub catalog: Option<Pointer>,
    pub free_list: Option<Pointer>,
    pub block_count: u64,
    pub block_bytes: u32,
    /// The oldest DuckDB release that reads the file.
    pub storage_version: &'static str,
    /// Whether the file was created with storage version 2.0. An upgrade does not set it.
    pub has_version_marker: bool,
}

fn read_word(page: &[u8; 4096], offset: usize) -> u64 {
    u64::from_le_bytes(page[offset..].as_chunks().0[0])
}

impl Header {
    /// Whether `bytes` is the start of a DuckDB database file.
    pub fn has_magic(bytes: &[u8]) -> bool {
        bytes.get(8..12) == Some(b"DUCK")
    }

    /// Takes the first 12 KiB of a file.
    pub fn parse(headers: &[u8]) -> Result<Self> {
        ensure!(Self::has_magic(headers), "not a DuckDB database file");
        let [main, first, second] = headers.as_chunks::<4096>().0 else {
            return Err(unsupported!(
                "the file is truncated: it has {} bytes, fewer than DuckDB's headers",
                headers.len()
            ));
        };
        let version = read_word(main, 12);
        ensure!(
            version == VERSION_MARKER || MAIN_VERSIONS.contains(&version),
            "the file has DuckDB storage version {version}, but this release supports {MAIN_VERSIONS:?} (DuckDB 0.9 to 2.0)"
        );
        ensure!(
            read_word(main, 20) & ENCRYPTED_FLAG == 0,
            "the file is encrypted: copy it to an unencrypted one with COPY FROM DATABASE"
        );
        ensure!(
            [main, first, second]
                .iter()
                .all(|page| has_valid_checksum(*page)),
            "the file is corrupt: a header does not match its checksum"
        );
        let is_first_newer = read_word(first, 8) > read_word(second, 8);
        let active = if is_first_newer { first } else { second };
        let vector_size = read_word(active, 48);
        ensure!(
            matches!(vector_size, 0 | VECTOR_SIZE),
            "the vector size is {vector_size}, expected {VECTOR_SIZE}"
        );
        Ok(Self {
            // Before storage version 2.0, the field holds a serialization version.
            storage_version: match read_word(active, 56) {
                0..=3 | 64 => "1.0",
                4 => "1.2",
                5 => "1.3",
                6 => "1.4",
                7 => "1.5",
                NEWEST_STORAGE_VERSION => "2.0",
                version => {
                    return Err(unsupported!(
                        "the file has DuckDB storage version {version}, but this release supports up to {NEWEST_STORAGE_VERSION} (DuckDB 2.0)"
                    ));
                }
            },
            has_version_marker: version == VERSION_MARKER,
            block_bytes: match read_word(active, 40) {
                0 => DEFAULT_BLOCK_BYTES,
                size @ 16_384..=262_144 if size.is_power_of_two() => size as u32,
                size => {
                    return Err(unsupported!(
                        "the block size is {size}: expected a power of two from 16384 to 262144"
                    ));
                }
            },
            catalog: Pointer::decode(read_word(active, 16), 0)?,
            free_list: Pointer::decode(read_word(active, 24), 0)?,
            block_count: read_word(active, 32),
        })
    }

    /// Does what a checkpoint does to `headers`, from which this header was parsed: the older database
    /// header becomes the active one, with this `catalog`, `free_list` and `block_count`.
    pub fn write(&self, headers: &mut [u8]) {
        let [_, first, second] = headers.as_chunks_mut::<HEADER_PAGE_BYTES>().0 else {
            panic!("headers has {} bytes, expected 12 KiB", headers.len());
        };
        let (old, new) = match read_word(first, 8) > read_word(second, 8) {
            true => (first, second),
            false => (second, first),
        };
        *new = *old;
        let words = [
            read_word(old, 8) + 1,
            Pointer::encode_part(self.catalog),
            Pointer::encode_part(self.free_list),
            self.block_count,
        ];
        new[8..40].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
        write_checksum(new);
    }
}

#[derive(Debug, Default)]
pub struct FreeList {
    /// The blocks that the last checkpoint does not use.
    pub free_block_ids: Vec<u64>,
    pub metadata_block_ids: Vec<u64>,
}

impl FreeList {
    pub fn read(source: &dyn BlockSource, header: &Header) -> Result<Self> {
        let Some(start) = header.free_list else {
            return Ok(Self::default());
        };
        let mut reader = Reader::new(source, start);
        let mut read_block_ids = |suffix_bytes| -> Result<Vec<u64>> {
            let entries = (0..reader.read_word()?).map(|_| {
                let block_id = reader.read_word()?;
                reader.skip_bytes(suffix_bytes).map(|()| block_id)
            });
            entries.collect()
        };
        let free_block_ids = read_block_ids(0)?;
        // Shared blocks have a reference count, and metadata blocks a mask of their free parts.
        read_block_ids(4)?;
        Ok(Self {
            free_block_ids,
            metadata_block_ids: read_block_ids(8)?,
        })
    }
}
