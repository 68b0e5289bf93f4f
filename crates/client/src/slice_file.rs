//! How a query service gives a slice to the mount of its host (journal/slices.md).
//!
//! The file system is read-only, so the service sends a [`SliceFile`] in `ioctl` requests on an open
//! database file of the snapshot. The mount then serves `<database>/slices/<name>` until that file is
//! closed. A mount without this protocol fails the first request.

use std::fmt;

use bytes::Bytes;
use pagelayer_core::encoding::{self, DecodeError};
use serde::{Deserialize, Serialize};

/// In a database's directory. No listing shows it or its files.
pub const SLICE_DIRECTORY: &str = "slices";
/// The type and the number of the `ioctl` command. Its argument is an encoded [`SliceChunk`].
pub const COMMAND_TYPE: u8 = b'p';
pub const COMMAND_NUMBER: u8 = 1;
/// This command has no argument. Its result is the milliseconds that the file's lease lasts at least.
pub const LEASE_COMMAND_NUMBER: u8 = 2;
/// With the other fields of its [`SliceChunk`], it fits the 14 bits of size that a command has.
const MAX_CHUNK_BYTES: usize = 16_320;

/// Random, because whoever knows it can read the snapshot, even an unpublished one (I12).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SliceName(pub u128);

impl SliceName {
    /// Accepts only the canonical spelling.
    pub fn parse(text: &str) -> Option<Self> {
        let name = Self(u128::from_str_radix(text, 16).ok()?);
        (name.to_string() == text).then_some(name)
    }
}

impl fmt::Display for SliceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// The differences between a slice's file and its snapshot's.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SliceFile {
    pub name: SliceName,
    pub size_bytes: u64,
    /// By page number. The bytes past the end of a short page read as zeros.
    pub pages: Vec<(u64, Bytes)>,
    /// The blocks that a scan will read, in order.
    pub read_ahead_block_ids: Vec<u32>,
}

/// A part of an encoded [`SliceFile`].
#[derive(Debug)]
pub struct SliceChunk<'a> {
    /// The snapshot's private nonce, which proves a token that may read all pages.
    pub nonce: u64,
    pub offset: usize,
    pub total_bytes: usize,
    pub bytes: &'a [u8],
}

impl SliceFile {
    /// Returns the argument of each request, in order.
    pub fn encode_chunks(&self, nonce: u64) -> Vec<Vec<u8>> {
        let encoded = encoding::encode(self);
        let encode_chunk = |(index, bytes): (usize, &[u8])| {
            let header = (nonce, index * MAX_CHUNK_BYTES, encoded.len());
            [&encoding::encode(&header), bytes].concat()
        };
        Vec::from_iter(
            encoded
                .chunks(MAX_CHUNK_BYTES)
                .enumerate()
                .map(encode_chunk),
        )
    }
}

impl<'a> SliceChunk<'a> {
    pub fn decode(argument: &'a [u8]) -> Result<Self, DecodeError> {
        let ((nonce, offset, total_bytes), bytes) = encoding::decode_prefix(argument)?;
        Ok(Self {
            nonce,
            offset,
            total_bytes,
            bytes,
        })
    }
}
