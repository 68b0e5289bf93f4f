//! Rows on their way between a client and the engine: checks, sizes, hashes and spools.

mod decoded_size;
mod fingerprint;
mod input;
mod ipc;
mod result_stream;
mod row_groups;
mod spool;
mod step_size;
mod time_units;

pub use self::decoded_size::{get_decoded_bytes, get_min_cell_bytes};
pub use self::fingerprint::{combine_hashes, hash_parameters};
pub use self::input::{prepare_parameters, prepare_rows};
pub use self::ipc::{decode_batches, encode_batches};
pub use self::result_stream::ResultSender;
pub use self::row_groups::{ROW_GROUP_ROWS, RowGroupWriter};
pub use self::spool::{Spool, SpoolSpace};
pub use self::step_size::{TARGET_STEP_DURATION, compute_step_rows};
