//! Incremental backups in an object store.
//!
//! Invariants:
//! - An object is written once, under a new name, and only after every object that it names. The
//!   manifest is therefore last, and a backup without one does not exist.
//! - Every object is verified when it is read: manifests and tables by their own checksums, pages
//!   by the checksums in their table, and the set of tables by the snapshot's digest.

pub mod create;
pub mod format;
pub mod repository;
pub mod restore;
