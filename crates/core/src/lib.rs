//! Identifiers, page geometry, checksums, configuration, clock and disk traits.

pub mod allocator;
mod checksum;
pub mod config;
pub mod disk;
pub mod duration;
pub mod encoding;
mod environment;
mod format_level;
mod geometry;
mod identifiers;
pub mod memory_disk;
pub mod mount_table;
mod page;
pub mod panics;
mod snapshot;
mod table_pattern;
mod table_summary;
pub mod task;
mod timestamp;
mod token;

pub use checksum::{Checksum, TableDigest};
pub use config::Config;
pub use duration::parse_duration;
pub use environment::{Environment, Platform};
pub use format_level::FormatLevel;
pub use geometry::{FileId, FileSizes, Geometry, PageKey, PageSpan};
pub use identifiers::*;
pub use page::{CorruptPage, EncodedPage, MAX_PAGE_BYTES, PageRef};
pub use snapshot::{LayerRef, Manifest, RecoveryPoint, SnapshotRecord, SnapshotSelector};
pub use table_pattern::TablePattern;
pub use table_summary::TableSummary;
pub use timestamp::Timestamp;
pub use token::{Role, Token, TokenRecord};
