//! Flight SQL and HTTP, sequencer, writable volume, seal and failover.

pub mod engine;
pub mod sequencer;
pub mod store;
pub mod volume;
