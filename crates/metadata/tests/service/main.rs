//! Tests of the metadata service through its RPCs, in virtual time.

mod administration;
mod databases;
mod fixtures;
mod format_level;
mod gateways;
mod leases;
mod raft;
mod readiness;
mod snapshots;
