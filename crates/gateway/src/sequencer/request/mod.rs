//! Turns a client's request into transactions, and chooses the write path of each.

mod autocommit;
mod explicit;
mod script;
mod session_scope;
mod settings;
mod table_restore;

pub use self::autocommit::{MergeQueues, WriteRequest, commit_request};
pub use self::explicit::ExplicitTransactions;
pub use self::session_scope::create_missing_session_error;
