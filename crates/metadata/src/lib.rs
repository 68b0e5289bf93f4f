//! The metadata service: a Raft group that holds nodes, placement, epochs, manifests, snapshots
//! and leases.
//!
//! `state` is the pure state machine, `raft` replicates it, and `service` adds the leader's timers
//! and the request handlers.

mod raft;
mod server;
mod service;
mod state;
pub mod testing;

pub use server::{MetadataServer, Options, run, start};

/// A request takes microseconds, so more threads mostly wake each other (journal/metadata-leader-load.md).
pub const WORKER_THREAD_COUNT: usize = 2;
