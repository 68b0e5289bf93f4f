//! An open snapshot and its lease.

mod layout;
mod lease;
mod slice;
mod table;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use pagelayer_core::SnapshotId;
use pagelayer_duckdb_format::{
    Catalog, Fingerprint, FormatError, Table, TableLayout, TableSummary,
};
pub use slice::{MountedSlice, SliceTable, format_slice_table};
pub use table::{SnapshotTable, convert_client_error};

/// An open database file, for which the mount holds a lease.
pub struct Snapshot {
    pub id: SnapshotId,
    pub path: PathBuf,
    file: File,
    device_id: u64,
    lease: lease::LeaseState,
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
