//! The query service: does once for a host what each reader process would repeat.
//!
//! - P3, I12: each request resolves its snapshot before it looks at an engine or at the cache.
//! - P4: no answer, cached or not, is given for a snapshot whose lease has expired.
//!
//! A request passes through the stages `session`, `sharing`, `plan`, `cells`, `execute`, `cache`,
//! `engines` and `snapshot`. Each imports only later ones.

mod admission;
mod cache;
mod cancel_relay;
mod cells;
mod database;
mod engines;
mod execute;
mod options;
mod peer_port;
mod plan;
mod process;
mod registry;
mod scans;
mod service;
mod session;
mod sharing;
mod slices;
mod snapshot;
mod stages;
mod statement_reports;
mod statements;
mod statistics;
mod template;
mod token_expiry;
mod warming;

pub use options::Options;
pub use process::run;
