//! Keeps the cells of recurring aggregations, and merges those of a window
//! (docs/internals/incremental-refresh.md, journal/native-cells.md). The caller runs the scans.
//!
//! - I24: a partial result is the output of its template's scan, under its template's settings, on
//!   rows with its fingerprint. Nothing is ever invalidated, and no rowid is kept.
//! - The cells of a partial result divide its rows by time, without overlap.
//! - I30: a [`Cover`] accounts for each stored row of the window exactly once. It walks the row groups
//!   by position, so equal fingerprints keep their multiplicity.
//! - I26: any partial result can be absent. That changes only the gaps of a cover.

mod cache;
mod cover;
mod demand;
mod edge;
mod eviction;
mod fill;
mod interior;
mod partial;
mod rows;
mod store;
#[cfg(test)]
mod tests;
mod tiers;
mod transfer;
mod tree;
mod window;

pub use cache::CellCache;
pub use cover::{Cover, Gap};
pub use demand::{Demand, Preparation};
pub use fill::{Claim, FillOutput, FillTask, plan_tasks};
pub use rows::read_stored_values;
pub use store::{PartialStore, Template, TemplateKey};
pub use transfer::{MissingNodes, PartialHeader};
pub use tree::{TableVersion, Tree, get_table_times};
pub use window::{Prediction, WallTime};
