//! Names the engine processes of a query service.

use std::fmt;

use pagelayer_core::SnapshotId;

use super::priority::EngineClass;

/// A long-lived engine without a snapshot, which runs only generated statements (I29). It has no
/// threads but those of its connections, so a statement wakes no other thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Worker {
    /// Runs the short statements that a request waits for.
    Request,
    /// Computes partial results, at a lower priority.
    Scan,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EngineId {
    Snapshot(SnapshotId, EngineClass),
    Worker(Worker),
}

impl EngineId {
    pub fn get_class(self) -> EngineClass {
        match self {
            Self::Snapshot(_, class) => class,
            Self::Worker(Worker::Request) => EngineClass::Interactive,
            Self::Worker(Worker::Scan) => EngineClass::Scan,
        }
    }

    pub fn is_worker(self) -> bool {
        matches!(self, Self::Worker(_))
    }

    /// Whether the engine serves, or will serve, the dashboards on the latest snapshot.
    pub fn is_primary(self, latest_id: Option<SnapshotId>) -> bool {
        match self {
            Self::Snapshot(id, class) => class == EngineClass::Interactive && Some(id) >= latest_id,
            Self::Worker(_) => true,
        }
    }
}

impl fmt::Display for EngineId {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Snapshot(id, _) => write!(formatter, "the engine of snapshot {id}"),
            Self::Worker(Worker::Request) => write!(formatter, "the request worker"),
            Self::Worker(Worker::Scan) => write!(formatter, "the scan worker"),
        }
    }
}
