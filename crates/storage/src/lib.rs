//! A storage node: page store, log replica, reconciliation and compaction.

#![allow(dead_code, reason = "the reconciler needs the metadata client")]

mod directory;
mod envelope;
mod log;
mod maintenance;
mod node;
mod options;
mod page_set;
mod pages;
mod peer_protocol;
mod rate_limiter;
mod service;

pub use node::{StorageNode, open};
pub use options::{NodeOptions, Options};
