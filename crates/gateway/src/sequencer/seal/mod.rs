//! Seals, and the maintenance of partitions that accompanies them.

mod data_age;
mod deadline;
mod partitions;
mod sealer;

pub use self::data_age::UnpublishedWrites;
pub use self::deadline::SealDeadline;
pub use self::partitions::Partitions;
pub use self::sealer::{SealSignals, Sealer};
