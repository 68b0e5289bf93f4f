//! A newtype for every identifier.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_identifier {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_identifier! {
    /// A database or clone in the cluster.
    DatabaseId(u32)
}
define_identifier! {
    /// One term of one uploader (gateway, compactor or import), from a cluster-wide counter.
    Epoch(u64)
}
define_identifier! {
    /// A snapshot of one database. The first is 1.
    SnapshotId(u64)
}
define_identifier! {
    /// A storage node. It stays the same across restarts, also with an empty disk.
    NodeId(u32)
}
define_identifier! {
    /// A random number that a process draws at each start.
    BootId(u64)
}
define_identifier! {
    /// A reader's lease. Never reused.
    LeaseId(u64)
}
define_identifier! {
    /// A position in a database's log. A write's commit sequence number is the position of the
    /// record that commits it. The first is 1.
    CommitSequence(u64)
}
define_identifier! {
    /// A log segment, from a cluster-wide counter.
    SegmentId(u64)
}
define_identifier! {
    /// An index in the Raft log.
    RaftIndex(u64)
}
define_identifier! {
    /// A set of pages that share their replicas.
    PlacementGroup(u16)
}

/// The number of placement groups. It is part of the stored format.
pub const PLACEMENT_GROUP_COUNT: usize = 1024;

/// The longest database, tag, node or token name.
pub const MAX_NAME_BYTES: usize = 63;

/// One immutable version of a page. Never reused.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct PageId {
    pub epoch: Epoch,
    pub sequence: u64,
}

impl PageId {
    /// Maps consecutive sequence numbers to consecutive groups, so one seal covers all nodes.
    pub fn placement_group(self) -> PlacementGroup {
        let epoch_offset = self.epoch.0.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        let group = self.sequence.wrapping_add(epoch_offset) % PLACEMENT_GROUP_COUNT as u64;
        PlacementGroup(group as u16)
    }
}

impl fmt::Display for PageId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.epoch, self.sequence)
    }
}

/// Checks that `name` is usable as one path component. `kind` names it in the error message.
pub fn validate_name(kind: &str, name: &str) -> Result<(), String> {
    let is_valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|character: char| character.is_ascii_alphanumeric())
        && name
            .bytes()
            .all(|byte| byte.is_ascii_alphanumeric() || b"_-.".contains(&byte));
    if is_valid {
        return Ok(());
    }
    Err(format!(
        "invalid {kind} name {name:?}: expected 1 to {MAX_NAME_BYTES} ASCII letters, digits, '_', '-' or '.', starting with a letter or digit"
    ))
}

/// Checks a database name, which is also the file stem and so DuckDB's catalog name.
pub fn validate_database_name(name: &str) -> Result<(), String> {
    validate_name("database", name)?;
    if name.contains('.') {
        return Err(format!(
            "invalid database name {name:?}: DuckDB ends the catalog name at the first '.'"
        ));
    }
    if ["main", "temp", "system", "memory"].contains(&name.to_ascii_lowercase().as_str()) {
        return Err(format!(
            "invalid database name {name:?}: DuckDB reserves it"
        ));
    }
    Ok(())
}
