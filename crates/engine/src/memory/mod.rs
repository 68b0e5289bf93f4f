//! Bounds the memory that DuckDB's own limit does not cover.

pub mod data_limit;
pub mod memory_ceiling;
pub mod segments;
