//! The query service: does once for a host what each reader process would repeat.
//!
//! - P3, I12: each request resolves its snapshot before it looks at an engine or at the cache.
//! - P4: no answer, cached or not, is given for a snapshot whose lease has expired.

mod cache;
mod database;
mod execution;
mod instance;
mod instances;
mod limits;
mod priority;
mod process;
mod request;
mod service;
mod session;
mod warming;

pub use process::{Options, run};
