//! Knows when a table restore has certainly discarded an ingest, so that the refusal of its key can
//! have the outcome "not applied" (I21).
//!
//! A later rename or restore can bring the rows back. So this holds only until the next catalog
//! change or failover, after which the outcome is unknown.

use pagelayer_core::CommitSequence;

use crate::engine::{TableName, TableReference};
use crate::sequencer::catalog::CatalogVersion;

pub struct LastRestore {
    pub table: TableName,
    /// The sequence of the restored snapshot or of a later rename, which may have kept earlier rows
    /// under another name, and that of the restore. It discarded those between.
    pub sequences: (CommitSequence, CommitSequence),
    /// The version that the restore's own commit created.
    pub catalog_version: CatalogVersion,
}

impl LastRestore {
    /// `table` is that of an ingest at `sequence`, in a session without a search path.
    pub fn has_discarded(
        &self,
        table: &TableReference,
        sequence: CommitSequence,
        catalog_version: CatalogVersion,
    ) -> bool {
        let schema = table.schema.as_deref().unwrap_or("main");
        catalog_version == self.catalog_version
            && table.catalog.is_none()
            && schema.eq_ignore_ascii_case(&self.table.schema)
            && table.name.eq_ignore_ascii_case(&self.table.name)
            && self.sequences.0 < sequence
            && sequence < self.sequences.1
    }
}
