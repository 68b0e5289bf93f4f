//! Writes that are too long for one transaction: staged loads and long queries.

mod long_query;
mod source;
mod staged_load;
mod staging_tables;

pub use self::long_query::{LongQuery, Restartable};
pub use self::staged_load::{DEFAULT_COPY_RATIO, Loader, MAX_COPY_RATIO};
pub use self::staging_tables::StagingTables;
