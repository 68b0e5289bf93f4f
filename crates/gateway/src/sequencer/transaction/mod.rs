//! The statement path: the engine transactions of clients.

mod admission;
mod engine_transaction;
mod operation;

pub use self::admission::{Admission, EXCLUSION_TIMEOUT, SHORT_TRANSACTION_AGE};
pub use self::engine_transaction::Transaction;
pub use self::operation::{Load, Operation, Plan, Statement};
