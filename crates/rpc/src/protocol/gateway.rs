//! Internal requests to a gateway. Writes use Flight SQL and HTTP.

use std::collections::BTreeMap;

use pagelayer_core::{
    Checksum, CommitSequence, Epoch, FileSizes, Geometry, LayerRef, SnapshotId, SnapshotRecord,
    TableSummary,
};
use serde::{Deserialize, Serialize};

use crate::define_request;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum GatewayError {
    /// Retry on the active gateway. The request had no effect, or its outcome is unknown.
    #[error("the gateway is not active: {0}")]
    NotActive(String),
    /// The request had no effect, and a retry fails too.
    #[error("{0}")]
    Rejected(String),
}

/// Seals now. Returns a published snapshot that holds every write acknowledged before the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Seal;
define_request!(Seal => Result<SnapshotRecord, GatewayError>, "gateway.seal", Writer, Control);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListTables;
define_request!(ListTables => Result<Vec<TableSummary>, GatewayError>, "gateway.list_tables", Writer, Control);

/// Replaces a table by its version in a snapshot, or creates that version as `new_name`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoreTable {
    pub snapshot_id: SnapshotId,
    pub schema: String,
    pub table: String,
    pub new_name: Option<String>,
    pub idempotency_key: String,
}
define_request!(RestoreTable => Result<RestoredTable, GatewayError>, "gateway.restore_table", Administrator, Control);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RestoredTable {
    pub row_count: u64,
    pub commit_sequence: CommitSequence,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplacementSource {
    /// A whole page table, uploaded under `uploader_epoch`. The database must be empty.
    Import {
        uploader_epoch: Epoch,
        page_table: LayerRef,
        geometry: Geometry,
        file_sizes: FileSizes,
    },
    /// A retained snapshot of the same database, which the caller has pinned.
    Restore(SnapshotId),
}

/// Fails if an import would be refused now, so that a client need not upload its pages first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckImport;
define_request!(CheckImport => Result<(), GatewayError>, "gateway.check_import", Administrator, Control);

/// Replaces the database's contents in one new snapshot, and returns it once it is published.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplaceDatabase {
    pub source: ReplacementSource,
    /// The request is refused unless the database has this lineage. Each replacement changes it,
    /// so a retry never commits a second time.
    pub expected_lineage: u64,
    /// The epoch of the [`Halt`] whose unsealed writes the caller has saved. A halted gateway cannot
    /// seal them first, so it refuses any other value.
    pub halt_epoch: Option<Epoch>,
}
define_request!(ReplaceDatabase => Result<SnapshotRecord, GatewayError>, "gateway.replace_database", Administrator, Control);

/// What clients know from the unsealed log of a halted gateway, and must stay true without that log.
///
/// Every gateway stores it for the first term after the replacement, and then replies as to any
/// other request. A gateway that serves a later lineage commits it at once.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct InheritDroppedLog {
    /// The lineage and the newest snapshot of the halted database.
    pub lineage: u64,
    pub snapshot_id: SnapshotId,
    /// The hash and the fingerprint of each key that a commit without rows has recorded.
    pub keys: Vec<(Checksum, u64)>,
    /// By the schema and the name of their sequence.
    pub counter_ranges: BTreeMap<(String, String), CounterRange>,
}
define_request!(InheritDroppedLog => Result<(), GatewayError>, "gateway.inherit_dropped_log", Administrator, Control);

/// The logged counters of one sequence.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CounterRange {
    pub lowest: i64,
    pub highest: i64,
    /// The highest usage count, and its counter.
    pub newest: (u64, i64),
}

/// The logged appends to one table, from `first_position` on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendRange {
    pub schema: String,
    pub table: String,
    pub first_position: CommitSequence,
}

impl AppendRange {
    pub fn contains(&self, schema: &str, table: &str, position: CommitSequence) -> bool {
        self.schema == schema && self.table == table && position >= self.first_position
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HaltCause {
    /// The engine cannot open, or cannot seal, the files that the log describes.
    Replay,
    /// The engine cannot apply these appends.
    Apply(Vec<AppendRange>),
    /// Acknowledged records may be on no storage node.
    LostLog,
}

/// The state of a gateway that holds the lease without an engine, because every term would fail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Halt {
    pub epoch: Epoch,
    pub cause: HaltCause,
    /// Names the log records and the error.
    pub message: String,
    /// The end (exclusive) of the log, or of what remains of it.
    pub end_position: CommitSequence,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetHalt;
define_request!(GetHalt => Result<Option<Halt>, GatewayError>, "gateway.get_halt", Reader, Control);

/// Makes a gateway with [`HaltCause::Apply`] start a term without those appends, and seal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiscardAppends {
    pub halt_epoch: Epoch,
}
define_request!(DiscardAppends => Result<(), GatewayError>, "gateway.discard_appends", Administrator, Control);
