//! Tables: their descriptions and change times, and which of them an operation uses.

mod footprint;
mod grants;
mod locks;
mod tables;

pub use self::footprint::{Footprint, TableSet};
pub use self::grants::Grant;
pub use self::locks::{LockMode, LockOwner, TableClaim, TableLock, TableLocks};
pub use self::tables::{Catalog, CatalogVersion, ChangeTimeRetention, WriteTime};
