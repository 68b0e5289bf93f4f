//! Layer format, lookup, merge and compaction policy, without I/O.
//!
//! Invariants:
//! - A layer's entries are ordered by ascending key and then by descending snapshot id.
//! - Every entry's snapshot id is inside its layer's range, and the ranges of a manifest's layers,
//!   cut at their ceilings, do not overlap.
//! - A chunk is named by a [`pagelayer_core::PageRef`] in its parent, so every checksum derives from
//!   the root in Raft (I2).

mod builder;
mod chunk;
mod lookup;
mod merge;
mod policy;

pub use builder::{InvalidLayer, LayerBuilder, MAX_CHUNK_ITEMS};
pub use chunk::{ChildRef, Chunk, IndexEntry};
pub use lookup::{LayerLookup, get_visible_limit, search_layer};
pub use merge::{Merge, MergeStep, get_merged_range, list_visible_pages, retain_visible_versions};
pub use policy::select_layers_to_merge;
