//! A storage node: page store, log replica, reconciliation and compaction.

mod directory;
mod envelope;
mod log;
mod maintenance;
mod membership;
mod node;
mod options;
mod page_set;
mod pages;
mod peer_protocol;
mod popularity;
mod rate_limiter;
mod reconciliation;
mod service;
mod stored_tokens;

pub use membership::NotMemberError;
pub use node::{StorageNode, open, run, start};
pub use options::{NodeOptions, Options};
