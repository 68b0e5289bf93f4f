//! The Raft records that describe a database's contents.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{CommitSequence, FileSizes, Geometry, PageRef, SnapshotId, TableDigest, Timestamp};

/// Names a sealed layer. The root page's id identifies the layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LayerRef {
    pub root: PageRef,
    /// The inclusive range of snapshots whose changes the layer covers.
    pub first_snapshot_id: SnapshotId,
    pub last_snapshot_id: SnapshotId,
    pub entry_count: u64,
    /// Set on a layer that a clone inherited: entries of later snapshots are invisible.
    pub ceiling: Option<SnapshotId>,
}

/// The chain of layers of a database, newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub layers: Vec<LayerRef>,
}

impl Manifest {
    /// The most layers in a chain (I10). Raft refuses a seal that would exceed it.
    pub const MAX_DEPTH: usize = 16;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotRecord {
    pub id: SnapshotId,
    /// The instant of the cut.
    pub sealed_at: Timestamp,
    /// The snapshot holds exactly the writes up to and including this number.
    pub commit_sequence: CommitSequence,
    pub geometry: Geometry,
    pub file_sizes: FileSizes,
    pub digest: TableDigest,
}

/// The engine's files at one log position, relative to the newest committed snapshot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveryPoint {
    /// The pages, and tombstones, in which the files differ from the snapshot.
    pub overlay: Option<LayerRef>,
    pub file_sizes: FileSizes,
    /// L: the files reflect every file operation below this position, and none from it on.
    pub file_position: CommitSequence,
    /// R: the files hold every append below this position.
    pub append_position: CommitSequence,
}

impl RecoveryPoint {
    /// The first log position that recovery reads. The log may be trimmed below it.
    pub fn replay_position(&self) -> CommitSequence {
        self.file_position.min(self.append_position)
    }
}

/// How a user names a snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SnapshotSelector {
    Latest,
    Id(SnapshotId),
    Tag(String),
    /// The newest snapshot sealed at or before this time.
    At(Timestamp),
}

impl std::str::FromStr for SnapshotSelector {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "latest" {
            Ok(Self::Latest)
        } else if let Ok(id) = text.parse() {
            Ok(Self::Id(id))
        } else if let Ok(time) = text.parse() {
            Ok(Self::At(time))
        } else if crate::validate_name("tag", text).is_ok() {
            Ok(Self::Tag(text.to_owned()))
        } else {
            Err(format!(
                "invalid snapshot {text:?}: expected an id, a tag, `latest`, or an RFC 3339 time with an offset such as 2027-01-08T06:00:00Z"
            ))
        }
    }
}

impl fmt::Display for SnapshotSelector {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Latest => formatter.write_str("latest"),
            Self::Id(id) => id.fmt(formatter),
            Self::Tag(name) => name.fmt(formatter),
            Self::At(time) => time.fmt(formatter),
        }
    }
}
