//! Read-only file system, prefetch and peer distribution.
