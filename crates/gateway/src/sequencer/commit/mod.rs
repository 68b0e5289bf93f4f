//! The commit sequence: its locks, its log records and the idempotency keys.

mod keys;
mod order;
mod protected;
mod record;
mod sequences;

pub use self::keys::{ClaimResult, CommittedKey, KeyClaim, KeyRecord, Keys};
pub use self::order::CommitOrder;
pub use self::protected::{PROTECTED_TABLES, ProtectedTables, count_user_objects, read_integers};
pub use self::record::{RecordHeader, decode_batches, encode_batches, get_batch_bytes};
pub use self::sequences::Sequences;
