//! Sequencer, writable volume, seal and failover.

mod backend;
mod frontend;
pub mod http;
mod process;
pub mod sequencer;
pub mod signal;
mod snapshot_files;
mod snapshots;
pub mod term;
pub mod term_signal;
pub mod volume;

pub use frontend::DATABASE_HEADER;
pub use pagelayer_engine_client as engine;
pub use pagelayer_frontend::{
    EPOCH_HEADER, FENCE_HEADER, FENCE_PREFIX_HEADER, KEY_AGE_HEADER, KEY_STATE_HEADER, NO_SESSION,
    OUTCOME_HEADER, SESSION_HEADER, WriteOutcome,
};
pub use process::{Options, run};
