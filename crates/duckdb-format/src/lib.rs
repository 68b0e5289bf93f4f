//! Parses DuckDB's file formats, for storage versions 1.0 to 2.0, and writes their metadata. The
//! caller does the I/O.
//!
//! The results decide whether an answer is reused, so the parser is exact: it reads every field in
//! DuckDB's order, and never searches. An unknown field, class or version is
//! [`FormatError::Unsupported`]. No input makes it panic or loop.
//!
//! The comparisons with DuckDB are in `crates/engine/tests/format`, because only that crate links it.

mod blocks;
mod catalog;
mod checksum;
mod error;
mod fingerprint;
mod header;
mod incremental;
mod layout;
mod objects;
mod reader;
mod row_groups;
mod runs;
mod schema;
mod segments;
mod slice;
mod statistics;
mod types;
mod varint;
pub mod wal;
mod writer;

pub use blocks::{BlockSource, ChecksumSource, MetadataBlocks, Pointer};
pub use catalog::{Catalog, ColumnDefinition, Table};
pub use checksum::{compute_checksum, has_valid_checksum};
pub use error::{FormatError, Result};
pub use fingerprint::Fingerprint;
pub use header::{FreeList, Header};
pub use incremental::ChangedBlocks;
pub use layout::{ColumnChunk, ColumnLayout, RowGroupLayout, RowGroupList, TableLayout};
pub use row_groups::{RowGroup, RowGroupReader, TableSummary};
pub use runs::RunList;
pub use segments::{Segment, read_segments};
pub use slice::{Slice, TableSelection};
pub use statistics::Bounds;
pub use types::{ColumnType, type_id};
