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

pub use pagelayer_engine_client as engine;
pub use pagelayer_frontend::{NO_SESSION, SESSION_HEADER};
pub use process::{Options, run};
