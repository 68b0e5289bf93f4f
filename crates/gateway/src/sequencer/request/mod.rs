//! Turns a client's request into transactions, and chooses the write path of each.

mod autocommit;
mod duplicate;
mod explicit;
mod group_commit;
mod last_restore;
mod memory_retry;
mod name_resolution;
mod requests;
mod row_insert;
mod script;
mod search_path;
mod session_scope;
mod settings;
mod table_restore;
mod write_path;
mod writer;

pub use self::autocommit::Autocommit;
pub use self::explicit::ExplicitTransactions;
pub use self::group_commit::GroupCommit;
pub use self::requests::Requests;
pub use self::session_scope::create_missing_session_error;
pub use self::table_restore::restore_table;
pub use self::writer::Writer;
