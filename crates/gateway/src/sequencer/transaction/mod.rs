//! The statement path: the engine transactions of clients.

mod admission;
mod commit_size;
mod engine_transaction;
mod operation;
mod sequence_undo;
mod write_request;

pub use self::admission::{
    AbortReason, Admission, AdmissionPause, EXCLUSION_TIMEOUT, Owner, SHORT_TRANSACTION_AGE,
    TransactionClass,
};
pub use self::engine_transaction::{Transaction, Transactions};
pub use self::operation::{
    Operation, Plan, Statement, analyze_within_grant, get_loads_of_one_table, hash_operation,
};
pub use self::write_request::WriteRequest;
