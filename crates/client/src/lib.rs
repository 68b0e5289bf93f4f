//! Metadata client, page and log I/O, snapshot reads, cache and leases.

mod cache;
mod cluster;
mod compaction;
pub mod duckdb_metadata;
mod error;
mod follower;
mod layers;
mod lease;
mod log;
mod pages;
pub mod slice_file;
mod verification;

pub use cache::PageCache;
pub use cluster::Cluster;
pub use compaction::{compact_database, is_compaction_due, is_merge_due, merge_all_layers};
pub use error::{ClientError, Result};
pub use follower::{DatabaseFollower, LATEST_TIMEOUT};
pub use layers::{
    ChunkSource, LayerItem, LayerWriter, PageChange, PageTableStream, SnapshotReader,
    SupersededPages, VersionScan, diff_page_tables, write_difference_layer, write_layer,
};
pub use lease::{Lease, LeaseCredentials, LeaseOptions, SnapshotPin};
pub use log::{
    LogTail, LogWriter, RecoveredLog, SegmentEnd, SegmentHealth, close_log, decide_segment_end,
    inspect_log, recover_log, stream_log_records,
};
pub use pagelayer_index::IndexEntry;
pub use pagelayer_rpc::protocol::metadata::ReaderKind;
pub use pages::{PageWriter, Upload, decode_delta, encode_delta};
pub use verification::{CopyCounts, Verification, verify_database};
