//! Incremental backups in an object store.
//!
//! Invariants:
//! - An object is written once, under a new name, and only after every object that it names. The
//!   manifest is therefore last, and a backup without one does not exist.
//! - A backup's name sorts after the name of every backup that had written to the repository when it
//!   started, regardless of the wall clock. It does not pass a backup of a later snapshot that has
//!   overtaken it.
//! - Every object is verified when it is read: manifests and tables by their own checksums, pages
//!   by the checksums in their table, and the set of tables by the snapshot's digest.
//! - No lock orders a backup and a prune. A backup writes a pending manifest, then checks that its
//!   objects exist and are on no deletion list, and then writes the manifest. A prune writes a
//!   deletion list, then reads every manifest, pending or not, and deletes only what none names. So
//!   at least one of them sees the other, wherever either is killed or paused.
//! - Clocks decide only when space is freed. A prune may delete any pending manifest, because the
//!   manifest is renamed or copied from it: a backup whose pending manifest is gone starts again.
//!   A copy in progress can still create the manifest, so the prune first marks the name as
//!   abandoned. A marked backup counts as complete only while all of its objects are usable.

pub mod create;
pub mod format;
pub mod inventory;
pub mod naming;
pub mod prune;
pub mod repository;
pub mod restore;
