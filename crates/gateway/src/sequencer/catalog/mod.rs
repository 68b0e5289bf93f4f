//! Tables: their descriptions and change times, and which of them an operation uses.

mod footprint;
mod tables;

pub use pagelayer_frontend::Grant;

pub use self::footprint::{Footprint, TableSet};
pub use self::tables::{Catalog, CatalogVersion, ChangeTimeRetention, TableGuard, WriteTime};
