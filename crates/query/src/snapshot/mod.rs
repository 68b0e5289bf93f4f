//! An open snapshot and its lease.

mod layout;
mod slice;
mod table;

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use pagelayer_core::SnapshotId;
use pagelayer_duckdb_format::{
    Catalog, Fingerprint, FormatError, Table, TableLayout, TableSummary,
};
use pagelayer_frontend::{RequestError, Result};
pub use slice::{MountedSlice, SliceTable, format_slice_table};
pub use table::{SnapshotTable, convert_client_error};
use tokio::time::Instant;

/// An open database file, for which the mount holds a lease.
pub struct Snapshot {
    pub id: SnapshotId,
    pub path: PathBuf,
    file: File,
    device_id: u64,
    /// When the last check of the lease started. Locked during a check.
    checked_at: Arc<tokio::sync::Mutex<Instant>>,
    lease_error: OnceLock<RequestError>,
    layout: Arc<layout::SnapshotLayout>,
    private_nonce: u64,
    slice_directory: Arc<Path>,
    /// Set if the mount is of a release without slices.
    slice_refusal: OnceLock<FormatError>,
}

/// After any error from these methods, run the query without reuse.
impl Snapshot {
    pub async fn get_catalog(&self) -> Result<Arc<Catalog>, FormatError> {
        self.layout.get_catalog().await
    }

    /// Snapshots with equal digests bind every query equally.
    pub async fn get_catalog_digest(&self) -> Result<Fingerprint, FormatError> {
        Ok(self.get_catalog().await?.digest)
    }

    /// `table` must be of this snapshot's catalog. It reads none of the row groups.
    pub async fn get_table_summary(
        &self,
        table: Arc<Table>,
    ) -> Result<Arc<TableSummary>, FormatError> {
        self.layout.get_table_summary(table).await
    }

    /// `column_names` must be stored columns. A repeated call takes constant time for each.
    pub async fn get_table_layout(
        &self,
        schema: &str,
        table_name: &str,
        column_names: &[impl AsRef<str>],
    ) -> Result<TableLayout, FormatError> {
        self.layout
            .get_table_layout(schema, table_name, column_names)
            .await
    }

    /// Makes the mount start to load the blocks, all at once.
    pub fn prefetch_blocks(&self, block_ids: Vec<u32>) {
        self.layout.prefetch_blocks(block_ids);
    }
}

impl Snapshot {
    /// P4. The kernel answers without a request to the mount while the lease lasts. After that, a
    /// paused mount blocks one thread for each snapshot, and the callers remain cancellable.
    pub async fn check_lease(self: &Arc<Self>) -> Result<()> {
        let requested_at = Instant::now();
        let mut checked_at = self.checked_at.clone().lock_owned().await;
        if *checked_at <= requested_at && self.get_lease_error().is_none() {
            let snapshot = self.clone();
            let check = tokio::task::spawn_blocking(move || {
                *checked_at = Instant::now();
                if let Err(error) = snapshot.file.metadata() {
                    snapshot.record_lease_error(error);
                }
            });
            (check.await).map_err(|error| RequestError::Unavailable(error.to_string()))?;
        }
        self.get_lease_error().map_or(Ok(()), Err)
    }

    /// The error of an earlier check. It is permanent.
    pub fn get_lease_error(&self) -> Option<RequestError> {
        self.lease_error.get().cloned()
    }

    fn record_lease_error(&self, error: io::Error) {
        self.lease_error.get_or_init(|| {
            RequestError::Unavailable(format!(
                "snapshot {} is no longer held, because its lease expired or the mount stopped: {error}",
                self.id
            ))
        });
    }
}
