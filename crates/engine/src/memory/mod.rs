//! Bounds the memory and the spill files that DuckDB's own limits do not cover.

pub mod data_limit;
pub mod memory_ceiling;
pub mod segments;
pub mod spill_limit;
pub mod variables;
