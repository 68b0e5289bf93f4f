//! Tests of the metadata service through its RPCs, in virtual time.

mod fixtures;
mod raft;
