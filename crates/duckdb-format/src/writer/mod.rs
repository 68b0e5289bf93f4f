//! Writes DuckDB's metadata: values, the chains of parts that hold them, and the free list.
//! [`crate::Header::write`] completes a file.

mod chain;
mod serializer;

pub use chain::{BlockUsage, ChainWriter, NewBlock};
pub use serializer::Serializer;
