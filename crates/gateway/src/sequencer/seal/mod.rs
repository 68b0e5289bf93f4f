//! Seals, and the maintenance of partitions that accompanies them.

mod cut;
mod data_age;
mod deadline;
mod fork;
mod overdue;
mod partitions;
mod progress;
mod schedule;
mod sealer;
mod step_timer;

pub use self::cut::SealContext;
pub use self::data_age::UnpublishedWrites;
pub use self::partitions::Partitions;
pub use self::progress::Seals;
pub use self::sealer::Sealer;
