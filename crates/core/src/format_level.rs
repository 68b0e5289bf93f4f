//! The format level: the stored formats that a cluster may write (I34).
//!
//! A release that adds a stored format adds a level here and sets `NEWEST` to it. The code that
//! writes the format first asks `Cluster::fetch_format_level` or `Cluster::require_format_level`.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Raft holds a cluster's level, which never decreases. A decoded value may exceed `NEWEST`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FormatLevel(pub u16);

impl FormatLevel {
    /// The formats of the releases up to 0.3.1, whose processes declare no level.
    pub const INITIAL: Self = Self(1);
    /// The highest level that this release supports.
    pub const NEWEST: Self = Self(2);

    pub fn is_supported(self) -> bool {
        (Self::INITIAL..=Self::NEWEST).contains(&self)
    }
}

impl Default for FormatLevel {
    fn default() -> Self {
        Self::INITIAL
    }
}

impl fmt::Display for FormatLevel {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
