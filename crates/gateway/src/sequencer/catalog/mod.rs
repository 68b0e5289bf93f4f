//! Tables: their descriptions and change times, and which of them an operation uses.

mod footprint;
mod grants;
mod tables;

pub use self::footprint::{Footprint, TableSet};
pub use self::grants::Grant;
pub use self::tables::{Catalog, CatalogVersion, ChangeTimeRetention, TableGuard, WriteTime};
