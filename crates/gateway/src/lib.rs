//! Flight SQL and HTTP, sequencer, writable volume, seal and failover.

pub mod store;
pub mod volume;
