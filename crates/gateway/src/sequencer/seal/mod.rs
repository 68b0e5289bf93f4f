//! Seals, and the maintenance of partitions that accompanies them.

mod cut;
mod data_age;
mod deadline;
mod fork;
mod partitions;
mod progress;
mod schedule;
mod sealer;
mod stage;
#[cfg(test)]
mod stage_tests;
mod step_timer;

pub use self::cut::SealContext;
pub use self::data_age::UnpublishedWrites;
pub use self::partitions::Partitions;
pub use self::progress::Seals;
pub use self::sealer::Sealer;
