//! The commit sequence: its locks, its log records and the idempotency keys.

mod expired_keys;
mod fact_loss;
mod keys;
mod log;
mod order;
mod protected;
mod restore_records;
mod sequences;
mod session_keys;
mod snapshot_keys;
mod table_locks;

pub use self::fact_loss::FactLoss;
pub use self::keys::{
    AcceptedAttempts, CommittedKey, FACT_REQUEST, KeyCheck, KeyClaim, KeyRecord, Keys,
    RANDOM_KEY_PREFIX, UNKNOWN_SEQUENCE, ValuesHash,
};
pub use self::log::CommitLog;
pub use self::order::CommitGuard;
pub use self::protected::{ProtectedTables, count_user_objects, read_integers};
pub use self::restore_records::RestoredTable;
pub use self::sequences::Sequences;
pub use self::snapshot_keys::SnapshotKeys;
pub use self::table_locks::{LockMode, LockOwner, TableLock};
