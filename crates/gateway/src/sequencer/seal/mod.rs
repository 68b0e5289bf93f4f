//! Seals, and the maintenance of partitions that accompanies them.

mod data_age;
mod deadline;
mod partitions;
mod progress;
mod sealer;

pub use self::data_age::UnpublishedWrites;
pub use self::partitions::Partitions;
pub use self::progress::Seals;
pub use self::sealer::{SealContext, Sealer};
