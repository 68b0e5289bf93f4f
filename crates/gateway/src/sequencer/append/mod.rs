//! The append path: rows are acknowledged from the log, and reach the engine later.

mod appender;
mod apply;
mod backlog;
mod recovery;
mod skipped;

pub use self::appender::{Appender, Load, rename_columns};
pub use self::apply::Applier;
pub use self::backlog::{Backlog, PendingAppend, QueueSummary};
pub use self::recovery::recover;
pub use self::skipped::SkippedAppends;
