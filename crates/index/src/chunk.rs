//! The stored form of a layer: a tree of chunks.

use std::cmp::Reverse;

use bytes::Bytes;
use pagelayer_core::encoding::{DecodeError, StoredFormat};
use pagelayer_core::{PageKey, PageRef, SnapshotId};
use serde::{Deserialize, Serialize};

const CHUNK_FORMAT: StoredFormat = StoredFormat {
    name: "layer chunk",
    version: 1,
};

/// The order of entries in a layer.
pub(crate) type SortKey = (PageKey, Reverse<SnapshotId>);

/// The version that a page has from `snapshot_id` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexEntry {
    pub key: PageKey,
    pub snapshot_id: SnapshotId,
    /// `None` is a tombstone.
    pub page: Option<PageRef>,
}

impl IndexEntry {
    pub(crate) fn sort_key(&self) -> SortKey {
        (self.key, Reverse(self.snapshot_id))
    }
}

/// A subtree and the range of its entries. The versions of one key may span several subtrees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildRef {
    pub first_key: PageKey,
    pub last_key: PageKey,
    /// The snapshot id of the subtree's last entry.
    pub last_snapshot_id: SnapshotId,
    pub chunk: PageRef,
}

impl ChildRef {
    pub(crate) fn last_sort_key(&self) -> SortKey {
        (self.last_key, Reverse(self.last_snapshot_id))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Chunk {
    Leaf(Vec<IndexEntry>),
    Branch(Vec<ChildRef>),
}

impl Chunk {
    pub fn encode(&self) -> Bytes {
        CHUNK_FORMAT.encode(self).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let chunk = CHUNK_FORMAT.decode(bytes)?;
        let is_sorted = match &chunk {
            Self::Leaf(entries) => entries.is_sorted_by(|a, b| a.sort_key() < b.sort_key()),
            Self::Branch(children) => {
                children.is_sorted_by(|a, b| a.last_sort_key() < b.last_sort_key())
            }
        };
        if !is_sorted {
            return Err(DecodeError::Malformed(
                "layer chunk is not sorted".to_owned(),
            ));
        }
        Ok(chunk)
    }

    /// The size of the decoded chunk.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Leaf(entries) => entries.capacity() * size_of::<IndexEntry>(),
                Self::Branch(children) => children.capacity() * size_of::<ChildRef>(),
            }
    }
}
