//! The messages between a gateway and its engine process.

pub mod columns;
pub mod constraints;
pub mod files;
pub mod frame;
pub mod messages;
pub mod reader;
pub mod search_path;
pub mod shared_scan;
pub mod types;
