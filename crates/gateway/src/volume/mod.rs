//! The engine's files: dirty pages over the newest snapshot.

pub(crate) mod record;
