//! Metadata client, page and log I/O, snapshot reads, cache and leases.

mod cache;

pub use cache::PageCache;
