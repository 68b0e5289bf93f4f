//! Internal requests to a gateway. Writes use Flight SQL and HTTP.

use pagelayer_core::{
    Epoch, FileSizes, Geometry, LayerRef, PageId, PageRef, SnapshotId, SnapshotRecord, TableSummary,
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

/// Returns the recently uploaded pages of the database file with an id above `after_id`, ascending.
/// Waits up to a second for one. The pages are durable, but may never become part of a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WatchUploads {
    pub after_id: PageId,
}
define_request!(WatchUploads => Result<Vec<PageRef>, GatewayError>, "gateway.watch_uploads", Reader, Control);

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
}
define_request!(ReplaceDatabase => Result<SnapshotRecord, GatewayError>, "gateway.replace_database", Administrator, Control);
