//! Changes the tables of a gateway, and keeps its database replayable and compact.

pub mod append_types;
pub mod checkpoint_threads;
pub mod equal_intervals;
pub mod index_listing;
pub mod index_records;
pub mod index_repair;
pub mod indexes;
pub mod new_views;
pub mod partition;
pub mod partition_comments;
pub mod reopen;
pub mod repeated_keys;
pub mod replay;
pub mod staging;
pub mod stored_types;
pub mod tables;
pub mod uncommitted_rows;
pub mod vacuum;
pub mod view_comments;
pub mod wal_buffer;
pub mod wal_rewrite;
